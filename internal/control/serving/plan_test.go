package serving

import (
	"reflect"
	"testing"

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
		_, m := s.plan.around(cell, 0)
		if m == nil {
			return 0
		}
		return m.To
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
		want = append(want, session.Move{Cells: []session.Cell{session.Cell(i)}, To: 3, ClosesUnixMs: 200})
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
