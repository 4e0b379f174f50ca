package sim

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Frames reach the anchor, but no report reaches the home. The phone is idle, so nobody shows the ticket again.
func TestAnAnchorThatRestartsKeepsATicketThatTheHomeHasNotHeardOf(t *testing.T) {
	stage(t, "", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.stageGrant(a, planeB)
		s.move(a, 2*second, planeB)
		s.stepUntil(2*second, "it arrives", func() bool { return a.handset.served && a.handset.stamp.Node.Core() == planeB })
		s.intercept = func(from, to session.NodeID, _ []byte) bool {
			return s.topology.Is(from.Core(), federation.Plane) && from.Core() != to.Core()
		}
		s.run(2 * second)
		for _, n := range s.nodesOfShard(s.topology.AnchorOf(a.handset.address)) {
			n.kill(diskKept)
			n.start()
			s.within(10*second, "it forwards again", n.ready)
		}
		s.run(second)
		s.send(nil, a, dataFlow)
		s.within(second, "a packet reaches the phone", func() bool { return a.down.taken > 0 })
		s.intercept = nil
	})
}
