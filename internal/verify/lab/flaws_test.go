//go:build flaws

package lab_test

import (
	"cmp"
	"strings"
	"testing"

	"baton/internal/base/flaw"
)

const buildTags = "flaws"

// Each scenario passes with its safeguard, so what fails without it is that safeguard's doing.
func TestTheCheckerNamesThePromiseThatEachFlawBreaks(t *testing.T) {
	for name, c := range map[string]struct {
		broken  flaw.Flaw
		promise string
	}{
		"fencing":       {flaw.Fencing, "stale_rejected"},
		"deduplication": {flaw.Deduplication, "usage_exactly_once"},
		"fsync":         {flaw.Fsync, "usage_exactly_once"},
		"lease_expiry":  {flaw.LeaseExpiry, "cut_off"},
		"recovery":      {flaw.Recovery, "usage_exactly_once"},
		"stale_staging": {flaw.ProfileFeed, "profile_order"},
		"profile_feed":  {flaw.ProfileFeed, "revocation"},
		"revocation":    {flaw.Revocation, "revocation"},
		"text_repeats":  {flaw.TextRepeats, "texts_once_in_order"},

		"late_owner with nr":   {flaw.Fencing, "stale_rejected"},
		"lease_expiry with nr": {flaw.LeaseExpiry, "cut_off"},
		"takeover with nr":     {flaw.EdgeBooks, "usage_exactly_once"},
		"revocation with nr":   {flaw.Revocation, "revocation"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			name, access, _ := strings.Cut(name, " with ")
			file, set := "flaws/"+name+".yaml", "--set=phones.few.access="+cmp.Or(access, "native")
			sound, flawed := start(t, file, set), start(t, file, set, "BATON_FLAW="+string(c.broken))
			sound.exit(0)
			var violations uint64
			for _, p := range flawed.report(1).Promises.All() {
				if p.Name == c.promise {
					violations = p.Violations
				}
			}
			if violations == 0 {
				t.Errorf("%s held", c.promise)
			}
		})
	}
}
