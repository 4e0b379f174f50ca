package shard

import (
	"testing"
	"time"

	"baton/internal/control/calendar"
	"baton/internal/history/event"
	"baton/internal/usage/billing"
)

// Bug 1072.
func TestAHistoryHasAGapWhileTheLedgerIsFull(t *testing.T) {
	a, history := newAbsence(t), &touched{}
	a.home.cfg.History = history
	a.home.stepClock(0)
	a.home.calendar = calendar.New(a.now, a.trueUnixMs(), 1)
	isGap := func(unixMs int64) bool {
		for _, e := range history.events {
			if e.Kind == event.Shed && e.IMSI.Key() == 0 && e.UnixMs <= unixMs && unixMs < e.EndUnixMs() {
				return true
			}
		}
		return false
	}
	for _, full := range []bool{false, true, false} {
		a.setPending(0)
		if full {
			a.setPending(billing.MaxBytes)
		} else {
			a.run(fullLedgerGap + time.Second)
		}
		for range 25 {
			a.run(time.Second)
			if isGap(a.trueUnixMs()) != full {
				t.Fatalf("the ledger is full: %v; its history has %+v at %d", full, history.events, a.trueUnixMs())
			}
		}
	}
}

type touched struct{ recorded }

func (*touched) InTouch(int64) {}

func (*touched) BeginEntry(int64, uint64) {}
