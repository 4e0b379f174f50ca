package assignment

import (
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func assignmentsOf(t *testing.T, g *Register, address session.Address) []Assignment {
	t.Helper()
	page, err := g.View().Find(address)
	var records []Record
	if err != nil || Each(page.Records, func(r *Record) { records = append(records, *r) }) != nil {
		t.Fatal(err)
	}
	return Assignments(records)
}

func holders(t *testing.T, g *Register, address session.Address, unixMs int64) (ids []session.ID) {
	t.Helper()
	for _, a := range assignmentsOf(t, g, address) {
		if a.Overlaps(unixMs, unixMs, unixMs) {
			ids = append(ids, a.Latest().Session)
		}
	}
	return ids
}

// Session 1 keeps address 1 throughout. In each minute another has address 65, of the same lane, for 30 s.
func TestARegisterKeepsAWeekAndEveryLiveSessionThroughASnapshot(t *testing.T) {
	const minutes, minuteMs = 3 * KeepMinutes, 60_000
	g := &Register{}
	g.Add(&Record{Kind: Assigned, Address: 1, Session: 1, UnixMs: 5}, 0)
	for minute := uint64(2); minute < minutes; minute++ {
		g.Add(&Record{Kind: Assigned, Address: 65, Session: session.ID(minute), UnixMs: int64(minute) * minuteMs}, minute)
		g.Add(&Record{Kind: Released, Address: 65, Session: session.ID(minute), UnixMs: int64(minute)*minuteMs + 30_000}, minute)
		g.Expire(minute, func(id session.ID) bool { return id == 1 })
	}
	restored := &Register{}
	if err := wire.Decode(wire.Append(nil, g), restored); err != nil {
		t.Fatal(err)
	}
	if rest, err := restored.SetPages(g.Pages()); err != nil || len(rest) > 0 {
		t.Fatal(rest, err)
	}
	const oldest = minutes - KeepMinutes
	for _, c := range []struct {
		address session.Address
		unixMs  int64
		want    session.ID
	}{{1, 4, 0}, {1, 5, 1}, {1, minutes * minuteMs, 1}, {65, oldest*minuteMs + 1, oldest}, {65, oldest*minuteMs + 30_001 + datedEarlyMs, 0}, {65, KeepMinutes*minuteMs + 1, 0}} {
		if got := append(holders(t, restored, c.address, c.unixMs), 0); got[0] != c.want || len(got) > 2 {
			t.Errorf("%v at %d: got %v, want %v", c.address, c.unixMs, got, c.want)
		}
	}
	records, pages := 0, 0
	for next := new(admin.ReadAssignments); next != nil; pages++ {
		page, err := restored.View().Read(*next)
		if err != nil || Each(page.Records, func(*Record) { records++ }) != nil {
			t.Fatal(err)
		}
		next = page.Next
	}
	if pages < 2 || records < 2*KeepMinutes || records > 2*KeepMinutes+1500 {
		t.Errorf("a backup would have %d records in %d pages", records, pages)
	}
}

func TestASessionFromBeforeTheRegisterDidNotHaveAnothersAddress(t *testing.T) {
	g := &Register{}
	g.Add(&Record{Kind: Released, Address: 1, Session: 1, UnixMs: 100}, 0)
	g.Add(&Record{Kind: Held, Address: 1, Session: 2, UnixMs: 300}, 0)
	if early, late := holders(t, g, 1, 50), holders(t, g, 1, 400); len(early) != 1 || early[0] != 1 || len(late) != 1 || late[0] != 2 {
		t.Errorf("got %v and then %v", early, late)
	}
}

// Bug 590.
func TestASessionHadItsAddressWhileTheEntryThatEndsItWasFilling(t *testing.T) {
	g := &Register{}
	g.Add(&Record{Kind: Assigned, Address: 1, Session: 1, UnixMs: 10}, 0)
	g.Add(&Record{Kind: Released, Address: 1, Session: 1, UnixMs: 100}, 0)
	g.Add(&Record{Kind: Assigned, Address: 1, Session: 2, UnixMs: 400}, 0)
	if early, late := holders(t, g, 1, 340), holders(t, g, 1, 400); len(early) != 1 || early[0] != 1 || len(late) != 1 || late[0] != 2 {
		t.Errorf("got %v and then %v", early, late)
	}
}

// Bug 610. Session 1 has the address on the first day, and session 2 from the second to the seventh.
func TestASessionWhoseStartHasExpiredDidNotHaveAnothersAddress(t *testing.T) {
	const day, dayMs = 24 * 60, 24 * 60 * 60_000
	g := &Register{}
	g.Add(&Record{Kind: Assigned, Address: 1, Session: 1, UnixMs: 10}, 0)
	g.Add(&Record{Kind: Released, Address: 1, Session: 1, UnixMs: 100}, 0)
	g.Add(&Record{Kind: Assigned, Address: 1, Session: 2, UnixMs: dayMs}, day)
	g.Add(&Record{Kind: Released, Address: 1, Session: 2, UnixMs: 6 * dayMs}, 6*day)
	for range 3 * Lanes {
		g.Expire(10*day, func(session.ID) bool { return false })
	}
	left := assignmentsOf(t, g, 1)
	if len(left) != 1 || left[0].Overlaps(50, 50, 10*dayMs) || !left[0].Overlaps(2*dayMs, 2*dayMs, 10*dayMs) {
		t.Errorf("%+v is taken for the holder on the first day, or not on the third", left)
	}
}

// Bug 777. Each home that a session comes to notes that it holds the address, and the homes answer in any order.
func TestASessionThatHasChangedHomesIsFoundForAllItsTimeAndNoMore(t *testing.T) {
	records := []Record{
		{Kind: Held, Session: 1, UnixMs: 5000}, {Kind: Held, Session: 1, UnixMs: 1000}, {Kind: Held, Session: 1, UnixMs: 3000},
		{Kind: Assigned, Session: 2, UnixMs: 9000}, // the home that released the first is silent, or has forgotten that already
	}
	for unixMs, want := range map[int64]session.ID{999: 0, 1000: 1, 8999: 1, 9000: 2} {
		for _, a := range Assignments(records) {
			if got := a.Overlaps(unixMs, unixMs, 9999); got != (a.Began.Session == want) {
				t.Errorf("at %d ms, that session %d had the address is %v", unixMs, a.Began.Session, got)
			}
		}
	}
}
