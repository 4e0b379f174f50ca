package sim

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

// Bug 480. Each handover that fails begins a branch, and a session may last for months.
func TestAUEIsBilledExactlyAfterMoreFailedHandoversThanAHomeKeepsBranches(t *testing.T) {
	stage(t, "and then a source's last state is lost", 1, withEdges(), func(s scene) {
		a, download := s.registered(planeA), &talk{}
		s.askForDownload(a)
		s.stream(download, nil, a, flow{bytes: 100, every: 50 * ms})
		s.ran.returned = 1
		s.setCover(a, cover{planeA, s.now + time.Hour}, cover{planeB, never})
		s.within(10*time.Minute, "enough handovers have failed", func() bool {
			return s.marks["a UE comes back from a handover"] > 3*session.MaxBranches/2
		})
		s.setCover(a, cover{planeA, never})
		s.run(2 * second)

		s.ran.returned = 0
		s.stream(download, nil, a, flow{bytes: 100, every: 2 * ms})
		s.onPrepared(a, func(source *edgeNode) { s.after(5*second, s.cutOff(source)) })
		s.handOverUE(a, planeB)
		s.hush(download)
		s.edges[2].markCounters()
		s.require(s.marks["edge_last_states_missed"] == 1, "the last state has come")
		s.requireExactBills()
	})
}
