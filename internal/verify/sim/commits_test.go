package sim

import (
	"slices"
	"testing"
	"time"
)

// Bug 1071.
func TestTheCheckerRemembersAPauseUntilItsShardHasHadTimeToSave(t *testing.T) {
	first, next := period{1000 * ms, 2500 * ms}, period{3500 * ms, 3800 * ms}
	for name, c := range map[string]struct {
		commits []time.Duration // these and death are in ms
		death   time.Duration
		want    []period
	}{
		"no pause":                     {[]time.Duration{900, 1800}, 2000, nil},
		"during a pause":               {nil, 2500, []period{first}},
		"just after one":               {[]time.Duration{2500}, 2530, []period{first}},
		"a second after one":           {[]time.Duration{2500, 3400}, 3500, nil},
		"an instant of quorum between": {[]time.Duration{2500, 3800}, 3830, []period{first, next}},
		"a second of quorum between":   {[]time.Duration{2500, 3500, 5000}, 5030, []period{{4500 * ms, 5000 * ms}}},
	} {
		var log commits
		for i, at := range c.commits {
			log.note(at*ms, uint64(i+1))
		}
		if got := log.unsaved(c.death * ms); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, not %v", name, got, c.want)
		}
	}
}
