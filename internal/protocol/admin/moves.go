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

// PicksWindow reports whether f picks the moves to a core that open at a time, of the cells that it names.
func (f MoveFilter) PicksWindow(to session.CoreID, opensUnixMs int64) bool {
	return (f.To == 0 || f.To == to) && (f.OpensUnixMs == 0 || f.OpensUnixMs == opensUnixMs)
}

// Split returns those of a move's cells that f picks, and the rest.
func (f MoveFilter) Split(m session.Move) (picked, rest []session.Cell) {
	if !f.PicksWindow(m.To, m.OpensUnixMs) {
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

// Withdraw is a whole withdrawal in one log entry, for a federation below level.V4.
type Withdraw struct{ Filter MoveFilter }

// Code implements wire.Coder.
func (r *Withdraw) Code(c *wire.Codec) { r.Filter.code(c) }

func (f *MoveFilter) code(c *wire.Codec) {
	wire.Int(c, &f.To)
	wire.Int(c, &f.OpensUnixMs)
	wire.Ints(c, &f.Cells)
}

// CellMove is one cell's part in a session.Move.
type CellMove struct {
	ClosesUnixMs, OpensUnixMs int64
	Cell                      session.Cell
	To                        session.CoreID
}

// CellMoveOf returns a cell's part in a move.
func CellMoveOf(m *session.Move, cell session.Cell) CellMove {
	return CellMove{ClosesUnixMs: m.ClosesUnixMs, OpensUnixMs: m.OpensUnixMs, Cell: cell, To: m.To}
}

// Code implements wire.Coder.
func (m *CellMove) Code(c *wire.Codec) {
	wire.Int(c, &m.ClosesUnixMs)
	wire.Int(c, &m.OpensUnixMs)
	wire.Int(c, &m.Cell)
	wire.Int(c, &m.To)
}

// WithdrawPart takes moves out of a serving shard's coverage plan, as many as one log entry may.
// Send it to every shard of the core, and follow it with further parts until no more is left.
type WithdrawPart struct {
	Filter MoveFilter
	Number int      // from zero
	From   CellMove // in all but the first
}

// Follow makes r the part that follows an answer.
func (r *WithdrawPart) Follow(done *Withdrawn) { r.Number, r.From = r.Number+1, done.Next }

// Code implements wire.Coder.
func (r *WithdrawPart) Code(c *wire.Codec) {
	r.Filter.code(c)
	wire.Int(c, &r.Number)
	r.From.Code(c)
}

// Withdrawn answers WithdrawPart.
type Withdrawn struct {
	More bool
	Next CellMove
}

// Code implements wire.Coder.
func (a *Withdrawn) Code(c *wire.Codec) {
	c.Bool(&a.More)
	a.Next.Code(c)
}

func (WithdrawPart) answer() (a Withdrawn) { return a }
func (ListMoves) answer() (a MovePage)     { return a }
func (Withdraw) answer() (a Done)          { return a }

func init() {
	gob.Register(ListMoves{})
	gob.Register(MovePage{})
	gob.Register(Withdraw{})
	gob.Register(WithdrawPart{})
	gob.Register(Withdrawn{})
}
