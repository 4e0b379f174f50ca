package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

const allThree replica.Voters = 0b111

// paired returns a loaded shard 5 s after lose has struck the third, and the leader and follower that are left.
func paired(t *testing.T, third int, lose func(*node), options ...func(*world)) (w *world, leader, follower *node) {
	t.Helper()
	w = running(t, 3, options...)
	w.load(5*ms, 100, time.Hour)
	w.run(time.Second)
	lose(w.nodes[third])
	w.run(5 * time.Second)
	rest := slices.Delete(slices.Clone(w.nodes), third, third+1)
	if !rest[0].status().Paired || !rest[1].status().Paired || w.leader() == nil || w.leader().status().Voters.Has(third) {
		t.Fatalf("replica %d has not been voted out\n%s", third, w)
	}
	if rest[1] == w.leader() {
		slices.Reverse(rest)
	}
	return w, rest[0], rest[1]
}

func (n *node) cutOff() { n.w.isolate(n.index, true) }

// committing returns a condition that holds once a hundred more entries have committed.
func (w *world) committing() func() bool {
	want := len(w.history) + 100
	return func() bool { return len(w.history) >= want }
}

func (w *world) everyoneVotes() bool {
	return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.status().Voters != allThree || !n.forwards() })
}

// disks are what a node may restart with, given a copy of its disk from some time ago.
var disks = map[string]func(n *node, old *memdisk.Disk){
	"kept":  func(*node, *memdisk.Disk) {},
	"old":   func(n *node, old *memdisk.Disk) { n.replaceDisk(old) },
	"empty": func(n *node, _ *memdisk.Disk) { n.replaceDisk(new(memdisk.Disk)) },
}

func TestSurvivorForwardsWhileItsPartnerRestarts(t *testing.T) {
	for name, swapDisk := range disks {
		for third := range 3 {
			for _, delay := range []time.Duration{ms / 4, 30 * ms} {
				t.Run(fmt.Sprint(name, third, delay), func(t *testing.T) {
					var old [3]*memdisk.Disk
					w, leader, follower := paired(t, third, func(n *node) {
						for i := range old {
							old[i] = n.w.nodes[i].disk.Clone() // these name three voters
						}
						n.kill()
					}, func(w *world) { w.delay, w.logBytes = delay, 64<<10 })
					for _, turn := range [][2]*node{{leader, follower}, {follower, leader}, {leader, follower}} {
						n, survivor := turn[0], turn[1:]
						n.kill()
						swapDisk(n, old[n.index].Clone())
						w.after(500*ms, func() { n.start(false) })
						keepsForwarding(t, w, survivor, 4*time.Second, "recover", n.forwards)
						keepsForwarding(t, w, survivor, 2*time.Second, "commit", w.committing())
					}
				})
			}
		}
	}
}

func TestSurvivorForwardsThroughASlowRecovery(t *testing.T) {
	for _, restartLeader := range []bool{false, true} {
		w, survivor, n := paired(t, 2, (*node).kill, func(w *world) { w.delay, w.logBytes = 10*ms, 64<<10 })
		survivor.diskDelay = 40 * ms // so that a leader always has entries that it has not synced
		w.run(time.Second)
		if restartLeader {
			survivor, n = n, survivor
		}
		w.cut[survivor.index][n.index] = true // so that a follower has acknowledged more than it knows to be committed
		w.run(100 * ms)
		w.cut[survivor.index][n.index] = false
		n.kill()
		n.replaceDisk(new(memdisk.Disk))
		n.snapshotsStuckUntil = w.now + 3*replica.PairLease
		w.after(500*ms, func() { n.start(false) })
		keepsForwarding(t, w, []*node{survivor}, 4*replica.PairLease, "recover", n.forwards)
		if restartLeader && w.counter("replica_orphans_committed") == 0 {
			t.Error("the leader left no entry in doubt")
		}
	}
}

func TestPartnerMayStayDownForNearlyAPairLease(t *testing.T) {
	w, leader, follower := paired(t, 2, (*node).kill)
	follower.kill()
	follower.replaceDisk(new(memdisk.Disk))
	w.after(replica.PairLease-time.Second, func() { follower.start(false) })
	keepsForwarding(t, w, []*node{leader}, 2*replica.PairLease, "recover", follower.forwards)
}

func TestThirdRejoinsByItself(t *testing.T) {
	for name, swapDisk := range disks {
		t.Run(name, func(t *testing.T) {
			var old *memdisk.Disk
			w, leader, follower := paired(t, 2, func(n *node) {
				old = n.disk.Clone()
				n.w.run(time.Second)
				n.kill()
			}, func(w *world) { w.logBytes = 64 << 10 })
			swapDisk(w.nodes[2], old)
			w.nodes[2].start(false)
			keepsForwarding(t, w, []*node{leader, follower}, time.Second, "take the third back", w.everyoneVotes)
			leader.kill()
			keepsForwarding(t, w, []*node{follower, w.nodes[2]}, 2*time.Second, "commit without the leader", w.committing())
		})
	}
}

// The world checks that the replica which is left behind stops forwarding in time.
func TestReleasedPledgeIsNotHeld(t *testing.T) {
	for phase := range 10 {
		w, leader, follower := paired(t, 2, (*node).cutOff, func(w *world) { w.delay = 10 * ms })
		w.run(time.Duration(phase) * 11 * ms)
		w.isolate(2, false)
		free := func(n *node) bool { return n.status().Voters == allThree }
		w.within(t, 2*time.Second, "release one of the pair", func() bool { return free(leader) || free(follower) })
		behind := leader
		if free(leader) {
			behind = follower
		}
		behind.cutOff()
		w.run(5 * time.Second)
		w.within(t, time.Second, "commit", w.committing())
		if behind.forwards() {
			t.Errorf("replica %d forwards alone\n%s", behind.index, w)
		}
	}
}

func TestLearnerCommitsNothing(t *testing.T) {
	w, leader, follower := paired(t, 2, (*node).cutOff)
	follower.kill()
	w.run(10 * ms)
	w.isolate(2, false)
	committed := len(w.history)
	w.run(replica.PairLease - time.Second)
	if len(w.history) != committed || !leader.forwards() {
		t.Errorf("%d entries committed while the dead partner could still be vouched for\n%s", len(w.history)-committed, w)
	}
}

// Three fixed voters would go on here, so a pair must too.
func TestThirdStandsInForADeadPartner(t *testing.T) {
	for _, killLeader := range []bool{false, true} {
		w, survivor, n := paired(t, 2, (*node).cutOff)
		if killLeader {
			survivor, n = n, survivor
		}
		n.kill()
		w.isolate(2, false)
		w.within(t, replica.PairLease+3*time.Second, "go on with the third", w.committing())
		w.run(5 * time.Second)
		if s := survivor.status(); !s.Paired || s.Voters.Has(n.index) {
			t.Errorf("the dead partner has not been voted out in its turn\n%s", w)
		}
	}
}

// The survivor's log still names the pair, and it cannot know what the other two did meanwhile.
func TestNobodyVouchesForAPartnerThatMayHaveGoneOn(t *testing.T) {
	w, leader, follower := paired(t, 2, (*node).cutOff)
	w.isolate(2, false)
	leader.cutOff()
	w.within(t, replica.PairLease+3*time.Second, "go on with the third", w.committing())
	w.nodes[2].kill()
	follower.kill()
	follower.replaceDisk(new(memdisk.Disk))
	follower.start(false)
	w.isolate(leader.index, false)
	w.run(10 * time.Second)
	if !follower.status().Suspect {
		t.Fatalf("the follower recovered without the only disk that has the latest entries\n%s", w)
	}
	w.nodes[2].start(false)
	w.within(t, 5*time.Second, "recover", w.committing())
}

// Why the third must wait. The follower sees what it would if the leader had died as the third returned. The leader sees
// what it would if the third were still dead and the follower had only restarted, so it vouches for the empty disk.
// The world checks that this loses nothing, which holds only because the follower has not gone on with the third.
func TestAPartnerThatIsOnlyCutOffMayStillVouch(t *testing.T) {
	for _, away := range []time.Duration{6 * time.Second, 12 * time.Second, replica.PairLease - time.Second} {
		w, leader, follower := paired(t, 2, (*node).cutOff)
		w.isolate(2, false)
		leader.cutOff()
		w.run(away)
		w.nodes[2].cutOff()
		follower.kill()
		follower.replaceDisk(new(memdisk.Disk))
		w.cut[leader.index][follower.index], w.cut[follower.index][leader.index] = false, false
		follower.start(false)
		w.within(t, 5*time.Second, "go on as a pair", w.committing())
	}
}

func TestFollowerThatHearsTheThirdStaysFree(t *testing.T) {
	for phase := range 15 {
		w := running(t, 3)
		w.load(5*ms, 100, time.Hour)
		w.cut[0][2], w.cut[2][0] = true, true
		w.run(6*time.Second + time.Duration(phase)*70*ms)
		w.nodes[0].kill()
		keepsForwarding(t, w, w.nodes[1:2], 3*time.Second, "elect a leader", func() bool { return w.leader() != nil })
	}
}

func TestPreferredReplicaTakesTheLeadershipBack(t *testing.T) {
	w, _, _ := paired(t, 0, (*node).kill, func(w *world) { w.preferred, w.delay = []int{0}, 15*ms })
	w.nodes[0].replaceDisk(new(memdisk.Disk))
	w.nodes[0].start(false)
	took := keepsForwarding(t, w, w.nodes[1:], 8*time.Second, "move the leadership", func() bool { return w.leader() == w.nodes[0] })
	if took < 5*time.Second {
		t.Errorf("it led after only %v", took)
	}
	term := w.leader().status().Term
	w.run(20 * time.Second)
	if s := w.nodes[0].status(); !s.Quorum || s.Term != term {
		t.Errorf("the leadership moved again\n%s", w)
	}
}

// starvedPair returns a pair whose follower has had a stuck disk for so long that the leader has no quorum, and
// every lease that the leader gave has ended. The follower still forwards, under leases that it gives itself.
func starvedPair(t *testing.T) (w *world, leader, follower *node) {
	t.Helper()
	w, leader, follower = paired(t, 2, (*node).cutOff)
	follower.diskStuckUntil = w.now + time.Hour
	w.run(8 * time.Second)
	if s := leader.status(); !s.Leading || s.Quorum || !follower.forwards() {
		t.Fatalf("the pair is not starved\n%s", w)
	}
	return w, leader, follower
}

// In the next two, the world checks that nothing counts as settled which a replica that forwards has not applied.
func TestPartnersOwnLeaseHoldsSettledBack(t *testing.T) {
	w, leader, follower := starvedPair(t)
	w.cut[leader.index][follower.index] = true // its acknowledgements commit entries, and it is not told
	follower.diskStuckUntil = 0
	w.within(t, time.Second, "commit", w.committing())
	w.run(replica.ForwardLease)
}

func TestPartnersOwnLeaseOutlastsItsRelease(t *testing.T) {
	w, leader, follower := starvedPair(t)
	w.intercept = func(m message) bool { return m.to == follower.index && replica.RaftType(m.data) != "" }
	w.isolate(2, false)
	w.within(t, 2*time.Second, "commit with the third", w.committing())
	if !follower.forwards() || follower.count == leader.count {
		t.Fatalf("the follower is not behind under its own lease\n%s", w)
	}
	w.run(replica.ForwardLease)
}

func TestFollowerCommitsNoOrphanThatItsLeaderHadNotSynced(t *testing.T) {
	w, leader, follower := paired(t, 2, (*node).kill)
	leader.diskStuckUntil = w.now + time.Hour
	w.run(300 * ms)
	synced := leader.disk.Saved().State.Last
	leader.replica, leader.diskStuckUntil = nil, 0
	leader.disk.Crash(0)
	w.intercept = func(m message) bool { return m.bulk } // so that the leader's next life copies nothing
	leader.start(false)
	end := w.now + 2*replica.ForwardLease
	keepsForwarding(t, w, []*node{follower}, time.Minute, "wait for its partner", func() bool { return w.now > end })
	if stored := follower.disk.Saved().State.Last; stored <= synced || follower.status().Applied > synced {
		t.Errorf("the follower has stored %d entries and the leader %d\n%s", stored, synced, w)
	}
}

// The leader names a pair, and restarts before the entry has reached its partner. It sends the entry on in a later term.
func TestEntryOfAnEarlierTermBindsNobody(t *testing.T) {
	w := running(t, 3)
	w.intercept = func(m message) bool { return m.bulk }
	w.isolate(2, true)
	w.within(t, 5*time.Second, "name a pair", func() bool { return w.nodes[0].status().Voters != allThree })
	w.run(50 * ms)
	w.nodes[0].kill()
	w.intercept = func(m message) bool { return m.from != 0 && replica.RaftType(m.data) == "MsgPreVote" }
	w.isolate(2, false)
	w.nodes[0].start(false)
	w.within(t, 5*time.Second, "heal", func() bool {
		if s := w.nodes[1].status(); s.Voters != allThree {
			t.Fatalf("replica 1 is bound\n%s", w)
		}
		return w.healthy()
	})
}
