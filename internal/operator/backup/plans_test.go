package backup

import (
	"encoding/json"
	"slices"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 770.
func TestARestoredPlanEndsItsMonthWhenItWasPromisedTo(t *testing.T) {
	moved := admin.Plan{Name: "monthly", Tariff: session.Tariff{AllowanceBytes: 1000, RenewsOn: 1, Promised: session.Promise{Month: 700, RenewsOn: 15, Zone: "Asia/Tokyo"}}}
	var written, read Contents
	written.addPlans([]admin.Plan{moved})
	written.addPlans([]admin.Plan{{Name: moved.Name}}) // of a home that is behind
	text, err := json.Marshal(written)
	must(t, err)
	must(t, json.Unmarshal(text, &read))
	if got := read.homePlans(); !slices.Equal(got, []admin.Plan{moved}) {
		t.Errorf("it restores %+v", got)
	}
}
