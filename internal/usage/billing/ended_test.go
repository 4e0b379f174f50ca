package billing

import (
	"errors"
	"testing"

	"baton/internal/base/chunk"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

func retention(minute, horizon uint64) Retention {
	return Retention{Minute: minute, Horizon: horizon, Held: func(session.ID) bool { return false }}
}

// tidy does all that is due at a horizon.
func (b *books) tidy(horizon uint64) { b.tidyBy(retention(horizon, horizon)) }

func (b *books) tidyBy(r Retention) {
	for b.Untidy(r) {
		b.Tidy(r, &b.ledger)
	}
}

func received(id session.ID, bytes uint64) session.Count {
	return session.Count{Account: session.Account{Session: id, Credit: 1}, Kind: session.Received, Bytes: bytes}
}

// crowded returns the books of more ended sessions than stay in memory, each billed 100 bytes. Session n ended in minute n/1000.
func crowded() *books {
	const sessions = recentTabs + 8*pageTabs
	b := newBooks(sessions)
	for id := session.ID(1); id <= sessions; id++ {
		b.merge(received(id, 100), owner)
		b.End(id, uint64(id)/1000)
	}
	b.RecordEnded(b.recorder())
	return b
}

// Bug 390.
func TestAnEndedTabIsKeptUntilTheHorizonIsAWeekPastItHoweverCrowded(t *testing.T) {
	b := newBooks(3)
	b.End(2, 10)
	b.End(1, 20)
	b.tidyBy(retention(100*KeepMinutes, 10+KeepMinutes))
	kept := b.Len()
	b.tidy(11 + KeepMinutes)
	if kept != 3 || b.Get(2) != nil || b.Len() != 2 {
		t.Errorf("%d tabs are kept, and then %d", kept, b.Len())
	}
}

func TestAtLevel3EndedTabsAreKeptForAWeekOrForADayIfThereAreTooMany(t *testing.T) {
	b := newBooks(3)
	b.SetLevel(level.At(level.V3))
	b.End(2, 10)
	b.End(1, 20)
	due := func(minute uint64, room int) bool {
		return b.Untidy(Retention{Minute: minute, Horizon: minute, Room: room})
	}
	if due(10+KeepMinutes, 2) || !due(11+KeepMinutes, 2) || due(10+v3KeepMinutes, 1) || !due(11+v3KeepMinutes, 1) {
		t.Error("the wrong tabs are overdue")
	}
}

// Bug 417.
func TestArchivedTabsLeaveMemoryAndBillEachByteOnce(t *testing.T) {
	b, shelved := crowded(), 0
	b.ledger.Shelve = func(*chunk.Chunk) { shelved++ }
	all, charged := b.Len(), b.charged[1]
	b.tidy(100)
	if len(b.list) != recentTabs || shelved != 8 || b.Len() != all || b.Peek(7).Billed(1) != 100 || b.Get(7) != nil {
		t.Fatalf("%d of %d tabs are in memory, and %d pages on the shelf", len(b.list), b.Len(), shelved)
	}
	for round := range uint64(3) { // the same sessions come back, so older pages have stale copies
		for id := session.ID(1); id <= 2*pageTabs; id++ {
			b.Merge(b.Fetch(id, 100), received(id, 100+10*round), former, b.charge)
		}
		b.RecordEnded(b.recorder())
		b.restart(t)
		for range recentTabs { // others end, as it were
			b.ended = append(b.ended[1:], ending{b.ended[0].session, 100})
		}
		b.tidy(100)
		b.restart(t)
		if b.Get(1) != nil || b.Len() != all || len(b.endedOf) != all || len(b.endedOf[1]) != 1 || b.charged[1] != charged+2*pageTabs*10*round {
			t.Fatalf("round %d: %d tabs of %d, and %d bytes more are charged", round, b.Len(), all, b.charged[1]-charged)
		}
	}
	b.tidy(100 + KeepMinutes)
	b.restart(t)
	if b.Peek(1).Billed(1) != 120 || b.Peek(3*pageTabs) != nil {
		t.Error("the wrong tabs are forgotten")
	}
	b.tidy(101 + KeepMinutes)
	if b.Len() != 0 || len(b.endedOf)+len(b.archive.index)+len(b.Pages()) != 0 || b.Unreadable() != nil {
		t.Errorf("%d tabs are left: %v", b.Len(), b.Unreadable())
	}
}

func TestATabStaysInMemoryWhileItIsHeldOrHasBytesToRecord(t *testing.T) {
	b, r := crowded(), retention(100, 0)
	r.Holds, r.Held = 1, func(id session.ID) bool { return id == 1 }
	b.merge(received(2, 200), owner)
	b.tidyBy(r)
	if b.Get(1) == nil || b.Get(2) == nil || b.Get(3) != nil {
		t.Error("the wrong tabs are archived")
	}
}

func TestAPageThatCannotBeReadIsNotTakenForAForgottenSession(t *testing.T) {
	b, failure := crowded(), errors.New("the disk has failed")
	b.tidy(100)
	b.Pages()[0].Move(func() ([]byte, error) { return nil, failure })
	if b.Fetch(1, 100) != nil || !errors.Is(b.Unreadable(), failure) {
		t.Errorf("it says %v", b.Unreadable())
	}
}

func TestAFullTableRefusesOnlyTheSubscriberWhoFilledIt(t *testing.T) {
	b := newBooks(maxEndedEach + 1)
	b.End(maxEndedEach+1, 0)
	for id := session.ID(1); id <= maxEndedEach; id++ {
		b.Get(id).Row = 0
		b.End(id, uint64(id))
	}
	b.restart(t)
	crowds := func(row uint32, room int) bool { return b.Crowds(row, room, &b.ledger) }
	if !crowds(0, maxEndedEach) || crowds(0, maxEndedEach+1) || crowds(maxEndedEach+1, maxEndedEach) {
		t.Error("the wrong subscribers are refused")
	}
	b.tidy(2 + KeepMinutes)
	if crowds(0, 1) {
		t.Error("it stays refused")
	}
}

// Bug 390. The phone's first record is at a core that is away, and it is switched on again and again.
func TestAPhoneIsRefusedASessionBeforeItsGapsWouldBeClosed(t *testing.T) {
	b := newBooks(0)
	submit := func(epoch, number session.RecordID) bool {
		return b.ledger.Add(0, 1, &session.Usage{Kind: session.UsageEvent, ID: epoch<<32 | number})
	}
	for id := session.ID(1); id < 2*maxSpans && !b.Crowds(0, 1<<30, &b.ledger); id++ {
		b.Open(&Tab{Session: id})
		b.End(id, 0)
		submit(session.RecordID(id), 1)
	}
	if !submit(1, 2) || submit(1, 2) {
		t.Error("the late record is not billed once")
	}
}
