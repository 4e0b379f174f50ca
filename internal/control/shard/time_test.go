package shard

import (
	"slices"
	"testing"
	"time"

	"baton/internal/control/calendar"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const trueUnixMsAtZero = 1_800_000_000_000

func (w *world) trueUnixMs() int64 { return trueUnixMsAtZero + w.now.Sub(0).Milliseconds() }

// stepClock puts a node's wall clock that far ahead of the truth.
func (m *member) stepClock(ahead time.Duration) {
	m.cfg.UnixMs = func() int64 { return m.w.trueUnixMs() + ahead.Milliseconds() }
}

// startClock is stepClock for a clock that was so when the node started.
func (m *member) startClock(ahead time.Duration) {
	m.stepClock(ahead)
	m.calendar = calendar.New(m.w.now, m.cfg.UnixMs(), len(m.w.nodes))
}

// newDatedWorld is one home shard whose clocks are right.
func newDatedWorld(t *testing.T) *world {
	w := newWorld(t, 1, threeOnGround)
	for _, m := range w.nodes {
		m.startClock(0)
	}
	w.run(2 * tellTimeEvery)
	return w
}

func (w *world) depose(leader *member) {
	w.lost = func(from, to session.NodeID) bool { return from == leader.id || to == leader.id }
	w.run(3 * time.Second)
}

func TestALateUnbarUndoesNoBarWhateverTheWallClocksDo(t *testing.T) {
	for name, trouble := range map[string]func(w *world){
		"every clock is set back for good": func(w *world) {
			for _, m := range w.nodes {
				m.startClock(-time.Hour)
			}
		},
		"a replica whose clock is slow takes over": func(w *world) {
			leader := w.leader(firstHome)
			for _, m := range w.nodes {
				if m != leader {
					m.startClock(-time.Minute)
				}
			}
			w.depose(leader)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newDatedWorld(t)
			w.ask(w.nodes[0], firstHome, provision)
			deadline := w.ask(w.nodes[0], firstHome, admin.CountOperations{}).(admin.OperationCount).Clock
			deadline.At = deadline.At.Add(5 * time.Second)
			trouble(w)
			w.run(6 * time.Second)

			door := w.leader(firstHome)
			w.ask(door, firstHome, changeOf(imsi, admin.Bar))
			got := w.ask(door, firstHome, admin.Once{Deadline: deadline, Request: changeOf(imsi, admin.Unbar)})
			if _, refused := got.(admin.InDoubt); !refused || !door.machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].Profile.Barred {
				t.Errorf("the unbar was answered %v", got)
			}
		})
	}
}

func TestANewLeaderSaysWhetherItsPredecessorMadeAChange(t *testing.T) {
	w := newDatedWorld(t)
	first := w.leader(firstHome)
	w.ask(first, firstHome, provision)
	deadline := w.ask(first, firstHome, admin.CountOperations{}).(admin.OperationCount).Clock
	deadline.At = deadline.At.Add(time.Minute)
	made := admin.Once{Key: "made", Deadline: deadline, Request: changeOf(imsi, admin.Bar)}
	answer := w.ask(first, firstHome, made).([]admin.Result)
	w.depose(first)

	door := w.leader(firstHome)
	if again, _ := w.ask(door, firstHome, made).([]admin.Result); !slices.Equal(again, answer) {
		t.Errorf("a change that was answered %v is now answered %v", answer, again)
	}
	if got := w.ask(door, firstHome, admin.Once{Deadline: deadline, Request: changeOf(imsi, admin.Unbar)}); got != (admin.InDoubt{NewLeader: true}) {
		t.Errorf("a change that was never made is answered %v", got)
	}
}

func TestWrongClocksEraseNoCoveragePlan(t *testing.T) {
	for name, trouble := range map[string]func(w *world){
		"the leader's has always been ahead": func(w *world) { w.leader(firstHome).startClock(2 * time.Hour) },
		"all step ahead for a while": func(w *world) {
			for _, m := range w.nodes {
				m.stepClock(2 * time.Hour)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newDatedWorld(t)
			announce := func(cell session.Cell) {
				opens := w.trueUnixMs() + time.Hour.Milliseconds()
				w.ask(w.nodes[0], firstHome, admin.Announce{Moves: []session.Move{{Cells: []session.Cell{cell}, To: 2, OpensUnixMs: opens, ClosesUnixMs: opens + 1000}}})
			}
			announce(1)
			trouble(w)
			w.run(3 * time.Second)
			announce(2)
			if page := w.ask(w.nodes[0], firstHome, admin.ListMoves{FromNow: true}).(admin.MovePage); len(page.Moves) != 2 {
				t.Errorf("the plan is %v", page.Moves)
			}
			if !w.leader(firstHome).warns(admin.ClockOff) {
				t.Error("nobody is told of the clock")
			}
		})
	}
}

func TestTheLoggedTimeStandsWhenEveryClockIsSetBack(t *testing.T) {
	w := newDatedWorld(t)
	w.ask(w.nodes[0], firstHome, provision)
	leader := w.leader(firstHome)
	before := leader.machine.logged.unixMs
	if late := w.trueUnixMs() - before; late < 0 || late > 100 {
		t.Fatalf("the logged time is %d ms behind", late)
	}
	if err := (replicated{leader.Shard}).Restore(leader.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, m := range w.nodes {
		m.startClock(-time.Hour)
	}
	w.run(2 * tellTimeEvery)
	w.ask(w.nodes[0], firstHome, changeOf(imsi, admin.Bar))
	if m := leader.machine; m.logged.unixMs < before || m.agreedUnixMs >= before || !leader.warns("time_stands") {
		t.Errorf("after %d, the logged time is %d and the agreed time %d; it warns of %v", before, m.logged.unixMs, m.agreedUnixMs, leader.Status().Warnings)
	}
}

func TestALeaderLogsNothingByItsOwnClockAlone(t *testing.T) {
	w := newDatedWorld(t)
	leader := w.leader(firstHome)
	leader.startClock(time.Hour) // it has heard no sibling's
	leader.lead = nil
	w.ask(leader, firstHome, provision)
	if ahead := leader.machine.logged.unixMs - w.trueUnixMs(); ahead > 0 {
		t.Errorf("the logged time is %d ms ahead", ahead)
	}
}

func TestOneStartWithEveryClockFarAheadSpoilsOnlyAnHoursDates(t *testing.T) {
	var logged loggedTime
	wrong := trueUnixMsAtZero + (365 * 24 * time.Hour).Milliseconds()
	logged.follow(wrong)
	for since := time.Duration(0); since < 2*longestStand; since += time.Minute {
		agreed := trueUnixMsAtZero + since.Milliseconds()
		want := agreed
		if since < longestStand {
			want = wrong
		}
		logged.follow(agreed)
		if logged.unixMs != want {
			t.Fatalf("%v after the clocks were set right, the logged time is %d, want %d", since, logged.unixMs, want)
		}
	}
}

// Bug 4011.
func TestOneWrongClockBesideADeadNodeDoesNotSetTheTime(t *testing.T) {
	for _, c := range []struct {
		ahead       time.Duration
		bothRestart bool
	}{{-24 * time.Hour, false}, {-5 * time.Second, false}, {24 * time.Hour, false}, {-24 * time.Hour, true}, {24 * time.Hour, true}} {
		w := newDatedWorld(t)
		leader := w.leader(firstHome)
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(m *member) bool { return m == leader })
		w.ask(leader, firstHome, provision)
		w.lost = func(from, to session.NodeID) bool { return from == others[0].id || to == others[0].id }
		w.run(10 * time.Second)
		if leader.startClock(c.ahead); c.bothRestart {
			others[1].startClock(0)
		}
		w.run(2 * tellTimeEvery)
		if off := time.Duration(leader.agreedUnixMs()-w.trueUnixMs()) * time.Millisecond; off.Abs() > time.Second {
			t.Errorf("%+v: the agreed time is %v out", c, off)
		}
	}
}
