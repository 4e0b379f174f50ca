package serving

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const (
	maxPlanCells = 1 << 20
	// planMemoryMs is how long a move is kept after its window has closed.
	planMemoryMs = 60_000
)

var errPlanFull = admin.Refusal{Reason: "a coverage plan holds at most 1,048,576 cell moves; announce them nearer the time"}

// plan is a core's coverage plan: a set of cells' moves, kept in two orders. No change costs more than the cells that it touches.
type plan struct {
	byWindow, byCell *btree.BTreeG[admin.CellMove] // nil while the plan is empty
	old              oldPlan                       // takes their place below level.V4
}

func compareWindows(a, b admin.CellMove) int {
	switch {
	case a.ClosesUnixMs != b.ClosesUnixMs:
		return cmp.Compare(a.ClosesUnixMs, b.ClosesUnixMs)
	case a.OpensUnixMs != b.OpensUnixMs:
		return cmp.Compare(a.OpensUnixMs, b.OpensUnixMs)
	}
	return cmp.Compare(a.To, b.To)
}

func lessByWindow(a, b admin.CellMove) bool {
	order := compareWindows(a, b)
	return order < 0 || order == 0 && a.Cell < b.Cell
}

func lessByCell(a, b admin.CellMove) bool {
	return a.Cell < b.Cell || a.Cell == b.Cell && compareWindows(a, b) < 0
}

// earliestOf sorts before every move of a cell. That of cell zero sorts before all, in either order.
func earliestOf(cell session.Cell) admin.CellMove {
	return admin.CellMove{Cell: cell, ClosesUnixMs: math.MinInt64, OpensUnixMs: math.MinInt64}
}

// from lists a tree's moves from one on. The tree must not change meanwhile.
func from(tree *btree.BTreeG[admin.CellMove], first admin.CellMove) iter.Seq[admin.CellMove] {
	return func(yield func(admin.CellMove) bool) {
		if tree != nil {
			tree.Ascend(first, yield)
		}
	}
}

func (p *plan) len() int {
	if p.byWindow == nil {
		return 0
	}
	return p.byWindow.Len()
}

// add reports whether the move was new.
func (p *plan) add(m admin.CellMove) bool {
	if p.byWindow == nil {
		p.byWindow = btree.NewBTreeGOptions(lessByWindow, btree.Options{NoLocks: true})
		p.byCell = btree.NewBTreeGOptions(lessByCell, btree.Options{NoLocks: true})
	}
	p.byCell.Set(m)
	_, known := p.byWindow.Set(m)
	return !known
}

func (p *plan) addAll(m *session.Move) {
	for _, cell := range m.Cells {
		p.add(admin.CellMoveOf(m, cell))
	}
}

func (p *plan) remove(moves []admin.CellMove) {
	for _, m := range moves {
		p.byWindow.Delete(m)
		p.byCell.Delete(m)
	}
}

// ConvertPlan takes the coverage plan to level.V4.
func (s *State) ConvertPlan() {
	for _, m := range s.plan.old.moves {
		s.plan.addAll(m)
	}
	s.plan.old = oldPlan{}
}

// Announce adds moves to the plan, all or none. It first forgets moves that are long past, at least as many as it is given.
func (s *State) Announce(moves []session.Move, unixMs int64) error {
	p, oldest := &s.plan, unixMs-planMemoryMs
	if !s.AtLevel(level.V4) {
		return p.old.announce(moves, oldest)
	}
	cells := 0
	for i := range moves {
		cells += len(moves[i].Cells)
	}
	p.forget(oldest, max(cells, quota.Rows))
	var fresh []admin.CellMove
	for i := range moves {
		for _, cell := range moves[i].Cells {
			if m := admin.CellMoveOf(&moves[i], cell); m.ClosesUnixMs >= oldest && p.add(m) {
				fresh = append(fresh, m)
			}
		}
	}
	if p.len() > maxPlanCells {
		p.remove(fresh)
		return errPlanFull
	}
	return nil
}

// forget drops up to so many of the moves that closed before a time.
func (p *plan) forget(oldest int64, most int) {
	var past []admin.CellMove
	for m := range from(p.byWindow, earliestOf(0)) {
		if m.ClosesUnixMs >= oldest || len(past) == most {
			break
		}
		past = append(past, m)
	}
	p.remove(past)
}

// WithdrawPart takes out of the plan one quota of what a filter picks, and says where the next part begins.
// A session that is staged already keeps its grant, which does no harm.
func (s *State) WithdrawPart(r *admin.WithdrawPart) *admin.Withdrawn {
	p, f, start := &s.plan, r.Filter, r.From
	if f.To == 0 && f.OpensUnixMs == 0 && len(f.Cells) == 0 {
		*p = plan{}
	}
	if r.Number == 0 {
		start = earliestOf(0)
	}
	var picked []admin.CellMove
	answer, left := &admin.Withdrawn{}, quota.Whole()
	for m := range p.candidates(f.Cells, start) {
		if !left.Any() {
			answer.More, answer.Next = true, m
			break
		}
		if !f.PicksWindow(m.To, m.OpensUnixMs) {
			left.Look()
			continue
		}
		left.Change()
		picked = append(picked, m)
	}
	p.remove(picked)
	return answer
}

// candidates lists the moves of some cells, or of all if none is given, by cell and from one move on.
func (p *plan) candidates(cells []session.Cell, start admin.CellMove) iter.Seq[admin.CellMove] {
	if len(cells) == 0 {
		return from(p.byCell, start)
	}
	return func(yield func(admin.CellMove) bool) {
		for _, cell := range slices.Compact(slices.Sorted(slices.Values(cells))) {
			first := earliestOf(cell)
			if lessByCell(first, start) {
				first = start
			}
			for m := range from(p.byCell, first) {
				if m.Cell != cell {
					break
				}
				if !yield(m) {
					return
				}
			}
		}
	}
}

// Withdraw makes a whole withdrawal at once. Only a node that has yet to learn of level.V4 asks for that.
func (s *State) Withdraw(filter admin.MoveFilter) {
	if !s.AtLevel(level.V4) {
		s.plan.old.withdraw(filter)
		return
	}
	part := &admin.WithdrawPart{Filter: filter}
	for done := s.WithdrawPart(part); done.More; done = s.WithdrawPart(part) {
		part.Follow(done)
	}
}

// Moves returns one page of the plan, which may be empty and not the last. A move may go on in the next page.
func (s *State) Moves(r *admin.ListMoves) (page admin.MovePage) {
	if !s.AtLevel(level.V4) {
		return s.plan.old.page(r)
	}
	after := earliestOf(0)
	if r.After != nil {
		after = admin.CellMoveOf(r.After, slices.Max(append([]session.Cell{0}, r.After.Cells...)))
	}
	wanted := slices.Sorted(slices.Values(r.Filter.Cells))
	looked, cells, last := 0, 0, after
	for m := range from(s.plan.byWindow, after) {
		if m == after && r.After != nil && len(r.After.Cells) > 0 {
			continue
		}
		if looked == quota.Looks() || cells == admin.MaxBatch {
			page.Next = &appendCell(nil, last)[0]
			break
		}
		looked, last = looked+1, m
		if _, named := slices.BinarySearch(wanted, m.Cell); r.Filter.PicksWindow(m.To, m.OpensUnixMs) && (named || len(wanted) == 0) {
			page.Moves, cells = appendCell(page.Moves, m), cells+1
		}
	}
	return page
}

// appendCell adds a cell to the last of some moves, or else starts one for its window.
func appendCell(moves []session.Move, m admin.CellMove) []session.Move {
	if n := len(moves); n == 0 || admin.CellMoveOf(&moves[n-1], m.Cell) != m {
		moves = append(moves, session.Move{To: m.To, OpensUnixMs: m.OpensUnixMs, ClosesUnixMs: m.ClosesUnixMs})
	}
	last := &moves[len(moves)-1]
	last.Cells = append(last.Cells, m.Cell)
	return moves
}

// outlook is what the plan says of one cell at one time.
type outlook struct {
	closedUnixMs int64          // when its last window closed, or zero
	next         admin.CellMove // to core zero if it has none
}

func (s *State) outlook(cell session.Cell, unixMs int64) (o outlook) {
	if s.plan.byCell == nil {
		return s.plan.old.outlook(cell, unixMs)
	}
	firstOpen := earliestOf(cell)
	firstOpen.ClosesUnixMs = unixMs + 1
	s.plan.byCell.Descend(firstOpen, func(m admin.CellMove) bool {
		if m.Cell == cell {
			o.closedUnixMs = m.ClosesUnixMs
		}
		return false
	})
	s.plan.byCell.Ascend(firstOpen, func(m admin.CellMove) bool {
		if m.Cell == cell {
			o.next = m
		}
		return false
	})
	return o
}

func (p *plan) code(c *wire.Codec) {
	if !c.Since(4) {
		p.old.code(c)
		return
	}
	var moves []session.Move
	for m := range from(p.byWindow, earliestOf(0)) {
		moves = appendCell(moves, m)
	}
	wire.List(c, &moves, (*session.Move).Code)
	for i := 0; c.Reading() && i < len(moves); i++ {
		p.addAll(&moves[i])
	}
}
