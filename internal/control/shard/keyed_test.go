package shard

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"baton/internal/protocol/admin"
)

// keyed is a change as the API sends it now.
func (w *world) keyed(key string, age time.Duration, request any) admin.Once {
	count := w.ask(w.nodes[0], firstHome, admin.CountOperations{}).(admin.OperationCount)
	return admin.Once{Key: key, Age: age, After: count.Count, Request: request}
}

func (w *world) restartAll() {
	for _, m := range w.nodes {
		m.disk.Crash(0)
		m.start(false)
	}
	w.run(3 * time.Second)
}

func TestChangesWithoutAKeyDoNotCrowdOutOneThatHasOne(t *testing.T) {
	rememberOnly(t, 16)
	w := newWorld(t, 1, oneOnGround)
	door := w.nodes[0]
	w.ask(door, firstHome, provision)
	first := w.ask(door, firstHome, w.keyed("k", admin.KeyLifetime, changeOf(imsi, admin.Unbar)))
	for range 20 {
		w.ask(door, firstHome, w.keyed("", 0, changeOf(imsi, admin.Bar)))
	}
	if err := (replicated{door.Shard}).Restore(door.Snapshot()); err != nil {
		t.Fatal(err)
	}
	w.run(time.Second)
	again := w.ask(door, firstHome, w.keyed("k", admin.KeyLifetime, changeOf(imsi, admin.Unbar)))
	if !w.subscriber(imsi).Profile.Barred || !reflect.DeepEqual(first, again) {
		t.Errorf("first %v, and then %v", first, again)
	}
}

func TestAShardDoubtsJustTheRequestsThatAreOlderThanItsMemory(t *testing.T) {
	defer func(usual int) { maxKeyedOperations = usual }(maxKeyedOperations)
	maxKeyedOperations = 4
	w := newWorld(t, 1, oneOnGround)
	door := w.nodes[0]
	w.ask(door, firstHome, provision)
	for i := range 6 {
		w.ask(door, firstHome, w.keyed(fmt.Sprint(i), time.Second, changeOf(imsi, admin.Bar)))
		w.run(10 * time.Second)
	}
	w.restartAll() // it has forgotten one of 50 s ago, and can prove 40
	for age, doubted := range map[time.Duration]bool{30 * time.Second: false, time.Minute: true} {
		_, survey := w.ask(door, firstHome, admin.Survey{Key: "new", Age: age}).(admin.InDoubt)
		if survey != doubted {
			t.Errorf("a survey %v old is doubted: %v", age, survey)
		}
	}
	if got := w.ask(door, firstHome, w.keyed("old", time.Minute, changeOf(imsi, admin.Unbar))); got != (admin.InDoubt{}) {
		t.Errorf("a request from before its memory got %v", got)
	}
	if w.ask(door, firstHome, w.keyed("new", 30*time.Second, changeOf(imsi, admin.Unbar))); w.subscriber(imsi).Profile.Barred {
		t.Error("a request that waited for the restart is never made")
	}
}

func TestWhatTheLastReleaseAnsweredIsNotDoneAgain(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	door, unbar := w.nodes[0], changeOf(imsi, admin.Unbar)
	w.ask(door, firstHome, provision)
	w.ask(door, firstHome, changeOf(imsi, admin.Bar))
	door.machine.answers.add(nameOf("former", admin.Changes.Append(nil, &unbar)), nil)
	got := w.ask(door, firstHome, admin.Once{Key: "present", FormerKey: "former", Request: admin.Part{Places: []int{1}, Change: unbar}})
	if got != (admin.InDoubt{}) || !w.subscriber(imsi).Profile.Barred {
		t.Errorf("it was answered %v", got)
	}
}

func TestAPlanThatTheLastReleaseSetIsNotSetAgain(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	door, plan := w.nodes[0], admin.Plan{Name: "gold"}
	door.machine.answers.add(nameOf("k", admin.Changes.Append(nil, &admin.PutPlan{Plan: plan})), nil)
	if got := w.ask(door, firstHome, admin.Once{Key: "k", FormerKey: "k", Request: admin.DefinePlan{Plan: plan}}); got != (admin.InDoubt{}) {
		t.Errorf("it was answered %v", got)
	}
}
