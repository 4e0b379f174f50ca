package sim

import (
	"fmt"
	"testing"
)

// Bug 2701. A silent phone has not noticed that the replica of its first leg has died.
func TestASilentPhoneOfADeadReplicaHearsACallFromItsOwnPlane(t *testing.T) {
	for _, standard := range []bool{false, true} {
		stage(t, fmt.Sprint("standard UEs-", standard), 2, withWholeEdges(), func(s scene) {
			join := s.attached
			if standard {
				join = s.registered
			}
			var callers, callees []*subscriber
			for range 3 {
				callees = append(callees, join(planeA))
			}
			for range callees {
				callers = append(callers, join(planeA))
			}
			s.run(2 * second)
			s.nodeByID[callees[0].handset.stamp.Node].kill(diskKept)
			s.run(2 * second)
			began := s.now
			for i := range callees {
				s.stream(&talk{}, callers[i], callees[i], voiceFlow)
			}
			s.run(500 * ms)
			for i := range callees {
				s.require(s.heardBytes(callers[i], callees[i], began) > 0, "callee %d has heard nothing", i)
			}
		})
	}
}
