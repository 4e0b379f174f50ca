package serving

import (
	"cmp"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestAWithdrawalTakesOnlyWhatItNames(t *testing.T) {
	var s State
	first := session.Move{Cells: []session.Cell{1, 2}, To: 3, OpensUnixMs: 100, ClosesUnixMs: 200}
	second := session.Move{Cells: []session.Cell{1, 2}, To: 4, OpensUnixMs: 300, ClosesUnixMs: 400}
	if err := s.Announce([]session.Move{second, first}, 0); err != nil {
		t.Fatal(err)
	}
	next := func(cell session.Cell) session.CoreID {
		return s.outlook(cell, 0).next.To
	}
	for _, step := range []struct {
		filter admin.MoveFilter
		want   [2]session.CoreID
	}{
		{admin.MoveFilter{To: 3, OpensUnixMs: 300}, [2]session.CoreID{3, 3}},
		{admin.MoveFilter{To: 3, Cells: []session.Cell{2, 9}}, [2]session.CoreID{3, 4}},
		{admin.MoveFilter{OpensUnixMs: 300}, [2]session.CoreID{3, 0}},
		{admin.MoveFilter{}, [2]session.CoreID{0, 0}},
	} {
		s.Withdraw(step.filter)
		if got := [2]session.CoreID{next(1), next(2)}; got != step.want {
			t.Errorf("after %+v, the cells go to %v, want %v", step.filter, got, step.want)
		}
	}
}

func TestPagesOfThePlanGiveEachMoveOnce(t *testing.T) {
	var s State
	var want, got []session.Move
	for i := range 25_000 {
		want = append(want, session.Move{Cells: []session.Cell{session.Cell(i)}, To: 3, ClosesUnixMs: 200 + int64(i)})
	}
	if err := s.Announce(want, 0); err != nil {
		t.Fatal(err)
	}
	pages := 0
	for request := (admin.ListMoves{After: &session.Move{}}); request.After != nil; pages++ {
		page := s.Moves(&request)
		got, request.After = append(got, page.Moves...), page.Next
	}
	if pages != 3 || !reflect.DeepEqual(got, want) {
		t.Errorf("%d pages gave %d moves", pages, len(got))
	}
}

// cellMoves reads a whole plan through its pages.
func cellMoves(s *State, filter admin.MoveFilter) (all []admin.CellMove) {
	for request := (admin.ListMoves{Filter: filter, After: &session.Move{}}); request.After != nil; {
		page := s.Moves(&request)
		for _, m := range page.Moves {
			for _, cell := range m.Cells {
				all = append(all, admin.CellMoveOf(&m, cell))
			}
		}
		request.After = page.Next
	}
	return all
}

func TestAPlanSaysWhatThePreviousLevelsWould(t *testing.T) {
	defer func(rows int) { quota.Rows = rows }(quota.Rows)
	quota.Rows = 1
	cells := func(least int) *rapid.Generator[[]session.Cell] {
		return rapid.SliceOfN(rapid.SampledFrom([]session.Cell{0, 1, 2, 3, 4}), least, 3)
	}
	times, cores := rapid.Int64Range(1, 4), rapid.SampledFrom([]session.CoreID{2, 3})
	move := rapid.Custom(func(t *rapid.T) session.Move {
		return session.Move{Cells: cells(1).Draw(t, "cells"), To: cores.Draw(t, "to"), OpensUnixMs: times.Draw(t, "opens"), ClosesUnixMs: times.Draw(t, "closes")}
	})
	filter := rapid.Custom(func(t *rapid.T) admin.MoveFilter {
		return admin.MoveFilter{To: rapid.SampledFrom([]session.CoreID{0, 2}).Draw(t, "to"), OpensUnixMs: rapid.Int64Range(0, 1).Draw(t, "opens"), Cells: cells(0).Draw(t, "cells")}
	})
	rapid.Check(t, func(t *rapid.T) {
		var s, old State
		old.SetLevel(level.V3)
		s.SetLevel(level.V3)
		for range 4 {
			moves, withdrawn, listed := rapid.SliceOfN(move, 0, 12).Draw(t, "moves"), filter.Draw(t, "withdrawn"), filter.Draw(t, "listed")
			for _, each := range []*State{&s, &old} {
				if err := each.Announce(moves, 0); err != nil {
					t.Fatal(err)
				}
				each.Withdraw(withdrawn)
			}
			s.SetLevel(level.V4)
			s.ConvertPlan()
			stored := wire.Writer(nil)
			s.plan.code(&stored)
			read := wire.Reader(stored.Buffer())
			s.plan = plan{}
			s.plan.code(&read)

			want := cellMoves(&old, listed)
			slices.SortFunc(want, func(a, b admin.CellMove) int { return cmp.Or(compareWindows(a, b), cmp.Compare(a.Cell, b.Cell)) })
			if got := cellMoves(&s, listed); !slices.Equal(got, slices.Compact(want)) {
				t.Fatalf("it lists %v, want %v", got, want)
			}
			for cell := range session.Cell(5) {
				if got, want := s.outlook(cell, 2), old.outlook(cell, 2); got != want {
					t.Fatalf("cell %d has %v, want %v", cell, got, want)
				}
			}
		}
	})
}

func TestAFullPlanRefusesAWholeAnnouncementUntilItsMovesArePast(t *testing.T) {
	var s State
	full := session.Move{To: 2, ClosesUnixMs: 1}
	for cell := range session.Cell(maxPlanCells - 1) {
		full.Cells = append(full.Cells, cell)
	}
	more := []session.Move{{Cells: []session.Cell{1, 2}, To: 3, ClosesUnixMs: 10}}
	if err := s.Announce([]session.Move{full}, 0); err != nil {
		t.Fatal(err)
	}
	if err := s.Announce(more, 0); err == nil || s.plan.len() != maxPlanCells-1 {
		t.Fatalf("it has %d moves after %v", s.plan.len(), err)
	}
	if err := s.Announce(more, planMemoryMs+2); err != nil || s.plan.len() != maxPlanCells-1-quota.Rows+2 {
		t.Fatalf("it has %d moves after %v", s.plan.len(), err)
	}
}
