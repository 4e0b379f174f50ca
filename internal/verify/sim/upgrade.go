package sim

import (
	"io"

	"baton/internal/model/federation"
	"baton/internal/model/level"
)

// RunUpgrade is Run in a federation that starts at the last release's level, and is finalised amid the faults, or later, or never.
func RunUpgrade(seed uint64, trace io.Writer) Result {
	c := &chaos{world: newWorld(seed, trace)}
	c.firstLevel = level.Previous
	c.after(c.between(2*second, oneOf(c.world, 6*second, 12*second, 60*second)), c.finalise)
	return c.result()
}

// finalise raises the level in the federation file. Each process takes that in its own time, or as it next starts.
func (w *world) finalise() {
	file := w.topology.Clone()
	file.Revision, file.Level = file.Revision+1, level.Newest
	raised, err := federation.New(file)
	if err != nil {
		w.fail("crash", "%v", err)
	}
	w.topology = raised
	w.log("the upgrade is finalised")
	w.mark("finalised")
	spread := oneOf(w, 10*ms, second, 5*second)
	for _, n := range w.nodes {
		w.after(w.between(0, spread), func() {
			if n.life != nil {
				n.life.driver.SetTopology(raised)
			}
		})
	}
	for _, g := range w.gateways {
		w.after(w.between(0, spread), func() {
			if g.gateway != nil {
				g.gateway.SetTopology(raised)
			}
		})
	}
}
