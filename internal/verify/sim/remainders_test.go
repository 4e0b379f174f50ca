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
