package sim

import (
	"slices"
	"testing"
)

func TestAGatewayNodeKnowsThatItIsCutOffBeforeACallDrops(t *testing.T) {
	stage(t, "in a call", 3, withSpareGateway(), func(s scene) {
		a, g := s.attached(planeA), s.gateways[0]
		anchor := s.topology.AnchorOf(a.handset.address)
		hasLostItsAnchor := func() bool {
			lost, _ := g.gateway.CutOffFrom(g.clock.read())
			return slices.Contains(lost, anchor.Core())
		}
		s.converse(a, nil, voiceFlow)
		s.run(second)
		s.require(!hasLostItsAnchor(), "nothing is wrong yet")
		s.onPath(anchor, a).kill(diskKept)
		s.require(!s.await(2*second, hasLostItsAnchor), "the anchor has two replicas left")
		s.cutOffFirstGateway(2 * second)
		s.within(dropLimit-100*ms, "it knows", hasLostItsAnchor)
		s.within(4*second, "it is back", func() bool { return !hasLostItsAnchor() })
	})
}
