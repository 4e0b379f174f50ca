package api

import (
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 1135.
func TestTheAuditLogListsOnlyABarThatWasSet(t *testing.T) {
	for _, c := range []struct {
		terms   admin.Terms
		outcome admin.Outcome
		listed  int
	}{{0, admin.Created, 1}, {0, admin.Updated, 0}, {admin.GivesBar | admin.ReplaceStanding, admin.Updated, 1}} {
		in := admin.Subscriber{Barred: true, Terms: c.terms}
		if got := appendStanding(nil, &in, c.outcome); len(got) != c.listed {
			t.Errorf("%+v lists %d", c, len(got))
		}
	}
}
