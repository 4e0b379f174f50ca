package sim

import (
	"testing"
	"time"

	"baton/internal/model/session"
)

// Bug 480. Each handover that fails begins a branch, and a session may last for months.
func TestASessionEndsBeforeItsHomeRunsOutOfRowsForItsBranches(t *testing.T) {
	stage(t, "and then a source's last state is lost", 1, withEdges(), func(s scene) {
		a, download := s.registered(planeA), &talk{}
		s.askForDownload(a)
		s.stream(download, nil, a, flow{bytes: 100, every: 50 * ms})
		s.ran.returned = 1
		first := a.handset.session
		s.setCover(a, cover{planeA, s.now + time.Hour}, cover{planeB, never})
		failed := func() int { return s.marks["a UE comes back from a handover"] }
		s.within(10*time.Minute, "enough handovers have failed", func() bool { return failed() >= session.MaxBranches/2-1 })
		a.mayLoseSession = true
		s.within(time.Minute, "it has a new session", func() bool { return a.handset.served && a.handset.session != first })
		s.require(failed() < session.MaxBranches, "its session has lasted for %d branches", failed())
		a.mayLoseSession = false
		s.ran.returned = 0
		s.setCover(a, cover{planeA, never})
		s.servedBy(a, planeA, 10*second)
		s.askForDownload(a)
		s.run(2 * second)

		s.stream(download, nil, a, flow{bytes: 100, every: 2 * ms})
		s.onPrepared(a, func(source *edgeNode) { s.after(5*second, s.cutOff(source)) })
		s.handOverUE(a, planeB)
		s.hush(download)
		s.edges[2].markCounters()
		s.require(s.marks["edge_last_states_missed"] == 1, "the last state has come")
		s.requireExactBills()
	})
}
