package admin

import (
	"encoding/gob"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// MoveFilter picks moves, or some of their cells, out of a coverage plan. A field that is zero picks all.
type MoveFilter struct {
	To          session.CoreID
	OpensUnixMs int64
	Cells       []session.Cell
}

// Split returns those of a move's cells that f picks, and the rest.
func (f MoveFilter) Split(m session.Move) (picked, rest []session.Cell) {
	if f.To != 0 && f.To != m.To || f.OpensUnixMs != 0 && f.OpensUnixMs != m.OpensUnixMs {
		return nil, m.Cells
	}
	for _, cell := range m.Cells {
		if len(f.Cells) == 0 || slices.Contains(f.Cells, cell) {
			picked = append(picked, cell)
		} else {
			rest = append(rest, cell)
		}
	}
	return picked, rest
}

// ListMoves reads a serving shard's coverage plan, in the order of session.CompareMoves.
type ListMoves struct {
	Filter MoveFilter
	After  *session.Move // MovePage.Next of the page before
	// FromNow asks for a first page that begins after the moves that have closed by the shard's time. The previous release goes by After.
	FromNow bool
}

// MovePage answers ListMoves.
type MovePage struct {
	Moves []session.Move
	Next  *session.Move // nil on the last page
}

// Withdraw takes moves out of a serving shard's coverage plan. Send it to every shard of the core.
type Withdraw struct{ Filter MoveFilter }

// Code implements wire.Coder.
func (r *Withdraw) Code(c *wire.Codec) {
	wire.Int(c, &r.Filter.To)
	wire.Int(c, &r.Filter.OpensUnixMs)
	wire.Ints(c, &r.Filter.Cells)
}

func (ListMoves) answer() (a MovePage) { return a }
func (Withdraw) answer() (a Done)      { return a }

func init() {
	gob.Register(ListMoves{})
	gob.Register(MovePage{})
	gob.Register(Withdraw{})
}
