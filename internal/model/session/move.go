package session

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
)

// Move is one line of a core's coverage plan: between the two times, To also
// covers these cells, and afterwards this core does not. The times are wall
// clock hints that say when to stage; no promise depends on them.
type Move struct {
	Cells        []Cell
	To           CoreID
	OpensUnixMs  int64
	ClosesUnixMs int64
}

// CompareMoves orders moves by their closing, and calls two equal only if they are the same.
func CompareMoves(a, b Move) int {
	return cmp.Or(cmp.Compare(a.ClosesUnixMs, b.ClosesUnixMs), cmp.Compare(a.OpensUnixMs, b.OpensUnixMs),
		cmp.Compare(a.To, b.To), slices.Compare(a.Cells, b.Cells))
}

// SortMoves sorts moves in place, and returns them without repeats.
func SortMoves(moves []Move) []Move {
	slices.SortFunc(moves, CompareMoves)
	return slices.CompactFunc(moves, func(a, b Move) bool { return CompareMoves(a, b) == 0 })
}

// Code implements wire.Coder.
func (m *Move) Code(c *wire.Codec) {
	wire.Ints(c, &m.Cells)
	wire.Int(c, &m.To)
	wire.Int(c, &m.OpensUnixMs)
	wire.Int(c, &m.ClosesUnixMs)
}
