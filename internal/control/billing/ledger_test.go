package billing

import (
	"math/rand/v2"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

func restored(t *testing.T, l *Ledger) *Ledger {
	t.Helper()
	out := &Ledger{}
	if err := wire.Decode(wire.Append(nil, l), out); err != nil {
		t.Fatal(err)
	}
	out.SetPages(l.Pages())
	return out
}

func TestRepeatsAreDroppedInAnyOrderHoweverLate(t *testing.T) {
	random, l, known := rand.New(rand.NewPCG(1, 2)), &Ledger{}, map[[2]uint64]bool{}
	for i := range 20_000 {
		row, id := random.Uint64N(4), random.Uint64N(3)<<32|(1+random.Uint64N(300))
		if fresh := l.Add(uint32(row), 1, &session.Usage{Kind: session.UsageCall, ID: session.RecordID(id)}); fresh == known[[2]uint64{row, id}] {
			t.Fatalf("record %x of row %d: fresh is %v", id, row, fresh)
		}
		if known[[2]uint64{row, id}] = true; i%1000 == 0 {
			if err := l.Commit(uint64(len(known))); err != nil {
				t.Fatal(err)
			}
			l = restored(t, l)
		}
	}
}

func TestIdentitiesInOrderTakeNoMoreMemory(t *testing.T) {
	var s seen
	for id := session.RecordID(1); id < 1000; id += 2 {
		s.add(0, id+1)
		s.add(0, id)
	}
	if len(s.below) != 0 || s.top[0] != (span{1, 1000}) {
		t.Errorf("got %+v", s)
	}
}

func TestCursorReadsEachRecordOnceAndFreesPages(t *testing.T) {
	const total = 3*pageRecords + 10
	l := &Ledger{}
	for i := range uint64(total) {
		l.Add(0, 1, &session.Usage{Kind: session.UsageMetered, UplinkBytes: i})
	}
	if l.Commit(total+1) == nil {
		t.Error("a cursor past the end is accepted")
	}
	for next := uint64(0); next < total; l = restored(t, l) {
		page := l.Read(0, 1500)
		if page.First != next || len(page.Records) == 0 {
			t.Fatalf("a page of %d starts at %d, not %d", len(page.Records), page.First, next)
		}
		for _, r := range page.Records {
			if next++; r.Usage.UplinkBytes != next-1 {
				t.Fatalf("record %d is %+v", next-1, r)
			}
		}
		if l.Commit(next) != nil || l.Commit(0) != nil {
			t.Fatal("a commit is refused")
		}
	}
	if l.Backlog() != 0 || len(l.pages) != 1 || l.bytes != len(l.pages[0]) {
		t.Errorf("%d records, %d pages and %d bytes are left", l.Backlog(), len(l.pages), l.bytes)
	}
}
