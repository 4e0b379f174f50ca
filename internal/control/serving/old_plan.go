package serving

import (
	"slices"
	"sort"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// oldPlan is a coverage plan below level.V4, whose snapshots and refusals must be those of the previous release.
// It keeps each move as it was announced, and a withdrawal rebuilds it.
type oldPlan struct {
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

// announce adds moves, and forgets those that closed before a time.
func (p *oldPlan) announce(moves []session.Move, oldest int64) error {
	past := sort.Search(len(p.moves), func(i int) bool { return p.moves[i].ClosesUnixMs >= oldest })
	var fresh []*session.Move
	for _, m := range session.SortMoves(slices.Clone(moves)) {
		if _, known := slices.BinarySearchFunc(p.moves, &m, compareMoves); !known && m.ClosesUnixMs >= oldest {
			fresh = append(fresh, &m)
		}
	}
	if p.cells-cellsIn(p.moves[:past])+cellsIn(fresh) > maxPlanCells {
		return errPlanFull
	}
	p.forget(past)
	p.add(fresh)
	return nil
}

// forget drops the first n moves, each of which is the first of its cells too.
func (p *oldPlan) forget(n int) {
	for _, m := range p.moves[:n] {
		for _, cell := range m.Cells {
			own := p.byCell[cell]
			own[0], p.byCell[cell] = nil, own[1:]
			if len(own) == 1 {
				delete(p.byCell, cell)
			}
		}
	}
	p.cells -= cellsIn(p.moves[:n])
	clear(p.moves[:n])
	p.moves = p.moves[n:]
}

// add takes moves that are in order, and that the plan lacks.
func (p *oldPlan) add(moves []*session.Move) {
	byCell := map[session.Cell][]*session.Move{}
	for _, m := range moves {
		for _, cell := range m.Cells {
			byCell[cell] = append(byCell[cell], m)
		}
	}
	if len(p.moves) == 0 {
		*p = oldPlan{moves, byCell, cellsIn(moves)}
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
func (p *oldPlan) reset(moves []session.Move) {
	all := make([]*session.Move, len(moves))
	for i := range moves {
		all[i] = &moves[i]
	}
	*p = oldPlan{}
	p.add(all)
}

func (p *oldPlan) withdraw(filter admin.MoveFilter) {
	var kept []session.Move
	for _, m := range p.moves {
		rest := *m
		_, rest.Cells = filter.Split(*m)
		if len(rest.Cells) > 0 {
			kept = append(kept, rest)
		}
	}
	p.reset(session.SortMoves(kept))
}

func (p *oldPlan) page(r *admin.ListMoves) (page admin.MovePage) {
	cells := 0
	for _, planned := range p.moves {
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

func (p *oldPlan) outlook(cell session.Cell, unixMs int64) (o outlook) {
	for _, m := range p.byCell[cell] {
		if m.ClosesUnixMs > unixMs {
			o.next = admin.CellMoveOf(m, cell)
			break
		}
		o.closedUnixMs = m.ClosesUnixMs
	}
	return o
}

func (p *oldPlan) code(c *wire.Codec) {
	moves := make([]session.Move, len(p.moves))
	for i, m := range p.moves {
		moves[i] = *m
	}
	wire.List(c, &moves, (*session.Move).Code)
	if c.Reading() {
		p.reset(moves)
	}
}
