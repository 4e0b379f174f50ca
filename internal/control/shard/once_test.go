package shard

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

var firstHome = federationtest.Ground.Shard()

func numbered(n int) session.IMSI { return session.IMSI([]byte(fmt.Sprintf("00101%010d", n))) }

func changeOf(imsi session.IMSI, action admin.Action) admin.ChangeSubscribers {
	return admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: imsi, Action: action}}}
}

// bulkChange has that many results, and changes nobody.
func bulkChange(size int) admin.ChangeSubscribers {
	return admin.ChangeSubscribers{Changes: make([]admin.Change, size)}
}

func rememberOnly(t *testing.T, operations int) {
	usual := maxOperations
	maxOperations = operations
	t.Cleanup(func() { maxOperations = usual })
}

func (w *world) subscriber(imsi session.IMSI) admin.SubscriberInfo {
	return w.leader(firstHome).machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0]
}

// One desk unbars and does not hear the answer. Another bars. Other changes follow, and then the first desk's repeat.
func TestALateRepeatDoesNotUndoALaterChange(t *testing.T) {
	for name, c := range map[string]struct {
		remembered, others, size int
		want                     any
	}{
		"under bulk changes":       {1 << 16, 30, admin.MaxBatch, []admin.Result{{Outcome: admin.Updated, Version: 3}}},
		"after the memory is used": {16, 16, 1, admin.InDoubt{}},
	} {
		t.Run(name, func(t *testing.T) {
			rememberOnly(t, c.remembered)
			w := newWorld(t, 1, oneOnGround)
			door := w.nodes[0]
			now := func(request any) admin.Once {
				return admin.Once{After: w.ask(door, firstHome, admin.CountOperations{}).(admin.OperationCount).Count, Request: request}
			}
			w.ask(door, firstHome, provision)
			w.ask(door, firstHome, changeOf(imsi, admin.Bar))
			unbar := encoded(t, now(changeOf(imsi, admin.Unbar)))
			door.Call(firstHome, 7, unbar)
			w.run(time.Second)
			w.ask(door, firstHome, now(changeOf(imsi, admin.Bar)))
			for range c.others {
				w.ask(door, firstHome, now(bulkChange(c.size)))
			}
			err := replicated{door.Shard}.Restore(door.Snapshot())
			if err != nil {
				t.Fatal(err)
			}
			w.run(time.Second)
			var got any
			w.calls[7] = func(answer any) { got = answer }
			door.Call(firstHome, 7, unbar)
			w.run(time.Second)
			if !w.subscriber(imsi).Profile.Barred || !reflect.DeepEqual(got, c.want) {
				t.Errorf("the repeat was answered %#v, and left %+v", got, w.subscriber(imsi).Profile)
			}
		})
	}
}

func TestARepeatThatIsAlreadyInTheLogChangesNothing(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	door := w.nodes[0]
	w.ask(door, firstHome, provision)
	unbar := admin.Once{Key: "k", Request: changeOf(imsi, admin.Unbar)}
	for _, request := range []any{unbar, changeOf(imsi, admin.Bar), unbar} {
		w.send(door, firstHome, request, func(any) {})
	}
	w.run(time.Second)
	if !w.subscriber(imsi).Profile.Barred {
		t.Error("the bar was undone")
	}
	w.ask(door, firstHome, admin.Once{Key: "k", Request: changeOf(imsi, admin.Delete)})
	if door.Status().Subscribers != 0 {
		t.Error("another request under the same key was taken for a repeat")
	}
}

func TestAPastCountIsNeverTooHigh(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	door := w.nodes[0]
	for range 2 {
		w.ask(door, firstHome, provision)
		w.run(10 * time.Second)
	}
	for ago, want := range map[time.Duration]uint64{5 * time.Second: 2, 15 * time.Second: 1, time.Hour: 0} {
		if got := door.pastCounts.at(w.now.Add(-ago)); got != want {
			t.Errorf("%v ago: %v", ago, got)
		}
	}
}

func TestLargeAnswersAreBoundedAndTheirNamesKept(t *testing.T) {
	var a answers
	for name := range uint64(100) {
		a.add(name, make([]byte, maxLargeAnswerBytes/10))
	}
	if a.largeBytes > maxLargeAnswerBytes || len(a.byName[0]) != 0 || len(a.byName[99]) == 0 || a.isNew(0, 100) {
		t.Errorf("it keeps %d bytes, %d of them for the first", a.largeBytes, len(a.byName[0]))
	}
}

// profileModel is a subscriber's bar and profile version. An action of zero reads them. An output of nil is unknown.
var profileModel = porcupine.Model{
	Init: func() any { return profileState{version: 1} },
	Step: func(state, input, output any) (bool, any) {
		s, action := state.(profileState), input.(admin.Action)
		if action == 0 {
			return output == s, s
		}
		outcome := admin.Unchanged
		if s.barred != (action == admin.Bar) {
			s, outcome = profileState{!s.barred, s.version + 1}, admin.Updated
		}
		return output == nil || output == admin.Result{Outcome: outcome, Version: s.version}, s
	},
}

type profileState struct {
	barred  bool
	version session.Version
}

// desk makes one request at a time through one node, as the API does: it learns the shard's count, and then repeats the change.
type desk struct {
	w        *world
	door     *member
	repeat   func() // nil while it waits for nothing
	repeatAt time.Duration
}

func (d *desk) begin(request any, then func(answer any)) {
	d.repeat = d.w.send(d.door, firstHome, request, func(answer any) {
		d.repeat = nil
		then(answer)
	})
	d.repeatAt = time.Duration(d.w.now) + 400*time.Millisecond
}

func (d *desk) change(request any, then func(answer any)) {
	d.begin(admin.CountOperations{}, func(count any) {
		d.begin(admin.Once{After: count.(admin.OperationCount).Count, Request: request}, then)
	})
}

func (d *desk) remind() {
	if d.repeat != nil && time.Duration(d.w.now) >= d.repeatAt {
		d.repeatAt += 400 * time.Millisecond
		d.repeat()
	}
}

// history is what the desks asked and were told, in the order in which that happened.
type history struct {
	events   []porcupine.Event
	open     map[int]bool
	answered int
	inDoubt  int
}

func (h *history) work(d *desk) {
	id, action := len(h.events), []admin.Action{0, admin.Bar, admin.Unbar}[d.w.random.IntN(3)]
	finish := func(output any) {
		h.events, h.answered = append(h.events, porcupine.Event{Kind: porcupine.ReturnEvent, Value: output, Id: id}), h.answered+1
		delete(h.open, id)
	}
	h.events, h.open[id] = append(h.events, porcupine.Event{Kind: porcupine.CallEvent, Value: action, Id: id}), true
	if action == 0 {
		d.begin(admin.GetSubscribers{IMSIs: []session.IMSI{imsi}}, func(answer any) {
			profile := answer.([]admin.SubscriberInfo)[0].Profile
			finish(profileState{profile.Barred, profile.Version})
		})
		return
	}
	d.change(changeOf(imsi, action), func(answer any) {
		results, known := answer.([]admin.Result)
		if known {
			finish(results[0])
		} else {
			h.inDoubt++
		}
	})
}

// disturb begins a fault in place of the last.
func (w *world) disturb() {
	victim := w.nodes[w.random.IntN(len(w.nodes))]
	switch w.random.IntN(4) {
	case 0: // it is heard, and hears nothing
		w.lost = func(_, to session.NodeID) bool { return to == victim.id }
	case 1:
		for _, m := range w.nodes {
			if m.id.Shard() == firstHome && m.status.Quorum {
				victim = m
			}
		}
		w.lost = func(from, to session.NodeID) bool { return from == victim.id || to == victim.id }
	case 2:
		w.lost = func(_, _ session.NodeID) bool { return w.random.IntN(10) == 0 }
	case 3:
		w.heal()
		victim.disk.Crash(0)
		victim.start(false)
	}
}

func TestChangesAreLinearizableUnderBulkLoadCutsAndElections(t *testing.T) {
	rememberOnly(t, 64)
	inDoubt, elections := 0, 0
	for seed := range uint64(4) {
		w := newWorld(t, seed, threeOnGround, oneOnGround, oneOnGround)
		w.ask(w.nodes[0], firstHome, provision)
		h := &history{open: map[int]bool{}}
		var desks []*desk
		for _, door := range append(w.nodes, w.nodes[3:]...) {
			desks = append(desks, &desk{w: w, door: door})
		}
		const faults, stepsEach = 12, int(3500 * time.Millisecond / step)
		for i := range (faults + 2) * stepsEach {
			switch {
			case i >= faults*stepsEach:
				w.heal()
			case i%stepsEach == 0:
				w.disturb()
			}
			for j, d := range desks {
				switch {
				case d.repeat != nil:
					d.remind()
				case i >= faults*stepsEach:
				case j >= len(w.nodes):
					d.change(bulkChange(200), func(any) {})
				case w.random.IntN(10) == 0:
					h.work(d)
				}
			}
			w.run(step)
		}
		if len(h.open) != h.inDoubt || h.answered < 500 {
			t.Fatalf("seed %d: %d requests were answered, and %d were not", seed, h.answered, len(h.open)-h.inDoubt)
		}
		if porcupine.CheckEventsTimeout(profileModel, h.closed(), time.Minute) != porcupine.Ok {
			t.Errorf("seed %d: no order of the %d requests explains their answers", seed, h.answered)
		}
		inDoubt, elections = inDoubt+h.inDoubt, elections+int(w.leader(firstHome).status.Term)-1
	}
	if inDoubt == 0 || elections == 0 {
		t.Errorf("%d repeats outlived the memory, in %d elections", inDoubt, elections)
	}
}

// closed ends each change that is in doubt after everything else, so that it may have been made at any time, or not at all.
func (h *history) closed() []porcupine.Event {
	events := h.events
	for id := range len(h.events) {
		if h.open[id] {
			events = append(events, porcupine.Event{Kind: porcupine.ReturnEvent, Id: id})
		}
	}
	return events
}
