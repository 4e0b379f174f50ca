package billing

import (
	"fmt"
	"testing"

	"baton/internal/base/chunk"
	"baton/internal/base/known"
)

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
