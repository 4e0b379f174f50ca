package sim

import (
	"testing"

	"baton/internal/model/session"
)

func TestAGatewayNodeKnowsThatItIsCutOffBeforeACallDrops(t *testing.T) {
	stage(t, "in a call", 3, withSpareGateway(), func(s scene) {
		a, g := s.attached(planeA), s.gateways[0]
		anchor := s.topology.AnchorOf(a.handset.address)
		lost := func() int {
			cores, _ := g.gateway.CutOffFrom(g.clock.read())
			return len(cores)
		}
		s.converse(a, nil, voiceFlow)
		s.run(second)
		s.require(lost() == 0, "nothing is wrong yet")
		s.onPath(anchor, a).kill(diskKept)
		s.require(!s.await(2*second, func() bool { return lost() > 0 }), "the anchor has two replicas left")
		s.cutOffFirstGateway(2 * second)
		for by := s.now + dropLimit - 70*ms; lost() < 2; s.run(5 * ms) {
			s.require(s.now < by, "it knows of %d cores of two, of which one is idle", lost())
		}
		s.within(4*second, "it is back", func() bool { return lost() == 0 })
	})
}

// Stalls have made the mesh patient with the replicas that carry nothing, and it puts off their pings.
func TestAGatewayNodeThatHasBeenStallingKnowsAsSoonThatItIsCutOff(t *testing.T) {
	stage(t, "from an idle core", 3, withSpareGateway(), func(s scene) {
		a, g := s.attached(planeA), s.gateways[0]
		s.converse(a, nil, voiceFlow)
		for range 6 {
			s.after(50*ms, g.stall())
			for _, n := range s.nodes {
				s.after(s.between(0, 60*ms), n.stallProcess())
			}
			s.run(150 * ms)
		}
		s.cutOffFirstGateway(2 * second)
		var lost []session.CoreID
		for by := s.now + dropLimit - 70*ms; len(lost) < 2; s.run(5 * ms) {
			s.require(s.now < by, "it knows of %d cores of two", len(lost))
			lost, _ = g.gateway.CutOffFrom(g.clock.read())
			g.alarm.wake()
		}
	})
}
