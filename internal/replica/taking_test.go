package replica_test

import (
	"testing"
	"time"

	"baton/internal/replica/memdisk"
)

// Bug 220. Each snapshot takes 1.5 s here, for the disk or for a replica that has lost its own.
func TestALongSnapshotCostsNoElection(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes = 256 << 10 })
	w.snapshotsTake(1500 * ms)
	leader := w.leader()
	term := leader.status().Term
	w.load(5*ms, 100, time.Hour)
	keepsForwarding(t, w, w.nodes, time.Minute, "take snapshots", func() bool { return w.counter("replica_snapshots_taken") >= 9 })
	emptied := w.nodes[2]
	emptied.kill()
	emptied.replaceDisk(new(memdisk.Disk))
	emptied.start(false)
	keepsForwarding(t, w, w.nodes[:2], 10*time.Second, "refill a replica", emptied.forwards)
	w.within(t, 2*time.Second, "commit", w.committing())
	if w.counter("replica_snapshots_sent") != 1 || w.leader() != leader || leader.status().Term != term {
		t.Errorf("%d snapshots were sent, and term %d has become:\n%s", w.counter("replica_snapshots_sent"), term, w)
	}
}

// The world checks what the replica applies afterwards, and what it restores from its disk.
func TestASnapshotThatArrivesSupersedesOneUnderWay(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes = 16 << 10 })
	slow := w.nodes[2]
	w.load(ms, 100, time.Hour)
	slow.snapshotSteps = int(time.Minute / snapshotStep)
	w.within(t, time.Second, "begin a snapshot", func() bool { return slow.pausedUntil > w.now })
	slow.cutOff()
	w.run(5 * time.Second)
	slow.snapshotSteps = 0
	w.isolate(slow.index, false)
	w.within(t, 5*time.Second, "install a snapshot", func() bool { return w.counter("replica_snapshots_installed") > 0 })
	w.within(t, 2*time.Minute, "catch up", slow.forwards)
	slow.kill()
	slow.start(false)
	w.within(t, 5*time.Second, "restart", slow.forwards)
}
