package sim

import (
	"fmt"
	"testing"
)

// Six addresses in a row have each replica for their first leg, once with legs that change places when it fails.
func TestVoiceThatWentToADeadAnchorReplicaGoesAgainApartFromItsOtherLeg(t *testing.T) {
	for earlier := range 6 {
		stage(t, fmt.Sprint("address ", earlier), 1, usual(), func(s scene) {
			for range earlier {
				s.attached(planeA)
			}
			a, call := s.attached(planeA), &talk{}
			anchor, legs := s.topology.AnchorOf(a.handset.address), a.handset.address.Replicas(3)
			s.stream(call, nil, a, voiceFlow)
			s.run(2 * second)
			s.nodeByID[anchor.Node(legs.Of(0))].kill(diskKept)
			s.cut([]*node{s.nodeByID[anchor.Node(legs.Of(1))]}, s.nodes)
			s.run(500 * ms)
			s.hush(call)
			s.requireEachPacketOnce()
		})
	}
}
