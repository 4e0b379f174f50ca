package session

import "baton/internal/base/wire"

// Move is one line of a core's coverage plan: between the two times, To also
// covers these cells, and afterwards this core does not. The times are wall
// clock hints that say when to stage; no promise depends on them.
type Move struct {
	Cells        []Cell
	To           CoreID
	OpensUnixMs  int64
	ClosesUnixMs int64
}

// Code implements wire.Coder.
func (m *Move) Code(c *wire.Codec) {
	wire.Ints(c, &m.Cells)
	wire.Int(c, &m.To)
	wire.Int(c, &m.OpensUnixMs)
	wire.Int(c, &m.ClosesUnixMs)
}
