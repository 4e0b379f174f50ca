package replica_test

import (
	"baton/internal/replica"
	"slices"
	"testing"
	"time"
)

func (w *world) nobodyForwards() bool { return !slices.ContainsFunc(w.nodes, (*node).forwards) }

func TestALeaderWhoseEntriesAreLostGivesWay(t *testing.T) {
	for _, count := range []int{3, 5} {
		w := running(t, count)
		w.intercept = func(m message) bool { return m.from == 0 && m.bulk }
		w.load(20*ms, 100, time.Hour)
		keepsForwarding(t, w, w.nodes, 4500*ms, "commit", func() bool { return len(w.history) > 0 })
		keepsForwarding(t, w, w.nodes, 5*time.Second, "go on", w.committing())
	}
}

func TestAPairThatSavesNothingStopsForwarding(t *testing.T) {
	for name, spoil := range map[string]func(w *world, leader, follower *node){
		"the follower's disk": func(w *world, _, follower *node) { follower.diskStuckUntil = w.now + time.Minute },
		"the leader's disk":   func(w *world, leader, _ *node) { leader.diskStuckUntil = w.now + time.Minute },
		"the leader's entries": func(w *world, leader, _ *node) {
			end := w.now + time.Minute
			w.intercept = func(m message) bool { return m.from == leader.index && m.bulk && w.now < end }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, leader, follower := paired(t, 2, (*node).kill)
			spoil(w, leader, follower)
			if took := w.within(t, replica.PairLease+replica.ForwardLease+200*ms, "stop", w.nobodyForwards); took < replica.PairLease-200*ms {
				t.Errorf("it stopped after only %v", took)
			}
			w.within(t, time.Minute, "go on", w.committing())
			w.within(t, time.Second, "forward", func() bool { return leader.forwards() && follower.forwards() })
		})
	}
}

func TestLongEntriesCrossThinLinks(t *testing.T) {
	w := running(t, 3)
	w.thinLink(1, 1e6, 0)
	toOne := w.intercept
	w.thinLink(2, 1e6, 0)
	toTwo := w.intercept
	w.intercept = func(m message) bool { return toOne(m) || toTwo(m) }
	w.nodes[0].propose(replica.MaxEntry - 8)
	keepsForwarding(t, w, w.nodes[:1], 20*time.Second, "commit", func() bool { return len(w.history) == 1 })
}

// The way into the leader is slow, so it does not hear for a while that it has been succeeded.
func TestALeaderThatPassedOnIsNotConfirmed(t *testing.T) {
	w := running(t, 3, func(w *world) { w.preferred = []int{1} })
	old := w.nodes[0]
	w.intercept = func(m message) bool {
		if m.to == 0 {
			w.after(250*ms, func() { w.deliver(m) })
		}
		return m.to == 0
	}
	w.run(time.Second)
	asked := old.clock()
	old.do(old.replica.Confirm)
	w.within(t, 251*ms, "confirm in a round trip", func() bool { return old.status().ConfirmedAt >= asked })

	w.within(t, 10*time.Second, "pass the leadership on", func() bool { return w.nodes[1].status().Leading })
	if !old.status().Quorum {
		t.Fatalf("the old leader knows already\n%s", w)
	}
	asked = old.clock()
	old.do(old.replica.Confirm)
	if w.until(time.Second, func() bool { return old.status().ConfirmedAt >= asked }) {
		t.Errorf("it was confirmed after its successor's election\n%s", w)
	}
}

// slowDown makes every message that it picks take that much longer, by steps so small that no check of the quorum is missed.
func (w *world) slowDown(by time.Duration, picks func(message) bool) {
	began := w.now
	w.intercept = func(m message) bool {
		if picks(m) {
			w.after(min(by, (w.now-began)/2), func() { w.deliver(m) })
		}
		return picks(m)
	}
}

func TestALeaderThatIsFarFromItsFollowersPassesTheLeadershipOn(t *testing.T) {
	for _, count := range []int{3, 5} {
		for _, delay := range []time.Duration{260 * ms, 400 * ms, 600 * ms} {
			w := running(t, count, func(w *world) { w.preferred = []int{0} })
			w.slowDown(delay, func(m message) bool { return m.from == 0 || m.to == 0 })
			w.load(20*ms, 100, time.Hour)
			another := func() bool {
				return slices.ContainsFunc(w.nodes[1:], func(n *node) bool { return n.status().Quorum })
			}
			keepsForwarding(t, w, w.nodes[1:], 6*time.Second, "have a leader with a quorum", another)
			if w.until(time.Minute, func() bool { return !another() }) {
				t.Errorf("with a delay of %v, that leader did not last\n%s", delay, w)
			}
		}
	}
}

func TestALeaderThatIsFarAgainPassesTheLeadershipOnAsSoon(t *testing.T) {
	w := running(t, 3, func(w *world) { w.preferred = []int{0} })
	for range 4 {
		w.within(t, 10*time.Minute, "lead at the preferred replica", func() bool { return w.nodes[0].status().Quorum })
		w.run(time.Second)
		w.slowDown(270*ms, func(m message) bool { return m.from == 0 || m.to == 0 })
		w.within(t, 4*time.Second, "pass the leadership on", func() bool { return w.nodes[1].status().Quorum || w.nodes[2].status().Quorum })
		w.intercept = nil
	}
}

// Its links are slow but for 200 ms of every 2 s.
func TestALeaderThatIsFarMostOfTheTimePassesTheLeadershipOn(t *testing.T) {
	w := running(t, 3)
	w.intercept = func(m message) bool {
		slow := (m.from == 0 || m.to == 0) && w.now%(2*time.Second) >= 200*ms
		if slow {
			w.after(min(270*ms, 2*time.Second-w.now%(2*time.Second)), func() { w.deliver(m) })
		}
		return slow
	}
	w.within(t, 10*time.Second, "pass the leadership on", func() bool { return w.nodes[1].status().Quorum || w.nodes[2].status().Quorum })
}

// On a starved machine every replica answers late in spells, so each new leader is as often without a quorum as the last.
func TestAShardWhoseAnswersAreAllLateInSpellsSeldomChangesItsLeader(t *testing.T) {
	for _, timely := range []time.Duration{200 * ms, 600 * ms, 1000 * ms, 1400 * ms} {
		w := running(t, 3)
		w.intercept = func(m message) bool {
			slow := w.now%(2*time.Second) >= timely
			if slow {
				w.after(min(300*ms, 2*time.Second-w.now%(2*time.Second)), func() { w.deliver(m) })
			}
			return slow
		}
		w.load(20*ms, 100, time.Hour)
		first, end := w.nodes[0].status().Term, w.now+2*time.Minute
		keepsForwarding(t, w, w.nodes, 3*time.Minute, "last two minutes", func() bool { return w.now >= end })
		changes := w.nodes[0].status().Term - first
		if changes > 6 {
			t.Errorf("with timely answers for %v of every 2 s, the leader changed %d times in two minutes", timely, changes)
		}
	}
}

// No leader is nearer than another, so changing it helps nobody.
func TestAShardWhoseLinksAreAllSlowGoesOnForwarding(t *testing.T) {
	for _, delay := range []time.Duration{260 * ms, 300 * ms} {
		w := running(t, 3)
		w.slowDown(delay, func(message) bool { return true })
		w.load(20*ms, 100, time.Hour)
		end := w.now + time.Minute
		keepsForwarding(t, w, w.nodes, 2*time.Minute, "last a minute", func() bool { return w.now >= end })
	}
}
