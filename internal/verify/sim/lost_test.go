package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/phone"
)

// escapeLimit is the longest silence of a call whose core fails while another has a grant staged.
const escapeLimit = 200 * ms

// wholeCoreFaults are those of nodeFaults that take a core from its phones when they strike all its nodes.
var wholeCoreFaults = []string{"killed", "paused", "mute", "no phones"}

func retuning() layout {
	l := usual()
	l.retune = 20 * ms
	return l
}

func (s scene) strikeCore(core session.CoreID, fault string) (heal func()) {
	var heals []func()
	for _, n := range s.nodesOfCore(core) {
		heals = append(heals, nodeFaults[fault](s, n))
	}
	return func() {
		for _, h := range heals {
			h()
		}
	}
}

// caller attaches a phone under the source, and its partner too if the call is between phones.
func (s scene) caller(betweenPhones bool) (a, b *subscriber, phones []*subscriber) {
	a = s.attached(planeA)
	if !betweenPhones {
		return a, nil, []*subscriber{a}
	}
	b = s.attached(planeA)
	return a, b, []*subscriber{a, b}
}

func (s scene) coverByBoth(phones ...*subscriber) {
	for _, a := range phones {
		s.setCover(a, cover{planeA, never}, cover{planeB, never})
	}
}

func TestCallSurvivesTheLossOfItsCore(t *testing.T) {
	for _, fault := range append([]string{"deaf"}, wholeCoreFaults...) {
		for _, betweenPhones := range []bool{false, true} {
			for _, staged := range []bool{true, false} {
				if fault == "deaf" && !staged { // it takes a replica 100 ms to show that, which leaves no time for the home
					continue
				}
				stage(t, fmt.Sprintf("%s/between phones %v/staged %v", fault, betweenPhones, staged), 2, retuning(), func(s scene) {
					a, b, phones := s.caller(betweenPhones)
					limit := dropLimit
					if staged {
						s.stageGrant(a, planeB)
					}
					if staged && fault != "deaf" {
						limit = escapeLimit
					}
					s.coverByBoth(phones...)
					call := s.converse(a, b, voiceFlow)
					s.run(s.between(second, 2*second))
					heal := s.strikeCore(planeA, fault)
					s.run(2 * second)
					s.hush(call)
					s.requireNoSilence(a, b, limit)
					heal()
					s.settle()
				})
			}
		}
	}
}

func TestCallGoesBackWhenItsTargetFails(t *testing.T) {
	for _, fault := range wholeCoreFaults {
		for _, betweenPhones := range []bool{false, true} {
			stage(t, fmt.Sprintf("%s/between phones %v", fault, betweenPhones), 3, retuning(), func(s scene) {
				a, b, phones := s.caller(betweenPhones)
				s.stageGrant(a, planeB)
				call := s.converse(a, b, voiceFlow)
				s.run(second)
				s.moveAll(phones, 12*second, planeB)
				s.servedBy(a, planeB, 7*second) // a call takes its turn in the first 5.4 s
				s.run(s.between(0, 800*ms))     // the source may not have dropped its old epoch yet
				limit := escapeLimit
				if b != nil && b.handset.count(phone.Arrived) == 0 { // it may follow into the fault, just as the other end comes back
					limit = dropLimit
				}
				heal := s.strikeCore(planeB, fault)
				s.run(500 * ms)
				s.hush(call)
				s.requireNoSilence(a, b, limit)
				heal()
				s.settle()
			})
		}
	}
}

func TestPhoneThatIsNotInACallIsServedSoonAfterItsCoreFails(t *testing.T) {
	for _, fault := range wholeCoreFaults {
		stage(t, fault, 2, retuning(), func(s scene) {
			a := s.attached(planeA)
			s.coverByBoth(a) // which has never dealt with its home
			heal := s.strikeCore(planeA, fault)
			s.run(second)
			s.send(a, nil, dataFlow)
			s.servedBy(a, planeB, 2*second)
			heal()
			s.settle()
		})
	}
}

func TestFadeAtACutOffCoreCostsLittleMoreThanItLasts(t *testing.T) {
	// Alone under its core, a call asks every 70 ms. With another core to try, it may just have left for that one.
	for covers, extra := range map[int]time.Duration{1: 110 * ms, 2: 160 * ms} {
		for _, length := range []time.Duration{100 * ms, 3 * second} {
			stage(t, fmt.Sprintf("%v with %d cores", length, covers), 3, retuning(), func(s scene) {
				a, b, phones := s.caller(true)
				if covers == 2 {
					s.coverByBoth(phones...)
				}
				s.isolate(planeA)
				s.isolate(planeB)
				call := s.converse(a, b, voiceFlow)
				s.run(s.between(2*second, 3*second))
				s.after(length, s.strikeCore(planeA, "no phones"))
				s.run(length + second)
				s.hush(call)
				s.requireNoSilence(a, b, length+extra)
				s.require(s.marks["renounced"] == 0, "a phone gave its epoch up")
			})
		}
	}
}

func TestCallStaysWithACoreWhoseFarEndHasFallenSilent(t *testing.T) {
	for _, radio := range []time.Duration{radioDelay, 50 * ms} {
		stage(t, fmt.Sprint("radio ", radio), 2, retuning(), func(s scene) {
			phones, talks := s.crowd(1, 0, radio)
			a := phones[0]
			s.stageGrant(a, planeB)
			s.coverByBoth(a)
			s.run(second)
			s.gateways[0].kill()
			s.run(3 * second)
			s.hush(talks...)
			s.require(a.handset.count(phone.Left) == 0, "it left a core that answers")
		})
	}
}

func TestCallLeavesACoreThatHasLostItsAnchorUnlessItIsOnBoard(t *testing.T) {
	for _, onBoard := range []bool{false, true} {
		stage(t, fmt.Sprint("on board ", onBoard), 2, retuning(), func(s scene) {
			a, b, phones := s.caller(onBoard)
			s.coverByBoth(phones...)
			call := s.converse(a, b, voiceFlow)
			s.run(second)
			s.isolate(planeA)
			s.run(2 * second)
			s.hush(call)
			s.require(a.handset.count(phone.Left) == 0 == onBoard, "it left %d times", a.handset.count(phone.Left))
			s.requireNoSilence(a, b, map[bool]time.Duration{false: 800 * ms, true: silenceToOutside}[onBoard])
		})
	}
}

// The other core finds the anchor again first, and that is no reason to go there.
func TestCallStaysWhileItsAnchorStalls(t *testing.T) {
	stage(t, "under a plane and a ground core", 6, retuning(), func(s scene) {
		a := s.attached(planeA)
		anchor := s.topology.AnchorOf(a.handset.address).Core()
		s.setCover(a, cover{planeA, never}, cover{ground + otherGround - anchor, never})
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		s.after(s.between(60*ms, 600*ms), s.strikeCore(anchor, "paused"))
		s.run(2 * second)
		s.hush(call)
		s.require(a.handset.count(phone.Left) == 0, "it left a sound core")
	})
}

func TestCallsDoNotAllMoveInTheInstantThatTheirTargetReturns(t *testing.T) {
	stage(t, "forty calls", 2, retuning(), func(s scene) {
		s.probes += 2 * eventsPerCall * 40
		phones, talks := s.crowd(40, 0, radioDelay)
		heal := s.strikeCore(planeB, "killed")
		s.moveAll(phones, 30*second, planeB)
		s.run(6 * second)
		heal()
		s.within(10*second, "twelve calls have moved", func() bool { return s.marks["handed over"] >= 12 })
		since := s.now
		s.within(10*second, "all have", func() bool { return s.marks["handed over"] == len(phones) })
		s.require(s.now-since > second, "the rest moved within %v", s.now-since)
		s.hush(talks...)
		s.requireEachPacketOnce()
	})
}
