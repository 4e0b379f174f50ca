package sim

import (
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 822.
func TestACallDoesNotLeaveADrainingCoreForOneThatIsSetting(t *testing.T) {
	stage(t, "setting", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		talk := s.converse(a, nil, voiceFlow)
		s.setCover(a, cover{planeA, never}, cover{planeB, s.now + 4*second})
		s.tellCore(planeA, admin.Drain{On: true})
		s.run(4 * second)
		s.setCover(a, cover{planeA, never})
		s.run(2 * second)
		s.coverByBoth(a)
		s.servedBy(a, planeB, 5*second)
		s.hush(talk)
		s.requireNoSilence(a, nil, 100*ms)
	})
}
