package home

import (
	"testing"

	"baton/internal/model/level"
	"baton/internal/protocol/admin"
)

// Bug 399.
func TestAnUnbarWithAVersionLiftsOnlyTheBarThatItSaw(t *testing.T) {
	for at, want := range map[level.Level]admin.Outcome{level.V3: admin.Updated, level.V4: admin.OtherVersion} {
		f := newFixture(t)
		f.SetLevel(at)
		change := func(c admin.Change) admin.Result {
			c.IMSI = imsi
			return f.Provisioning.Change(&c, 0)
		}
		seen := change(admin.Change{Action: admin.Bar}).Version
		change(admin.Change{Action: admin.Unbar, IfVersion: seen})
		repeat := change(admin.Change{Action: admin.Unbar, IfVersion: seen}).Outcome
		f.require(repeat == admin.Unchanged && !f.sub().barred, "its repeat ends as %d", repeat)
		change(admin.Change{Action: admin.Bar})
		late := change(admin.Change{Action: admin.Unbar, IfVersion: seen}).Outcome
		f.require(late == want && f.sub().barred == (at == level.V4), "at level %d a late one ends as %d", at, late)
	}
}
