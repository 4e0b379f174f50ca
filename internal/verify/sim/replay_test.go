package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
)

// restart kills nodes cleanly, so that every byte that they carried is billed, and waits until they forward again.
func (s scene) restart(nodes ...*node) {
	s.demandRest()
	for _, n := range nodes {
		n.kill(diskKept)
		n.start()
	}
	for _, n := range nodes {
		s.within(10*second, fmt.Sprint(n.id, " forwards"), n.ready)
	}
	s.run(second)
}

func TestRecordedUplinkIsNotCarriedAfterARestart(t *testing.T) {
	for _, replicas := range []int{1, 3} {
		l := usual()
		l.cores[planeA-1].Replicas = replicas
		stage(t, fmt.Sprint(replicas, " replicas"), 4, l, func(s scene) {
			s.recordLimit = 1 << 20
			a := s.attached(planeA)
			for _, replayFirst := range []bool{false, true, false, true} {
				if replayFirst {
					s.replay()
					s.run(s.between(0, 300*ms))
				}
				call := s.converse(a, nil, dataFlow)
				s.run(second)
				s.replay()
				s.hush(call)
				s.restart(s.nodesOfCore(planeA)...)
			}
			s.requireEachPacketOnce()
			s.requireExactBills()
		})
	}
}

func TestRestartedReplicaDelaysTheUplinkByOneRadioRoundTrip(t *testing.T) {
	const direct = radioDelay + feederDelay + 3*ms // with the links' jitter
	slowest := func(s scene) (d time.Duration) {
		for _, p := range s.packets {
			d = max(d, p.heardAt-p.sentAt)
		}
		return d
	}
	stage(t, "the carrier", 4, usual(), func(s scene) {
		a := s.attached(planeA)
		s.restart(s.nodesOfCore(planeA)...)
		s.send(a, nil, dataFlow)
		s.run(second)
		s.requireEachPacketOnce()
		s.require(slowest(s) <= direct+2*(radioDelay+ms), "the first packet took %v", slowest(s))

		s.packets = nil
		s.send(a, nil, dataFlow)
		s.run(second)
		s.requireEachPacketOnce()
		s.require(slowest(s) <= direct, "the next packet took %v", slowest(s))
	})
	for _, staged := range []bool{true, false} {
		stage(t, fmt.Sprint("a target, after the grant: ", staged), 8, usual(), func(s scene) {
			s.attached(planeB)
			a := s.attached(planeA)
			if staged {
				s.stageGrant(a, planeB)
			}
			s.restart(s.nodesOfCore(planeB)...)
			call := s.converse(a, nil, flow{bytes: session.MTU, every: 5 * ms})
			s.handOver(planeB, a)
			s.hush(call)
			s.requireEachPacketOnce()
			s.requireExactBills()
			asked := s.marks["a phone is asked to show that it is live"]
			s.require(asked > 0 == staged, "it was asked %d times to show that it is live", asked)
		})
	}
}
