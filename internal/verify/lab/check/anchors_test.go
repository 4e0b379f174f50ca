package check

import (
	"maps"
	"slices"
	"testing"

	"baton/internal/model/session"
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

func TestBothAnchorsAreOnAPathOnlyDuringTheReshapeThatMovesIt(t *testing.T) {
	pool, old, added := history.Pool{First: 0x0b000001, Size: 16}, session.CoreID(1).Shard(0), session.CoreID(1).Shard(1)
	w := &world{run: &history.Run{Finish: 100, Cores: []history.Core{{ID: 1, Pools: []history.Pool{pool}}}, Reshapes: []history.Reshape{
		{From: 10, Until: 20, Ranges: []history.Range{{Pool: pool, Anchor: old}}},
		{From: 30, Until: 40, Ranges: []history.Range{{Pool: pool, Anchor: added}}},
	}}}
	if got, want := w.anchorsOf(pool.First), []anchoring{{period{dawn, 40}, old}, {period{30, forever}, added}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
