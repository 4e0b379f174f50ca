package replica_test

import (
	"strings"
	"testing"
	"time"

	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

// wipe starts a replica again on an empty disk.
func (w *world) wipe(index int, firstStart bool) *node {
	n := w.nodes[index]
	if n.replica != nil {
		n.kill()
	}
	n.replaceDisk(new(memdisk.Disk))
	n.start(firstStart)
	return n
}

func TestAFirstStartWaitsForEveryPeer(t *testing.T) {
	w := running(t, 3)
	w.commit(t, 10, 8)
	w.isolate(2, true)
	w.wipe(0, true)
	w.wipe(1, true)
	w.load(100*ms, 8, time.Hour)
	w.run(time.Minute)
	for _, n := range w.nodes[:2] {
		if s := n.status(); s.Term != 0 || !strings.Contains(s.Stalled, "waiting for replicas [2]") {
			t.Errorf("replica %d has founded a shard beside a peer that remembers one: %+v", n.index, s)
		}
	}
}

func TestAFirstStartThatRecoveredFoundsNothing(t *testing.T) {
	w := running(t, 3, func(w *world) { w.logBytes = 8 << 10 })
	w.commit(t, 200, 100)
	w.nodes[2].kill()
	w.run(5 * time.Second)
	w.within(t, time.Second, "recover", w.wipe(1, true).forwards)
	w.intercept = func(m message) bool {
		if m.from == 0 {
			w.after(25*ms, func() { w.deliver(m) })
		}
		return m.from == 0
	}
	w.within(t, 5*time.Second, "recover", w.wipe(2, true).forwards)
}

// Its disk has the term of a campaign that nobody heard of.
func TestOneOfFiveRecoversAfterALostCampaign(t *testing.T) {
	w := running(t, 5, func(w *world) { w.preferred = []int{1} })
	w.nodes[4].kill()
	n, term := w.nodes[1], w.leader().status().Term
	w.intercept = func(m message) bool {
		return m.from == n.index && (n.status().Term > term || replica.RaftType(m.data) == "MsgVote")
	}
	w.within(t, 10*time.Second, "campaign", func() bool { return n.disk.Saved().State.Term > term })
	n.kill()
	w.intercept = nil
	w.run(3 * time.Second)
	n.start(false)
	w.within(t, 10*time.Second, "recover", n.forwards)
}

func TestMostlyEmptyDisksWaitUntilTheLossIsAccepted(t *testing.T) {
	w := running(t, 3)
	w.commit(t, 10, 8)
	w.isolate(2, true)
	w.commit(t, 1, 8)
	w.wipe(0, false)
	w.wipe(1, false)
	w.isolate(2, false)
	w.load(100*ms, 8, time.Hour)
	w.run(time.Minute)
	if s := w.nodes[1].status(); !strings.Contains(s.Stalled, "--accept-loss") || w.leader() != nil {
		t.Fatalf("the shard goes on without its last entry\n%s", w)
	}
	w.history, w.settled, w.nodes[1].acceptLoss = w.history[:10], 0, true
	w.wipe(1, false)
	w.within(t, 5*time.Second, "go on", w.healthy)
	if term := w.leader().status().Term; replica.Losses(term) != 1 {
		t.Errorf("it goes on in term %d, which shows no loss", term)
	}
}

// Bug 2292. The third replica has its disk from the founding, and no entry has reached it yet.
func TestOneLostDiskStallsNoShardBesideAReplicaThatHasYetToGetAnEntry(t *testing.T) {
	w := checked(t, 3)
	w.intercept = func(m message) bool { return m.to == 2 && m.bulk }
	for _, n := range w.nodes {
		n.start(true)
	}
	w.within(t, 10*time.Second, "elect", func() bool { return w.leader() != nil && !w.nodes[2].status().Suspect })
	leader := w.leader()
	for range 3 {
		leader.propose(8)
	}
	w.run(time.Second)
	if last := w.nodes[2].disk.Saved().State.Last; last != 0 || len(w.history) != 3 {
		t.Fatalf("it has %d entries\n%s", last, w)
	}
	w.nodes[2].kill()
	w.nodes[2].start(false)
	w.run(time.Second)
	wiped := w.wipe(1-leader.index, false)
	w.within(t, 5*time.Second, "recover", func() bool { return !wiped.status().Suspect })
	w.intercept = nil
	w.within(t, 10*time.Second, "go on", w.healthy)
}

// A disk is replaced, and more are lost before its copy is whole. One replica, if any is left, lacks the last entries.
func TestADiskThatIsHalfRefilledCountsAsEmpty(t *testing.T) {
	for name, c := range map[string]struct {
		pieces uint64
		lost   []int
	}{
		"it has some entries": {1, []int{1}},
		"no entry is left":    {0, []int{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 3)
			w.commit(t, 10, 8)
			w.intercept = func(m message) bool { return m.to == 2 && replica.RaftType(m.data) == "MsgApp" }
			w.commit(t, 12, 100_000) // two pieces
			w.nodes[2].kill()
			first, all := w.wipe(0, false), w.nodes[1].disk.Saved().State.Last
			w.nodes[2].start(false)
			pieces := c.pieces
			w.intercept = func(m message) bool {
				if m.to != 0 || !m.bulk || pieces == 0 {
					return m.bulk
				}
				pieces--
				return false
			}
			w.within(t, time.Second, "begin the copy", func() bool { s := first.disk.Saved().State; return s.Term > 0 && s.Last >= c.pieces })
			if last := first.disk.Saved().State.Last; last >= all {
				t.Fatalf("it has all %d entries", last)
			}
			first.kill()
			for _, index := range c.lost {
				w.wipe(index, false)
			}
			w.intercept = nil
			first.start(false)
			w.run(time.Minute)
			if !strings.Contains(first.status().Stalled, "--accept-loss") || w.leader() != nil {
				t.Fatalf("the shard goes on without its last entries\n%s", w)
			}
		})
	}
}
