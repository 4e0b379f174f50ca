package serving

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	maxPlanCells = 1 << 20
	// planMemoryMs is how long a move is kept after its window has closed.
	planMemoryMs = 60_000
)

// plan is a core's coverage plan.
type plan struct {
	moves  []session.Move // in order of closing
	byCell map[session.Cell][]*session.Move
}

// Announce adds moves to the plan, and forgets those long past.
func (s *State) Announce(moves []session.Move, unixMs int64) error {
	all := slices.Concat(s.plan.moves, moves)
	all = slices.DeleteFunc(all, func(m session.Move) bool { return m.ClosesUnixMs < unixMs-planMemoryMs })
	all = session.SortMoves(all)
	cells := 0
	for _, m := range all {
		cells += max(len(m.Cells), 1)
	}
	if cells > maxPlanCells {
		return admin.Refusal{Reason: "a coverage plan holds at most 1,048,576 cell moves; announce them nearer the time"}
	}
	s.plan.moves = all
	s.plan.index()
	return nil
}

// Withdraw takes out of the plan what a filter picks. A session that is staged already keeps its grant, which does no harm.
func (s *State) Withdraw(filter admin.MoveFilter) {
	var kept []session.Move
	for _, m := range s.plan.moves {
		_, m.Cells = filter.Split(m)
		if len(m.Cells) > 0 {
			kept = append(kept, m)
		}
	}
	s.plan.moves = session.SortMoves(kept)
	s.plan.index()
}

// Moves returns one page of the plan.
func (s *State) Moves(r *admin.ListMoves) (page admin.MovePage) {
	cells := 0
	for _, m := range s.plan.moves {
		if r.After != nil && session.CompareMoves(m, *r.After) <= 0 {
			continue
		}
		picked := m
		picked.Cells, _ = r.Filter.Split(m)
		if len(picked.Cells) > 0 {
			page.Moves, cells = append(page.Moves, picked), cells+len(picked.Cells)
		}
		if cells >= admin.MaxBatch {
			page.Next = &m
			break
		}
	}
	return page
}

func (p *plan) index() {
	p.byCell = map[session.Cell][]*session.Move{}
	for i := range p.moves {
		for _, cell := range p.moves[i].Cells {
			p.byCell[cell] = append(p.byCell[cell], &p.moves[i])
		}
	}
}

// around returns when the cell's last window closed, or zero, and its next move, or nil.
func (p *plan) around(cell session.Cell, unixMs int64) (closedUnixMs int64, next *session.Move) {
	for _, m := range p.byCell[cell] {
		if m.ClosesUnixMs > unixMs {
			return closedUnixMs, m
		}
		closedUnixMs = m.ClosesUnixMs
	}
	return closedUnixMs, nil
}

func (p *plan) code(c *wire.Codec) {
	if wire.List(c, &p.moves, (*session.Move).Code); c.Reading() {
		p.index()
	}
}
