package sim

import (
	"fmt"
	"testing"
)

// A surrender waits for a dead replica's lease to run out. Another session's request for a grant must not wait behind it.
func TestAnUnforeseenMoveDoesNotWaitForAnotherPhonesDetach(t *testing.T) {
	for dead := range 3 {
		stage(t, fmt.Sprint("replica ", dead), 2, usual(), func(s scene) {
			s.attached(planeB) // so that the core has its leases
			a, leaving := s.attached(planeA), s.attached(planeA)
			call := s.converse(a, nil, voiceFlow)
			s.run(second)
			n := s.nodesOfCore(planeA)[dead]
			if n.status().Leader == dead {
				return // an election is another wait
			}
			n.kill(diskKept)
			s.run(100 * ms)
			leaving.handset.detach()
			s.run(300 * ms)
			s.handOver(planeB, a)
			s.hush(call)
			s.requireNoSilence(a, nil, dropLimit)
			s.within(5*second, "the other session ends", func() bool { return s.describe(leaving).Session.ID == 0 })
		})
	}
}
