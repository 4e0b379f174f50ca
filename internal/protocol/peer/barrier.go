package peer

import "baton/internal/base/wire"

// Barrier is in a core's feed. It asks for a BarrierReached behind all the usage that the core has saved for that home.
type Barrier struct{ Minute uint64 }

// Code implements wire.Coder.
func (m *Barrier) Code(c *wire.Codec) { wire.Int(c, &m.Minute) }

// BarrierReached answers a Barrier, in the counts stream.
type BarrierReached struct {
	Minute  uint64
	Records uint64 // the end of the usage stream, which a full ledger may hold up
}

// Code implements wire.Coder.
func (m *BarrierReached) Code(c *wire.Codec) {
	wire.Int(c, &m.Minute)
	wire.Int(c, &m.Records)
}
