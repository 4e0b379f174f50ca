package home

import (
	"testing"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

type slowings struct {
	event.Recorder
	count int
}

func (s *slowings) Record(e event.Event) {
	if e.Kind == event.Slowed {
		s.count++
	}
}

// Bug 888.
func TestASlowingByAChangeOfPlanIsInTheHistory(t *testing.T) {
	slowing := session.Tariff{SlowedBitsPerS: 64_000}
	for name, change := range map[string]func(*fixture){
		"its plan is changed": func(f *fixture) {
			f.sell(slowing)
			f.Chore(&Chore{})
		},
		"it is put on another": func(f *fixture) {
			f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetPlan, Plan: "slow"}, 0)
		},
	} {
		f, history := newFixture(t), &slowings{}
		f.SetHistory(history)
		f.sell(session.Tariff{})
		_, err := f.Plans.Define(&admin.DefinePlan{Plan: admin.Plan{Name: "slow", Tariff: slowing}, Sets: admin.SetsAll})
		f.Chore(&Chore{})
		f.require(err == nil && history.count == 0, "%v, and %d slowings", err, history.count)
		change(f)
		if history.count == 0 {
			t.Errorf("there is no line when %s", name)
		}
	}
}
