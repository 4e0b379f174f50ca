package console_test

import (
	"testing"

	"baton/internal/operator/api/access"
)

func TestASearchNamesTheHomeThatDidNotAnswer(t *testing.T) {
	f := startFake(t, 2, nil)
	b := f.open(t, access.Reader)
	b.Shows("#search-note", "The first 20.")
	f.with(func() { f.statuses[2] = nil })
	b.Type("#search", "999")
	b.Shows("#search-note", "ground-2.0 did not answer")
}

func TestASearchTakesTheFormOfAChargingRecord(t *testing.T) {
	b := startFake(t, 2, nil).open(t, access.Reader)
	b.Shows("#search-note", "The first 20.")
	b.Type("#search", "imsi-999")
	b.Shows("#search-note", "No subscriber matches.")
}
