package sim

import (
	"testing"

	"baton/internal/base/known"
)

// showBug plays a script that is expected to break a promise. Any other failure is the test's own.
func showBug(t *testing.T, number int, promise string, l layout, script func(scene)) {
	showBugWithin(t, number, 1, promise, l, script)
}

// showBugWithin tries so many seeds, until one fails.
func showBugWithin(t *testing.T, number int, seeds uint64, promise string, l layout, script func(scene)) {
	t.Parallel()
	var v *Violation
	for seed := uint64(0); seed < max(seeds, *takes) && v == nil; seed++ {
		w := newWorld(seed, steps())
		v = w.play(func() { w.build(l); script(scene{w}) })
	}
	showViolation(t, number, promise, v)
}

// showViolation puts a violation of that promise down to the bug, and fails on any other.
func showViolation(t *testing.T, number int, promise string, v *Violation) {
	switch {
	case v == nil:
		known.Bug(t, number, nil)
	case v.Promise == promise:
		known.Bug(t, number, v)
	default:
		t.Error(v)
	}
}
