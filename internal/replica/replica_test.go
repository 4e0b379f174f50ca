package replica_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/replica"
)

// keepsForwarding runs until done, and fails if any of the nodes is without a lease on the way.
func keepsForwarding(t *testing.T, w *world, nodes []*node, limit time.Duration, what string, done func() bool) time.Duration {
	t.Helper()
	return w.within(t, limit, what, func() bool {
		if slices.ContainsFunc(nodes, func(n *node) bool { return !n.forwards() }) {
			t.Fatalf("a lease ran out while the shard tried to %s\n%s", what, w)
		}
		return done()
	})
}

func TestFirstStartInAnyOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, gap := range []time.Duration{0, 7 * ms, 400 * ms, 3 * time.Second} {
			w := checked(t, 3)
			for _, i := range order {
				w.run(gap)
				w.nodes[i].start(true)
			}
			w.within(t, 100*ms, "start", func() bool {
				return w.leader() != nil && !slices.ContainsFunc(order, func(i int) bool { return !w.nodes[i].forwards() })
			})
		}
	}
}

func TestForwardingOutlastsAnElection(t *testing.T) {
	for _, c := range []struct{ delay, limit time.Duration }{{ms / 4, 1200 * ms}, {100 * ms, 2 * time.Second}} {
		for phase := range 20 {
			w := running(t, 3, func(w *world) { w.delay = c.delay })
			w.load(10*ms, 8, w.now+5*time.Second)
			w.run(time.Second + time.Duration(phase)*7*ms)
			old := w.leader()
			old.kill()
			rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == old })
			took := keepsForwarding(t, w, rest, c.limit, "elect a leader", func() bool { return w.leader() != nil })
			end := w.now + 4*time.Second
			keepsForwarding(t, w, rest, 5*time.Second, "go on", func() bool { return w.now > end })
			if phase == 0 {
				t.Logf("round trip %v: new leader after %v", 2*c.delay, took)
			}
		}
	}
}

func TestDeafLeaderIsReplacedWithinTheLease(t *testing.T) {
	for phase := range 14 {
		w := running(t, 3)
		w.run(time.Duration(phase) * 53 * ms)
		w.cut[1][0], w.cut[2][0] = true, true
		keepsForwarding(t, w, w.nodes[1:], 3*time.Second, "replace the leader", func() bool {
			return w.leader() != nil && w.leader().index != 0
		})
	}
}

func TestLeaderDoesNotFlap(t *testing.T) {
	for name, disturb := range map[string]func(w *world){
		"long lossy links": func(w *world) { w.delay, w.jitter, w.loss = 100*ms, 20*ms, 0.03 },
		"slow disks": func(w *world) {
			for _, n := range w.nodes {
				n.diskDelay = 1200 * ms
			}
		},
		"a busy machine": func(w *world) { w.nodes[w.rand.IntN(3)].pausedUntil = w.now + w.upTo(350*ms) },
		"a frozen machine": func(w *world) {
			for _, n := range w.nodes {
				n.pausedUntil = w.now + 1500*ms + w.upTo(100*ms)
			}
		},
		"a follower cut from the leader": func(w *world) { w.cut[0][1], w.cut[1][0] = !w.cut[0][1], !w.cut[1][0] },
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			term := w.leader().status().Term
			w.load(50*ms, 8, time.Hour)
			for range 50 {
				disturb(w)
				w.run(2 * time.Second)
			}
			if s := w.nodes[0].status(); s.Term != term || !s.Leading || len(w.history) < 100 {
				t.Errorf("the leader changed\n%s", w)
			}
		})
	}
}

// Each trouble comes back every 8 s for three minutes. Leadership that followed it would go through 20 to 40 terms.
func TestTroubleThatKeepsReturningCostsFewTerms(t *testing.T) {
	for name, disturb := range map[string]func(w *world){
		"the preferred replica's disk stalls": func(w *world) { w.nodes[0].diskStuckUntil = w.now + 1500*ms },
		"the preferred replica is paused":     func(w *world) { w.nodes[0].pausedUntil = w.now + 1500*ms },
		"each leader's disk stalls":           func(w *world) { w.leader().diskStuckUntil = w.now + 2500*ms },
		"each leader is paused":               func(w *world) { w.leader().pausedUntil = w.now + 900*ms },
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3, func(w *world) { w.preferred = []int{0} })
			first := w.leader().status().Term
			w.load(50*ms, 8, time.Hour)
			for range 22 {
				disturb(w)
				w.run(7 * time.Second)
				keepsForwarding(t, w, w.nodes, 2*time.Second, "have a leader", func() bool { return w.leader() != nil })
				w.run(time.Second)
			}
			terms := w.leader().status().Term - first
			t.Logf("%d terms", terms)
			if terms > 6 {
				t.Errorf("%d terms\n%s", terms, w)
			}
			old := w.leader()
			old.kill()
			rest := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == old })
			keepsForwarding(t, w, rest, 1600*ms, "replace a dead leader", func() bool { return w.leader() != nil })
			old.start(false)
			w.within(t, 10*time.Minute, "prefer replica 0 again", func() bool { return w.leader() == w.nodes[0] })
		})
	}
}

func TestSettledFollowsCommit(t *testing.T) {
	w := running(t, 3, func(w *world) { w.delay = 5 * ms })
	leader := w.leader()
	settled := func() bool { return leader.status().Settled == leader.status().Applied }
	w.commit(t, 1, 8)
	w.within(t, 2*w.delay+ms, "settle in a round trip", settled)

	w.isolate(2, true)
	w.commit(t, 1, 8)
	if took := w.within(t, replica.ForwardLease+200*ms, "settle without replica 2", settled); took < 2500*ms {
		t.Errorf("settled after only %v", took)
	}
	w.commit(t, 1, 8)
	w.within(t, 2*w.delay+ms, "settle in a round trip again", settled)
}

func TestLaggardLosesItsLease(t *testing.T) {
	w := running(t, 3)
	w.intercept = func(m message) bool { return m.bulk && m.to == 2 }
	w.commit(t, 1, 8)
	w.within(t, replica.ForwardLease+300*ms, "settle", func() bool { return w.settled >= w.history[0].index })
	if s := w.nodes[2].status(); w.nodes[2].forwards() || s.Leader != 0 {
		t.Errorf("a follower that hears only heartbeats has %+v", s)
	}
}

func TestStalledDiskGivesUpLeadership(t *testing.T) {
	w := running(t, 3)
	w.nodes[0].diskStuckUntil = w.now + time.Minute
	w.commit(t, 1, 8)
	keepsForwarding(t, w, w.nodes, 1300*ms, "move leadership", func() bool { return w.leader() != nil && w.leader().index != 0 })
	w.commit(t, 10, 8)
	end := w.now + 10*time.Second
	keepsForwarding(t, w, w.nodes, time.Minute, "go on", func() bool { return w.now > end })
}

func TestStalledMajorityCommitsNothing(t *testing.T) {
	w := running(t, 3)
	w.nodes[1].diskStuckUntil, w.nodes[2].diskStuckUntil = w.now+10*time.Second, w.now+10*time.Second
	accepted := 0
	for w.nodes[0].propose(1 << 20) {
		if accepted++; accepted > 64 {
			t.Fatal("the backlog has no limit")
		}
	}
	w.run(4 * time.Second)
	if s := w.nodes[0].status(); len(w.history) > 0 || s.Quorum || s.Stalled == "" {
		t.Fatalf("the leader relies on stalled disks\n%s", w)
	}
	w.within(t, 10*time.Second, "drain", func() bool { return len(w.history) == accepted && w.healthy() })
}

func TestProposeRefuses(t *testing.T) {
	w := running(t, 3)
	if w.nodes[1].propose(8) || w.nodes[0].propose(replica.MaxEntry) || w.nodes[0].replica.Propose(nil) {
		t.Error("accepted a proposal at a follower, or one of a bad size")
	}
	w.commit(t, 3, replica.MaxEntry-8)
}

func TestLogLevelsOff(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes, w.ballast = 64<<10, 48<<10 })
	w.nodes[2].kill()
	w.nodes[1].snapshotsStuckUntil = w.now + 300*ms
	w.commit(t, 5000, 840)
	for _, n := range w.nodes[:2] {
		if disk, memory := len(n.disk.Saved().Entries), n.replica.MemoryLogBytes(); disk > 150 || memory > 2*w.logBytes {
			t.Errorf("replica %d keeps %d entries on disk and %d bytes in memory", n.index, disk, memory)
		}
	}
	if a, b := w.nodes[0].disk.Saved().State.Base, w.nodes[1].disk.Saved().State.Base; a == b {
		t.Errorf("two replicas took snapshots at %+v", a)
	}
}

func TestFollowerCatchesUpFromOneSnapshotUnderLoad(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes, w.ballast, w.delay = 64<<10, 1<<20, 10*ms })
	w.isolate(2, true)
	w.load(5*ms, 500, w.now+15*time.Second)
	w.run(5 * time.Second)
	w.isolate(2, false)
	w.within(t, 5*time.Second, "forward again", w.nodes[2].forwards)
	w.run(10 * time.Second)
	if n := w.counter("replica_snapshots_sent"); n != 1 || !w.healthy() {
		t.Errorf("sent %d snapshots\n%s", n, w)
	}
	if follower := w.nodes[2]; follower.shelved != len(follower.chunks(0, 0)) { // bug 219
		t.Errorf("its disk was given %d of the snapshot's chunks", follower.shelved)
	}
}

func TestASnapshotThatIsFarLargerThanTheLogIsCopiedInFewRoundTrips(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes, w.ballast, w.delay = 1<<10, 48<<10, 45*ms })
	w.isolate(2, true)
	w.load(50*ms, 100, w.now+20*time.Second)
	w.run(8 * time.Second)
	w.isolate(2, false)
	w.within(t, 4*time.Second, "forward again", w.nodes[2].forwards)
	if n := w.counter("replica_snapshots_sent"); n != 1 {
		t.Errorf("sent %d snapshots\n%s", n, w)
	}
}

func TestIdleShardIsQuiet(t *testing.T) {
	w := running(t, 3)
	w.run(time.Second)
	sent, writes := w.sent, w.counter("replica_disk_writes")
	w.run(10 * time.Second)
	if w.sent-sent > 404 || w.counter("replica_disk_writes") != writes {
		t.Errorf("10 idle seconds took %d messages and %d writes", w.sent-sent, w.counter("replica_disk_writes")-writes)
	}
	for _, n := range w.nodes {
		if allocations := testing.AllocsPerRun(100, func() {
			n.status()
			if _, err := n.replica.Flush(n.clock()); err != nil {
				t.Error(err)
			}
		}); allocations > 0 {
			t.Errorf("an idle turn of replica %d allocates %v times", n.index, allocations)
		}
	}
}

// Answers then come too late for Status.Quorum, though every one of them comes.
func TestAQueueEndsNoForwardingLease(t *testing.T) {
	for _, delay := range []time.Duration{125 * ms, 250 * ms, 300 * ms} {
		w := running(t, 3)
		w.delay = delay
		end := w.now + 10*time.Second
		keepsForwarding(t, w, w.nodes, time.Minute, "bear a delay of "+delay.String(), func() bool { return w.now > end })
	}
}
