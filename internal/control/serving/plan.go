package serving

import (
	"slices"
	"sort"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	maxPlanCells = 1 << 20
	// planMemoryMs is how long a move is kept after its window has closed.
	planMemoryMs = 60_000
)

// plan is a core's coverage plan. An addition costs in proportion to itself and not to the plan, since a node that restarts applies thousands at once.
type plan struct {
	moves  []*session.Move // in order of closing
	byCell map[session.Cell][]*session.Move
	cells  int // in all its moves
}

func compareMoves(a, b *session.Move) int { return session.CompareMoves(*a, *b) }

func cellsIn(moves []*session.Move) (cells int) {
	for _, m := range moves {
		cells += max(len(m.Cells), 1)
	}
	return cells
}

// Announce adds moves to the plan, and forgets those long past.
func (s *State) Announce(moves []session.Move, unixMs int64) error {
	p, oldest := &s.plan, unixMs-planMemoryMs
	past := sort.Search(len(p.moves), func(i int) bool { return p.moves[i].ClosesUnixMs >= oldest })
	var fresh []*session.Move
	for _, m := range session.SortMoves(slices.Clone(moves)) {
		if _, known := slices.BinarySearchFunc(p.moves, &m, compareMoves); !known && m.ClosesUnixMs >= oldest {
			fresh = append(fresh, &m)
		}
	}
	if p.cells-cellsIn(p.moves[:past])+cellsIn(fresh) > maxPlanCells {
		return admin.Refusal{Reason: "a coverage plan holds at most 1,048,576 cell moves; announce them nearer the time"}
	}
	p.forget(past)
	p.add(fresh)
	return nil
}

// forget drops the first n moves, each of which is the first of its cells too.
func (p *plan) forget(n int) {
	for _, m := range p.moves[:n] {
		for _, cell := range m.Cells {
			own := p.byCell[cell]
			if own[0], p.byCell[cell] = nil, own[1:]; len(own) == 1 {
				delete(p.byCell, cell)
			}
		}
	}
	p.cells -= cellsIn(p.moves[:n])
	clear(p.moves[:n])
	p.moves = p.moves[n:]
}

// add takes moves that are in order, and that the plan lacks.
func (p *plan) add(moves []*session.Move) {
	byCell := map[session.Cell][]*session.Move{}
	for _, m := range moves {
		for _, cell := range m.Cells {
			byCell[cell] = append(byCell[cell], m)
		}
	}
	if len(p.moves) == 0 {
		*p = plan{moves, byCell, cellsIn(moves)}
		return
	}
	for cell, own := range byCell { // the order does not matter
		p.byCell[cell] = mergeMoves(p.byCell[cell], own)
	}
	p.moves, p.cells = mergeMoves(p.moves, moves), p.cells+cellsIn(moves)
}

// mergeMoves inserts more into list. Both are in order.
func mergeMoves(list, more []*session.Move) []*session.Move {
	end := len(list)
	list = append(list, more...)
	for i, m := range slices.Backward(more) {
		at, _ := slices.BinarySearchFunc(list[:end], m, compareMoves)
		copy(list[at+i+1:], list[at:end])
		list[at+i], end = m, at
	}
	return list
}

// reset makes the plan those moves, which are in order.
func (p *plan) reset(moves []session.Move) {
	all := make([]*session.Move, len(moves))
	for i := range moves {
		all[i] = &moves[i]
	}
	*p = plan{}
	p.add(all)
}

// Withdraw takes out of the plan what a filter picks. A session that is staged already keeps its grant, which does no harm.
func (s *State) Withdraw(filter admin.MoveFilter) {
	var kept []session.Move
	for _, m := range s.plan.moves {
		rest := *m
		if _, rest.Cells = filter.Split(*m); len(rest.Cells) > 0 {
			kept = append(kept, rest)
		}
	}
	s.plan.reset(session.SortMoves(kept))
}

// Moves returns one page of the plan.
func (s *State) Moves(r *admin.ListMoves) (page admin.MovePage) {
	cells := 0
	for _, planned := range s.plan.moves {
		m := *planned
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
	moves := make([]session.Move, len(p.moves))
	for i, m := range p.moves {
		moves[i] = *m
	}
	if wire.List(c, &moves, (*session.Move).Code); c.Reading() {
		p.reset(moves)
	}
}
