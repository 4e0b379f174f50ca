package peer

import "baton/internal/base/wire"

// Reckon is a home's request for all the counts that a core or a gateway node has so far. A core gets it in its feed.
type Reckon struct {
	Number uint64
	Urgent bool // a phone is waiting
}

// Code implements wire.Coder.
func (m *Reckon) Code(c *wire.Codec) {
	wire.Int(c, &m.Number)
	c.Bool(&m.Urgent)
}

// Reckoned answers a Reckon. A core puts it behind those counts in its stream. A gateway node sends it once the home has logged them.
type Reckoned struct{ Number uint64 }

// Code implements wire.Coder.
func (m *Reckoned) Code(c *wire.Codec) { wire.Int(c, &m.Number) }
