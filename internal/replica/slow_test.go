package replica_test

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

func (w *world) leads(index int) func() bool {
	return func() bool { return w.nodes[index].status().Quorum }
}

// Bug 3004.
func TestASlowLeaderPassesTheLeadershipToTheSoundestFollowerAndNoLeaseEnds(t *testing.T) {
	w := running(t, 3)
	w.load(5*ms, 100, time.Hour)
	w.steal = [...]mono.Steal{50, 15, 3, 0, 0, 0, 0}
	keepsForwarding(t, w, w.nodes, 1500*ms, "pass the leadership on", w.leads(2))
	w.run(time.Minute)
	if n := w.counter("replica_leadership_transfers"); n != 1 {
		t.Errorf("it was passed on %d times", n)
	}
}

func TestALeaderStaysUnlessASoundFollowerIsPlainlyQuicker(t *testing.T) {
	for name, trouble := range map[string]func(*world){
		"all are slow":       func(w *world) { w.steal[0], w.steal[1], w.steal[2] = 50, 25, 30 },
		"it loses little":    func(w *world) { w.steal[0] = mono.MuchSteal - 1 },
		"for a moment":       func(w *world) { w.steal[0] = 50; w.after(800*ms, func() { w.steal[0] = 0 }) },
		"the quick one dies": func(w *world) { w.nodes[2].kill(); w.steal[0], w.steal[1] = 50, 50 },
	} {
		w := running(t, 3)
		trouble(w)
		w.run(time.Minute)
		if w.counter("replica_leadership_transfers") != 0 || !w.leads(0)() {
			t.Errorf("%s: the leadership has moved\n%s", name, w)
		}
	}
}

// Leading may itself be what makes a machine slow.
func TestALeadershipThatSlowsItsMachineMovesEverMoreSeldom(t *testing.T) {
	w := running(t, 3)
	for end := w.now + 5*time.Minute; w.now < end; w.run(100 * ms) {
		for i, n := range w.nodes {
			if w.steal[i] = 0; n.status().Leader == i {
				w.steal[i] = 50
			}
		}
	}
	if n := w.counter("replica_leadership_transfers"); n < 2 || n > 10 {
		t.Errorf("it moved %d times in five minutes", n)
	}
}

func TestAPreferredReplicaLeadsAgainOnlyOnceItsMachineIsSound(t *testing.T) {
	w := running(t, 3, func(w *world) { w.preferred = []int{0, 1} })
	w.steal[0], w.steal[1] = 50, 5
	w.within(t, 2*time.Second, "pass the leadership to the other preferred replica", w.leads(1))
	w.steal[1] = 50
	w.within(t, 4*time.Second, "pass it to the only sound one", w.leads(2))
	w.run(2 * time.Minute)
	if n := w.counter("replica_leadership_transfers"); n != 2 {
		t.Errorf("it was passed on %d times", n)
	}
	w.steal[0] = 0
	w.within(t, time.Second, "take it back", w.leads(0))
}
