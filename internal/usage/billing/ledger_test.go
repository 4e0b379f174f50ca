package billing

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

func restored(t *testing.T, l *Ledger) *Ledger {
	t.Helper()
	out := &Ledger{level: l.level}
	if err := wire.Decode(wire.Append(nil, l), out); err != nil {
		t.Fatal(err)
	}
	if err := out.SetPages(l.Pages()); err != nil {
		t.Fatal(err)
	}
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
	const total = (passedPages+3)*pageRecords + 10
	l := &Ledger{level: level.At(level.V3)} // which keeps the fewest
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
	if l.Backlog() != 0 || len(l.Pages()) != passedPages+1 || l.bytes != l.Pages()[passedPages].Len() {
		t.Errorf("%d records, %d pages and %d bytes are left", l.Backlog(), len(l.Pages()), l.bytes)
	}
	if page := l.Reread(0, 1); page.First != 3*pageRecords || page.Records[0].Usage.UplinkBytes != page.First {
		t.Errorf("the oldest record kept is %+v", page)
	}
}

func recordID(switchedOn session.Epoch, n uint32) session.RecordID {
	return session.RecordID(switchedOn)<<32 | session.RecordID(n)
}

func TestSettledSwitchOnsTakeNoMemory(t *testing.T) {
	const unsettled = 5
	var s seen
	for e := session.Epoch(1); e < 1000; e++ {
		s.add(0, recordID(e, 1))
		s.add(0, recordID(e, 2))
		s.settle(0, e-min(e, unsettled))
		if len(s.below[0]) > unsettled {
			t.Fatalf("%d spans after %d switch-ons", len(s.below[0]), e)
		}
	}
	s.settle(0, 1000)
	if len(s.below) != 0 || s.add(0, recordID(7, 1)) {
		t.Errorf("got %+v", s)
	}
}

func TestAPhoneThatNumbersAtRandomTakesBoundedMemory(t *testing.T) {
	var s seen
	for n := range uint32(maxSpans + 1000) {
		s.add(0, recordID(1, 1+2*n))
	}
	if len(s.below[0]) >= maxSpans || s.add(0, recordID(1, 1)) {
		t.Errorf("%d spans", len(s.below[0]))
	}
}

// Settling an epoch may refuse only what was numbered before the switch-on that the epoch belongs to.
func TestSettlingBillsNoRepeatAndRefusesNoRecordThatCanStillCome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s seen
		known, settled := map[session.RecordID]bool{}, session.Epoch(0)
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				switchedOn := session.Epoch(10 * rapid.IntRange(1, 5).Draw(t, "switch-on"))
				id := recordID(switchedOn, rapid.Uint32Range(1, 6).Draw(t, "number"))
				fresh := s.add(0, id)
				if fresh && known[id] || !fresh && !known[id] && switchedOn >= settled/10*10 {
					t.Fatalf("record %x: fresh is %v, with epoch %d settled", id, fresh, settled)
				}
				known[id] = true
			},
			"settle": func(t *rapid.T) {
				e := session.Epoch(rapid.IntRange(10, 59).Draw(t, "epoch"))
				settled = max(settled, e)
				s.settle(0, e)
			},
		})
	})
}

func TestARecordThatComesAfterAThousandLaterSwitchOnsIsNew(t *testing.T) {
	var s seen
	s.add(0, recordID(1, 1))
	for e := range session.Epoch(1000) {
		s.add(0, recordID(2+e, 1))
	}
	if !s.add(0, recordID(1, 2)) {
		t.Error("it is taken for a repeat")
	}
}
