package host

import (
	"testing"
	"time"

	"baton/internal/base/mono"
)

// Bug 4342.
func TestOnlyAStormOrALastingBacklogOfManyCallsStrainsAnEdge(t *testing.T) {
	for name, c := range map[string]struct {
		strain
		waits   []time.Duration
		pressed bool
		calls   int
		moves   uint64
		want    bool
	}{
		"one stall":               {waits: []time.Duration{0, 3 * staleAfter, 2 * staleAfter, staleAfter}, calls: 3000},
		"two stalls":              {waits: []time.Duration{staleAfter, 0, staleAfter}, calls: 3000, want: true},
		"two stalls of few calls": {waits: []time.Duration{staleAfter, 0, staleAfter}, pressed: true, calls: 4},
		"a full loop":             {waits: []time.Duration{0}, pressed: true, calls: 3000, want: true},
		"a window of few UEs":     {strain: strain{soonLeaving: 8}, waits: []time.Duration{0}, calls: 3000, moves: 8},
		"a window of many":        {strain: strain{soonLeaving: 2000}, waits: []time.Duration{0}, want: true},
		"many arrivals":           {strain: strain{moves: 1000}, waits: []time.Duration{0}, moves: 1100, want: true},
	} {
		now, got := mono.Time(time.Hour), false
		for _, waited := range c.waits {
			now = now.Add(10 * time.Millisecond)
			got = c.note(now, waited, c.pressed, c.calls, c.moves) || got
		}
		if got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
