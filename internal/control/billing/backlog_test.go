package billing

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
)

func TestABacklogOfRecordsTakesNoMoreMemoryAsItGrows(t *testing.T) {
	const records = 10 * pageRecords
	l := &Ledger{}
	add := func() (inMemory int) {
		for i := range uint64(records) {
			l.Add(0, 1, &session.Usage{Kind: session.UsageMetered, UplinkBytes: i})
		}
		for _, page := range l.pages {
			inMemory += len(page)
		}
		return inMemory
	}
	var wrong error
	if before, after := add(), add(); after > before+before/10 {
		wrong = fmt.Errorf("%d more unexported records took its pages from %d bytes to %d", records, before, after)
	}
	known.Bug(t, 219, wrong)
}
