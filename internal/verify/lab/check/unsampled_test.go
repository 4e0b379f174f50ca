package check

import (
	"testing"

	"baton/internal/verify/lab/history"
)

func TestABoundOnAQuantileNeedsASample(t *testing.T) {
	for field, held := range map[string]bool{
		"voice_gap_ms.p999": false, "groups.b.interruption_ms.max": false, "calls.silence_ms.p50": false,
		"interruption_ms.max": true, "voice_gap_ms.count": true, "calls.dropped": true,
	} {
		s := newTale(t)
		s.phone().hop(12_000)
		s.run.Expect = map[string]history.Bound{field: {Max: new(30.0)}}
		if r := s.report(); r.Expect[0].Held != held || r.Passed != held {
			t.Errorf("%s: %+v, and the failures are %q", field, r.Expect[0], r.Failures)
		}
	}
}
