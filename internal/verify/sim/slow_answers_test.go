package sim

import "testing"

// The phone's cover changes with no overlap, so it must resume. Each answer comes after its first visit is over.
func TestAPhoneResumesAtACoreThatAnswersSecondsLate(t *testing.T) {
	stage(t, "a round trip of 2.8 s", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		for _, n := range s.nodesOfCore(planeB) {
			s.afflict(n.radioLinks(), trouble{delay: 1400 * ms})
		}
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 40*second)
	})
}
