package replica_test

import (
	"testing"
	"time"

	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

func (n *node) ails(stuck, behind replica.Voters) func() bool {
	return func() bool {
		s, b := n.replica.Ailing(n.clock())
		return s == stuck && b == behind
	}
}

func TestLeaderKnowsWhichFollowersAil(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes = 64 << 10 })
	leader, n := w.nodes[0], w.nodes[2]
	w.load(5*ms, 100, time.Hour)
	if w.until(5*time.Second, func() bool { return !leader.ails(0, 0)() }) {
		t.Fatalf("a sound replica is said to ail\n%s", w)
	}

	n.diskStuckUntil = w.now + time.Hour
	w.within(t, 4*time.Second, "notice the disk at the leader", leader.ails(0b100, 0))
	w.within(t, 0, "notice its own disk", n.ails(0b100, 0))
	n.diskStuckUntil = 0
	w.within(t, time.Second, "notice that the disk works", leader.ails(0, 0))

	n.kill()
	n.replaceDisk(new(memdisk.Disk))
	n.snapshotsStuckUntil = w.now + 2*time.Second
	n.start(false)
	w.within(t, 10*ms, "notice the recovery", leader.ails(0, 0b100))
	w.within(t, 3*time.Second, "notice its end", leader.ails(0, 0))
	if n.status().Suspect {
		t.Errorf("a suspect is said to be sound\n%s", w)
	}
}
