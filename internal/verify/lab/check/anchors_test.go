package check

import (
	"maps"
	"testing"

	"baton/internal/verify/lab/history"
)

func TestCallsAreCountedAtTheirAnchors(t *testing.T) {
	s := newTale(t)
	s.run.Cores[0].Pools = append(s.run.Cores[0].Pools, history.Pool{First: 0x0b000001, Size: 16})
	a, b := s.pair()
	for _, caller := range []*actor{a, b, s.phone(), s.phone(), s.phone()} {
		caller.do(history.Dial, -1000)
	}
	s.phone()
	got := s.report().Anchors
	if want := map[string]uint64{"ground-1.0": 3, "ground-1.1": 0}; !maps.Equal(got.Calls, want) || got.BusiestOverMean != 2 {
		t.Errorf("%+v", got)
	}
}
