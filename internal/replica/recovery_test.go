package replica_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

// loseEntry plays the case that plain Raft gets wrong: 0 and 1 commit while 2
// is away, 1 returns without the entry, and 0 dies.
func loseEntry(t *testing.T, w *world, empty, trust bool) {
	w.found(t)
	disk := w.nodes[1].disk.Clone()
	if empty {
		disk = new(memdisk.Disk)
	}
	w.isolate(2, true)
	w.commit(t, 1, 8)
	w.nodes[0].kill()
	w.nodes[1].kill()
	w.nodes[1].replaceDisk(disk)
	w.nodes[1].boot(false)
	if trust {
		w.nodes[1].replica.TrustDisk(w.nodes[1].clock())
	}
	w.nodes[1].do(func() {})
	w.isolate(2, false)
	w.run(2 * time.Second)
	w.load(100*ms, 8, w.now+20*time.Second)
	w.run(20 * time.Second)
}

func TestTrustedDiskLosesACommittedEntry(t *testing.T) {
	for _, empty := range []bool{false, true} {
		w := newWorld(1, 3)
		loseEntry(t, w, empty, true)
		if w.violation == nil || !strings.Contains(w.violation.Error(), "committed entry was lost") {
			t.Errorf("empty=%v: want a lost entry, got %v", empty, w.violation)
		}
	}
}

func TestSuspectWaitsRatherThanLoseAnEntry(t *testing.T) {
	for _, empty := range []bool{false, true} {
		w := checked(t, 3)
		loseEntry(t, w, empty, false)
		if s := w.nodes[1].status(); !s.Suspect || !strings.Contains(s.Stalled, "waiting for replicas [0]") || w.leader() != nil {
			t.Fatalf("the shard should be waiting for replica 0\n%s", w)
		}
		w.nodes[0].start(false)
		w.within(t, 5*time.Second, "recover", w.healthy)
		w.commit(t, 1, 8)
	}
}

func TestWholeShardRestart(t *testing.T) {
	for count := 1; count <= replica.MaxCount; count++ {
		w := running(t, count, func(w *world) { w.logBytes = 8 << 10 })
		w.commit(t, 100, 100)
		for _, n := range w.nodes {
			n.kill()
		}
		for _, n := range w.nodes {
			n.start(n.index == 0) // a first start on a disk with state is a plain restart
		}
		w.within(t, 4*time.Second, "come back with every entry", w.healthy)
	}
}

func TestReplaceANodeUnderASurvivingLeader(t *testing.T) {
	for _, firstStart := range []bool{false, true} {
		w := running(t, 3, func(w *world) { w.logBytes, w.ballast = 8<<10, 50<<10 })
		w.commit(t, 200, 100)
		term, n := w.leader().status().Term, w.nodes[2]
		n.kill()
		n.replaceDisk(new(memdisk.Disk))
		n.start(firstStart)
		w.within(t, time.Second, "recover", func() bool { return !n.status().Suspect })
		if saved := n.disk.Saved().State; saved.Last < w.history[199].index || saved.Term != term || saved.Vote == 0 {
			t.Errorf("recovered with only %+v on disk", saved)
		}
		w.nodes[1].kill()
		w.commit(t, 10, 100)
		if w.leader().status().Term != term || w.counter("replica_malformed_messages") > 0 {
			t.Errorf("the leader was disturbed\n%s", w)
		}
	}
}

func TestPreviousLifeIsNotHeard(t *testing.T) {
	w := checked(t, 3)
	var all []message
	w.intercept = func(m message) bool {
		if m.from == 1 {
			all = append(all, m)
		}
		return m.from == 1 && len(w.history) > 0 && replica.RaftType(m.data) == "MsgAppResp"
	}
	w.found(t)
	w.commit(t, 1, 8)
	w.isolate(2, true)
	w.nodes[0].propose(8)
	w.run(20 * ms)
	previous, n := all, w.nodes[1]
	n.kill()
	n.replaceDisk(new(memdisk.Disk))
	n.start(false)
	w.run(20 * ms)
	for range 3 {
		for _, m := range previous {
			w.deliver(m)
		}
		w.run(20 * ms)
	}
	if len(w.history) != 1 || w.counter("replica_stale_messages") == 0 {
		t.Errorf("an acknowledgement from a wiped disk committed an entry\n%s", w)
	}
}

func TestFiveRecoverWithoutADeadPeer(t *testing.T) {
	w := running(t, 5)
	w.commit(t, 10, 8)
	w.nodes[4].kill()
	w.nodes[3].kill()
	w.nodes[3].replaceDisk(new(memdisk.Disk))
	w.nodes[3].start(false)
	if took := w.within(t, 5*time.Second, "recover", w.healthy); took < 4*time.Second {
		t.Errorf("recovered after %v, while a vote of its previous life could still count", took)
	}
}

// A vote from a replica's previous life must not elect a candidate that its recovery never heard of.
func TestLateVotesExpire(t *testing.T) {
	w := running(t, 5)
	var votes []message
	w.intercept = func(m message) bool {
		if replica.RaftType(m.data) == "MsgVoteResp" {
			votes = append(votes, m)
			return true
		}
		return false
	}
	w.nodes[0].kill()
	w.within(t, 2*time.Second, "vote", func() bool { return len(votes) == 3 })
	w.isolate(1, true)
	w.nodes[1].offset += 5 * time.Second // as after a pause, with the votes first in its socket
	for _, m := range votes {
		w.nodes[1].replica.Receive(w.nodes[1].clock(), m.from, m.data)
	}
	if w.nodes[1].status().Leader == 1 {
		t.Error("votes elected a candidate 5 s after it asked")
	}
}

func TestEmptyDisksFoundNothing(t *testing.T) {
	w := checked(t, 3)
	for _, n := range w.nodes {
		n.start(false)
	}
	w.run(10 * time.Second)
	for _, n := range w.nodes {
		if s := n.status(); !s.Suspect || !strings.Contains(s.Stalled, "first start") || n.disk.Saved().State.Term != 0 {
			t.Errorf("replica %d: %+v", n.index, s)
		}
	}
}

func TestNewRefuses(t *testing.T) {
	one := replica.Config{Count: 1, Rand: rand.NewChaCha8([32]byte{})}
	gap := []replica.Entry{{Position: replica.Position{Index: 2, Term: 1}}}
	for _, c := range []struct {
		want  string
		cfg   replica.Config
		saved replica.Saved
	}{
		{"1 to 7 replicas", replica.Config{Count: 8}, replica.Saved{}},
		{"1 to 7 replicas", replica.Config{Index: 3, Count: 3}, replica.Saved{}},
		{"no other replica", one, replica.Saved{}},
		{"entry 2 in place of 1", one, replica.Saved{State: replica.State{Term: 1, Last: 2}, Entries: gap}},
		{"ends at entry 0", one, replica.Saved{State: replica.State{Term: 1, Last: 2}}},
	} {
		if _, err := replica.New(0, c.cfg, c.saved, nil, nil, nil); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
