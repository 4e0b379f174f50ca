package serving

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/model/level"
	"baton/internal/model/session"
)

func TestAdditionsLeaveThePlanThatSortingAllWould(t *testing.T) {
	move := rapid.Custom(func(t *rapid.T) session.Move {
		cells := rapid.SliceOfN(rapid.SampledFrom([]session.Cell{1, 2, 3}), 0, 3).Draw(t, "cells")
		return session.Move{Cells: cells, To: 2, ClosesUnixMs: rapid.Int64Range(0, 9).Draw(t, "closes")}
	})
	rapid.Check(t, func(t *rapid.T) {
		var s State
		s.SetLevel(level.V3)
		var all []session.Move
		for oldest := range int64(10) {
			more := rapid.SliceOfN(move, 0, 6).Draw(t, "moves")
			if err := s.Announce(more, oldest+planMemoryMs); err != nil {
				t.Fatal(err)
			}
			all = session.SortMoves(slices.DeleteFunc(slices.Concat(all, more), func(m session.Move) bool { return m.ClosesUnixMs < oldest }))
			var want oldPlan
			want.reset(all)
			same := func(a, b *session.Move) bool { return compareMoves(a, b) == 0 }
			if !slices.EqualFunc(s.plan.old.moves, want.moves, same) || s.plan.old.cells != want.cells ||
				!maps.EqualFunc(s.plan.old.byCell, want.byCell, func(a, b []*session.Move) bool { return slices.EqualFunc(a, b, same) }) {
				t.Fatalf("the plan is not %v", all)
			}
		}
	})
}

func TestASmallAdditionDoesNotRebuildALargePlan(t *testing.T) {
	var s State
	s.SetLevel(level.V3)
	next := session.Cell(0)
	announce := func(cells int) {
		m := session.Move{To: 2, ClosesUnixMs: 1}
		for range cells {
			m.Cells, next = append(m.Cells, next), next+1
		}
		if err := s.Announce([]session.Move{m}, 0); err != nil {
			t.Fatal(err)
		}
	}
	announce(20_000)
	if allocations := testing.AllocsPerRun(20, func() { announce(1) }); allocations > 20 {
		t.Errorf("one more cell takes %v allocations", allocations)
	}
}
