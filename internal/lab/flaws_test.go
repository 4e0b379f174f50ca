//go:build flaws

package lab_test

import (
	"testing"

	"baton/internal/flaw"
)

const buildTags = "flaws"

// Each scenario passes with its safeguard, so what fails without it is that safeguard's doing.
func TestTheCheckerNamesThePromiseThatEachFlawBreaks(t *testing.T) {
	for broken, promise := range map[flaw.Flaw]string{
		flaw.Fencing:       "stale_rejected",
		flaw.Deduplication: "usage_exactly_once",
		flaw.Fsync:         "usage_exactly_once",
		flaw.LeaseExpiry:   "cut_off",
		flaw.Recovery:      "usage_exactly_once",
		flaw.ProfileFeed:   "revocation",
		flaw.Revocation:    "revocation",
	} {
		t.Run(string(broken), func(t *testing.T) {
			t.Parallel()
			name := "flaws/" + string(broken) + ".yaml"
			sound, flawed := start(t, name), start(t, name, "BATON_FLAW="+string(broken))
			sound.exit(0)
			var violations uint64
			for _, p := range flawed.report(1).Promises.All() {
				if p.Name == promise {
					violations = p.Violations
				}
			}
			if violations == 0 {
				t.Errorf("%s held", promise)
			}
		})
	}
}
