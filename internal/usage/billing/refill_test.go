package billing

import (
	"testing"

	"baton/internal/base/chunk"
)

// The limit of bug 215. Rewind says where the records begin, so that a refill can name those that are gone.
func TestTheLast512MiBOfExportedRecordsCanBeReadAgain(t *testing.T) {
	const pageMiB, keptMiB = 4, 512
	page := chunk.Of(make([]byte, pageMiB<<20))
	for _, exportedMiB := range []uint64{keptMiB, keptMiB + pageMiB, 2 * keptMiB} {
		l := &Ledger{}
		for range exportedMiB / pageMiB {
			l.pages, l.end, l.bytes = append(l.pages, page), l.end+pageRecords, l.bytes+page.Len()
		}
		if err := l.Commit(l.end); err != nil {
			t.Fatal(err)
		}
		if first, want := l.Rewind(0), (exportedMiB-keptMiB)/pageMiB*pageRecords; first != want {
			t.Errorf("of %d MiB, the records from %d on can be read again, and not from %d", exportedMiB, first, want)
		}
	}
}
