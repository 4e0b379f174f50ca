package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

// wideVoice is G.711, with its headers.
var wideVoice = flow{voice: true, bytes: 200, every: 20 * ms}

func TestStrangersTakeNoVoiceFromAnAnsweredCall(t *testing.T) {
	for name, service := range map[string]session.Service{"no data": {Voice: true}, "capped data": {Voice: true, Data: true, RateBitsPerS: 64_000}} {
		for _, toPhone := range []bool{false, true} {
			stage(t, fmt.Sprint(name, "/with a phone ", toPhone), 1, usual(), func(s scene) {
				var partner *subscriber
				if toPhone {
					partner = s.attached(planeB)
				}
				a, strangers := s.attached(planeA), []*subscriber{s.attached(planeA), s.attached(planeB)}
				s.subscribe(a, service)
				call := s.converse(a, partner, wideVoice)
				s.run(second)
				for _, b := range strangers {
					s.stream(call, b, a, flow{voice: true, bytes: 297, every: 10 * ms})
				}
				s.run(6 * second)
				before := a.down.taken
				s.onPath(planeA.Shard(0), a).kill(diskKept) // the call still has its second leg
				s.run(3 * second)
				got := (a.down.taken - before) * 8 / 3
				s.hush(call)
				for _, p := range s.packets {
					s.require(p.from != partner || p.copies == 1, "the call has lost %v", &p)
				}
				s.require(got < 2*voiceBitsPerS, "it gets %d bit/s", got)
			})
		}
	}
}

func TestStrangersTakeNoVoiceFromAMutedCallAtItsNextCore(t *testing.T) {
	stage(t, "no data", 2, usual(), func(s scene) {
		a, speech, call := s.attached(planeA), &talk{}, &talk{}
		strangers := []*subscriber{s.attached(planeA), s.attached(planeB), s.attached(planeB)}
		s.subscribe(a, session.Service{Voice: true})
		s.stageGrant(a, planeB)
		s.stream(speech, a, nil, wideVoice)
		s.stream(call, nil, a, wideVoice)
		s.run(second)
		speech.over = true
		for _, b := range strangers {
			s.stream(call, b, a, flow{voice: true, bytes: 150, every: 10 * ms})
		}
		s.run(second)
		s.handOver(planeB, a)
		s.run(5 * second)
		s.hush(call)
		for _, p := range s.packets {
			s.require(p.from != nil || p.copies == 1, "the call has lost %v", &p)
		}
	})
}

func TestAPrepaidCallIsBackAtOnceAfterAFade(t *testing.T) {
	// A call that has had to stop, to save the rest of a small balance, must first hear from its callee.
	for balance, limit := range map[uint64]time.Duration{1e9: 100 * ms, 1e6: dropLimit + 100*ms} {
		stage(t, fmt.Sprint("a balance of ", balance), 4, usual(), func(s scene) {
			a, b := s.attached(planeA), s.attached(planeB)
			s.prepay(a, balance)
			s.converse(a, b, wideVoice)
			s.run(2 * second)
			end := s.fade(b)
			s.run(s.between(12*second, 13*second))
			end()
			before := b.down.taken
			s.within(limit, "the callee hears the call", func() bool { return b.down.taken > before })
		})
	}
}

func TestACallThatHasPausedIsHandedOverAsACall(t *testing.T) {
	const pauseEvery, latest = 160 * ms, 75 * ms // a frame takes 35 ms, a retune 20, and the target's answer 10
	stage(t, "both ways", 1, retuning(), func(s scene) {
		phones, _ := s.crowd(0, 40, radioDelay)
		var talks []*talk
		for _, a := range phones {
			talks = append(talks, s.converse(a, nil, flow{voice: true, bytes: smallestPacket, every: pauseEvery}))
		}
		s.run(second)
		began := s.now
		s.moveAll(phones, 4*second, planeB)
		s.run(4 * second)
		s.hush(talks...)
		s.requireEachPacketOnce()
		for _, p := range s.packets {
			s.require(p.sentAt < began || p.heardAt-p.sentAt <= latest, "%v took %v", &p, p.heardAt-p.sentAt)
		}
	})
}
