package check

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func TestOnlyAWholeRestartCostsACutOffCoreItsLease(t *testing.T) {
	// The record is submitted well within the lease and after every recovery, and is never acknowledged.
	unanswered := func(violations float64, faults func(*tale)) func(*tale) figuresWanted {
		return func(s *tale) figuresWanted {
			s.isolate(1000, 50_000, plane1)
			faults(s)
			s.phone().submit(13_000)
			return figuresWanted{"promises.cut_off.violations": violations}
		}
	}
	tales(t, map[string]func(*tale) figuresWanted{
		"one node restarts": unanswered(1, func(s *tale) { s.kill(2000, 3000, plane1, 0) }),
		"one node is dead":  unanswered(1, func(s *tale) { s.kill(2000, 50_000, plane1, 0) }),
		"two restart":       unanswered(1, func(s *tale) { s.kill(2000, 3000, plane1, 0, 1) }),
		"all are paused": unanswered(1, func(s *tale) {
			s.kill(2000, 3000, plane1, 0, 1, 2)
			s.run.Faults[1].Kind = history.Pause
		}),
		"all restart": unanswered(0, func(s *tale) { s.kill(2000, 3000, plane1, 0, 1, 2) }),
	})
}

func TestACapOnARadioExcusesNoLateBar(t *testing.T) {
	s := newTale(t)
	f := s.cut(1000, 50_000, []session.CoreID{plane1})
	f.Kind, f.Phones, f.RateBitsPerS = history.Degrade, true, 1e9
	a := s.phone()
	a.operate(history.Revoke, 5000)
	a.told(12_000).Barred = true
	s.check(figuresWanted{"promises.revocation.violations": 1})
}

func TestTheTimelineTellsResumptionsApart(t *testing.T) {
	s := newTale(t)
	s.phone().hop(12_000)
	a := s.phone()
	a.window(0, 10_000, 20_000, plane2)
	a.do(history.Left, 12_000)
	a.arrive(12_400, plane2).Resumed = true
	if step := s.report().Timeline.Steps[120]; step.Handovers != 2 || step.Resumed != 1 {
		t.Errorf("the step is %+v", step)
	}
}
