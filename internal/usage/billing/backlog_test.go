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

// Bug 215. Each page is as large as a 256th of a full ledger.
func TestExportedPagesAreKeptUntilTheirRoomIsNeeded(t *testing.T) {
	l, page := &Ledger{}, chunk.Of(make([]byte, MaxBytes/256))
	fill := func(pages int) {
		for range pages {
			l.pages, l.end, l.bytes = append(l.pages, page), l.end+pageRecords, l.bytes+page.Len()
		}
		for range pageRecords {
			l.Add(0, 1, &session.Usage{Kind: session.UsageMetered})
		}
	}
	kept := func() uint64 { return (l.committed - l.first) / pageRecords }
	fill(200)
	if l.Commit(200*pageRecords) != nil || kept() != 128 {
		t.Fatalf("%d pages are kept", kept())
	}
	l = restored(t, l)
	fill(150)
	if kept() != 256-151 {
		t.Errorf("%d pages are kept beside 150 that wait", kept())
	}
	fill(106)
	if kept() != passedPages || !l.Full() {
		t.Errorf("%d pages are kept by a full ledger", kept())
	}
}
