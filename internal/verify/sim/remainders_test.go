package sim

import (
	"testing"
)

// withAndWithout demands that a script breaks nothing without its trigger, and returns what it breaks with it.
func withAndWithout(t *testing.T, l layout, script func(s scene, trigger bool)) *Violation {
	t.Parallel()
	seed := uint64(max(*take, 0))
	playSeed(t, seed, l, func(s scene) { script(s, false) })
	w := newWorld(seed, steps())
	return w.play(func() { w.build(l); script(scene{w}, true) })
}

func TestAnOldOwnerThatIsCutOffSendsNothingOnceItsPhoneHasResumedElsewhere(t *testing.T) {
	showViolation(t, 426, "sent late", withAndWithout(t, usual(), func(s scene, cutOff bool) {
		s.attached(planeB) // so that it has its lease
		a, neighbour := s.attached(planeA), s.attached(planeA)
		air, old := s.watchAir(), a.handset.ref()
		if cutOff {
			s.isolate(planeA)
		}
		s.setCover(a, cover{planeB, never})
		s.servedBy(a, planeB, 10*second)
		resumedAt := s.now
		s.run(5 * second)
		s.stream(&talk{}, neighbour, a, dataFlow)
		s.run(second)
		if late := air.lastAt[old] - resumedAt; late > 5*second {
			s.fail("sent late", "the old owner sends a packet %v after the new one began", late)
		}
	}))
}
