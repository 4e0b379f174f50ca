package billing

import (
	"fmt"
	"testing"

	"baton/internal/base/chunk"
	"baton/internal/base/known"
	"baton/internal/model/session"
)

func TestACountIsBilledBehindAnyNumberOfLaterBranches(t *testing.T) {
	const bytes = 5000
	lateCount := func(later uint64) error {
		b := newBooks(1)
		for branch := range later {
			b.merge(branchOf(2+branch, 1), owner)
		}
		before := b.charged[2]
		b.merge(branchOf(1, bytes), owner)
		if charged := b.charged[2] - before; charged != bytes {
			return fmt.Errorf("%d bytes of %d are charged", charged, bytes)
		}
		return nil
	}
	if wrong := lateCount(session.MaxBranches - 1); wrong != nil {
		t.Fatalf("with room for its branch, %v", wrong)
	}
	known.Bug(t, 480, lateCount(session.MaxBranches))
}

func TestAnyNumberOfExportedRecordsCanBeReadAgain(t *testing.T) {
	page := chunk.Of(make([]byte, MaxBytes/256))
	export := func(bytes int) error {
		l := &Ledger{}
		for l.bytes < bytes {
			l.pages, l.end, l.bytes = append(l.pages, page), l.end+pageRecords, l.bytes+page.Len()
		}
		if err := l.Commit(l.end); err != nil {
			t.Fatal(err)
		}
		if first := l.Rewind(0); first != 0 {
			return fmt.Errorf("the first %d records are gone", first)
		}
		return nil
	}
	if wrong := export(maxPassedBytes); wrong != nil {
		t.Fatalf("within the room for them, %v", wrong)
	}
	known.Bug(t, 215, export(maxPassedBytes+1))
}
