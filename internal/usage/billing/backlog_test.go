package billing

import (
	"errors"
	"testing"

	"baton/internal/base/chunk"
	"baton/internal/model/session"
)

// Bug 219. The disk takes every page that it is given, and then fails.
func TestALedgerShelvesEachFullPageAndReadsItOnlyForItsRecords(t *testing.T) {
	const pages = 10
	shelved, failure := 0, errors.New("the disk fails")
	l := &Ledger{Shelve: func(page *chunk.Chunk) {
		shelved++
		page.Move(func() ([]byte, error) { return nil, failure })
	}}
	for i := range uint64(pages*pageRecords + 1) {
		l.Add(0, 1, &session.Usage{Kind: session.UsageMetered, UplinkBytes: i})
	}
	if err := l.Commit(pageRecords + 1); err != nil {
		t.Fatal(err)
	}
	l.Read(0, 0)
	last := restored(t, l).Read(pages*pageRecords, 1)
	if shelved != pages || l.Unreadable != nil || last.Records[0].Usage.UplinkBytes != pages*pageRecords {
		t.Fatalf("%d pages were shelved, the last record is %+v, and the disk was read: %v", shelved, last.Records, l.Unreadable)
	}
	if l.Read(0, 1); !errors.Is(l.Unreadable, failure) {
		t.Error("a page that cannot be read goes unnoticed")
	}
}
