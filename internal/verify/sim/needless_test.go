package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// These links have room for their calls, and have a queue and loss all the same.

// shareFeeders gives each plane's feeder room for one leg of so many calls, with one queue each way for all of its nodes.
func (s scene) shareFeeders(calls int) {
	for core := ground + 1; core <= lastPlane; core++ {
		plane, below := s.nodesOfCore(core), s.nodesOfCore(ground)
		for _, links := range [][]*link{s.linksFrom(plane, below), s.linksFrom(below, plane)} {
			shared := &pipe{perByte: second / time.Duration(calls*callBytesPerS)}
			for _, l := range links {
				l.pipe = shared
			}
		}
	}
}

func (s scene) feeders() []*link { return s.linksBeyond(s.nodesOfCore(ground), ground) }

// download sends a phone data as TCP does: it keeps so many packets in flight, and a few more until one is lost.
func (s scene) download(a *subscriber, leastWindow int) *talk {
	const ackTakes, lostAfter = 30 * ms, 200 * ms
	s.askForDownload(a)
	t, window := &talk{}, float64(leastWindow)
	var flying []int
	s.every(2*ms, func() bool {
		var still []int
		for _, number := range flying {
			switch p := s.packets[number]; {
			case p.copies > 0 && s.now-p.heardAt >= ackTakes:
				window += float64(leastWindow) / window
			case p.copies == 0 && s.now-p.sentAt >= lostAfter:
				window = max(window*(1-0.3/float64(leastWindow)), float64(leastWindow))
			default:
				still = append(still, number)
			}
		}
		flying = still
		for range min(int(window)-len(flying), 2) {
			flying = append(flying, len(s.packets))
			s.send(nil, a, flow{bytes: 1250})
		}
		return !t.over
	})
	return t
}

func (s scene) requireNoCallRefused() {
	refused, ended := s.counted("calls_refused"), s.counted("calls_displaced")
	s.require(refused+ended == 0, "%d calls were refused, and %d ended", refused, ended)
}

// dialInTurn has one phone dial after each interval.
func (s scene) dialInTurn(phones []*subscriber, interval time.Duration) (talks []*talk) {
	for _, a := range phones {
		s.run(interval)
		talks = append(talks, s.converse(a, nil, voiceFlow))
	}
	return talks
}

func TestADownloadEndsNoCall(t *testing.T) {
	for _, shards := range []int{1, 2} { // another shard's replicas are told nothing of the download
		for _, connections := range []int{16, 48} {
			l := fourPlanes()
			l.cores[lastPlane-session.CoreID(1)] = coreOf(federation.Plane, shards, 3)
			stage(t, fmt.Sprint(shards, " shards, ", connections, " connections"), 1, l, func(s scene) {
				s.probes += 100 * eventsPerCall
				settled, later, loader := s.attachedUnder(lastPlane, 24), s.attachedUnder(lastPlane, 6), s.attached(lastPlane)
				s.shareFeeders(125)
				talks := s.dial(settled)
				s.run(3 * second)
				talks = append(talks, s.download(loader, connections))
				talks = append(talks, s.dialInTurn(later, 3*second)...)
				s.requireNoCallRefused()
				s.require(loader.down.taken > 3_000_000, "the download has had only %d bytes", loader.down.taken)
				s.hush(talks...)
			})
		}
	}
}

func TestADelayThatDriftsEndsNoCall(t *testing.T) {
	for name, c := range map[string]struct {
		lossPct int
		over    time.Duration
		returns bool
	}{
		"no loss":             {0, 5 * second, false},
		"2% loss":             {2, 5 * second, false},
		"5% loss, quickly":    {5, second, false},
		"3% loss, to and fro": {3, 3 * second, true},
	} {
		stage(t, name, 1, fourPlanes(), func(s scene) {
			const steps = 60
			settled, later := s.attachedUnder(lastPlane, 24), s.attachedUnder(lastPlane, 8)
			talks := s.dial(settled)
			s.run(3 * second)
			s.afflict(s.feeders(), trouble{lossPct: c.lossPct})
			step := 0
			s.every(c.over/steps, func() bool {
				s.afflict(s.feeders(), trouble{delay: ms * time.Duration(1-step/steps%2*2)})
				step++
				return step < steps || c.returns && step < 6*steps
			})
			began := s.now
			talks = append(talks, s.dialInTurn(later, 2*second)...)
			s.require(s.wholeCalls(settled, began) == len(settled), "only %d settled calls are whole", s.wholeCalls(settled, began))
			s.requireNoCallRefused()
			s.hush(talks...)
		})
	}
}
