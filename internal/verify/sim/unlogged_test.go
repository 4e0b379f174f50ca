package sim

import (
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 534. One replica has the renunciation, answers it, and dies before its siblings hear of it.
func TestAnIdleArrivalOutlivesTheOnlyReplicaThatKnewOfIt(t *testing.T) {
	for name, setOut := range map[string]func(scene) *subscriber{
		"a standard UE": func(s scene) *subscriber {
			a := s.registered(planeA)
			s.lendIdle(a)
			return a
		},
		"a phone": func(s scene) *subscriber {
			a := s.attached(planeA)
			s.stageGrant(a, planeB)
			return a
		},
	} {
		stage(t, name, 3, withWholeEdges(), func(s scene) {
			a, target := setOut(s), s.nodesOfCore(planeB)
			s.setCover(a, cover{planeB, never})
			heal := s.sever(target, target)
			s.servedBy(a, planeB, second)
			s.nodeByID[a.handset.stamp.Node].kill(diskKept)
			heal()
			s.run(second)
			s.edit(a, admin.Change{Action: admin.Bar})
			s.within(5*second, "it hears of the bar", func() bool { return a.handset.barred })
		})
	}
}
