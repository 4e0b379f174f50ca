package home

import (
	"slices"
	"testing"

	"baton/internal/history/event"
	"baton/internal/history/timeline"
	"baton/internal/model/level"
	"baton/internal/protocol/admin"
)

type expiries struct {
	event.Recorder
	events []event.Event
}

func (x *expiries) Record(e event.Event) {
	if e.Kind == event.Expired || e.Kind == event.Lapsed {
		x.events = append(x.events, e)
	}
}

func (*expiries) BeginEntry(int64, uint64) {}

// Bug 1201.
func TestBundlesThatOneEntryExpiresAreEachInTheHistory(t *testing.T) {
	f, recorded := newFixture(t), &expiries{}
	f.SetLevel(level.V5)
	f.reach(1)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: 7}, 0)
	f.buy("a", 50, 100)
	f.buy("b", 50, 101)
	f.history = recorded
	f.reach(200)
	var dates []int64
	for _, e := range timeline.Merge(recorded.events, recorded.events) {
		dates = append(dates, e.UnixMs)
	}
	f.require(slices.Equal(dates, []int64{100_000, 101_000}), "the history has expiries at %v", dates)
}

// Bug 2132. One replica has missed the late bills.
func TestAnExpirysLineHasWhatLateBillsHaveLeft(t *testing.T) {
	s, recorded := newShop(), &expiries{}
	s.attach(0, firstPlane)
	s.sellBundle(10_000, 20)
	during := s.present(0)
	s.history = recorded
	s.pass(30_000)
	s.Chore(&Chore{})
	missed := slices.Clone(recorded.events)
	for _, billed := range []uint64{3000, 8000, 12_000} {
		s.reportNow(during.received(billed))
		lines := timeline.Merge(slices.Concat(missed, recorded.events))
		if len(lines) != 1 || lines[0].UnixMs != missed[0].UnixMs || lines[0].Bytes != 10_000-min(billed, 10_000) {
			t.Fatalf("after a bill of %d, the history has %+v", billed, lines)
		}
	}
}
