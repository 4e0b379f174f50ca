package billing

import (
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

func TestAnArchivedTabLeavesForGood(t *testing.T) {
	var (
		giver, reopened, taker Tabs
		ledger                 Ledger
	)
	giver.SetLevel(level.At(level.V4))
	for id := session.ID(1); id <= recentTabs+pageTabs; id++ {
		tab := &Tab{Session: id, Row: uint32(id % recentTabs)}
		giver.Open(tab)
		tab.OpenAccount(Terms{Version: 1, Balance: 1}, 0, 0, 0)
		tab.latest().billed = uint64(id)
		giver.End(id, 0)
	}
	giver.Tidy(Retention{Held: func(session.ID) bool { return false }}, &ledger)
	if giver.Get(5) != nil || giver.Get(recentTabs+5) == nil {
		t.Fatal("the row should have one tab in the archive, and one in memory")
	}

	sent, got := giver.Withdraw(5, 0, Recorder{Ledger: &ledger}), Statement{}
	if err := wire.Decode(wire.Append(nil, &sent), &got); err != nil {
		t.Fatal(err)
	}
	taker.Deposit(9, 0, &got, 0, &Ledger{})
	if taker.Ended() != 2 || taker.Get(5).Billed(1) != 5 || taker.Get(5).Row != 9 {
		t.Errorf("the taker has %d tabs, %+v among them", taker.Ended(), taker.Get(5))
	}

	reopened.Withdrawn = func(row uint32) bool { return row == 5 }
	err := wire.Decode(wire.Append(nil, &giver), &reopened)
	if _, unread := reopened.SetPages(giver.Pages()); err != nil || unread != nil {
		t.Fatal(err, unread)
	}
	if giver.Has(5) || reopened.Has(5) || reopened.Has(recentTabs+5) || !reopened.Has(6) {
		t.Error("the giver has a tab that has left, or has lost another")
	}
	for late := (Retention{Horizon: 2 * KeepMinutes}); reopened.Untidy(late); {
		reopened.Tidy(late, &ledger)
	}
	if reopened.Len() != 0 {
		t.Errorf("%d tabs are never forgotten", reopened.Len())
	}
}
