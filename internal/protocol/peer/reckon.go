package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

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

// AskFlushed asks an edge whether it has handed in all its counts of a session, up to an epoch that has ended. Only its home does.
type AskFlushed struct{ session.Ref }

// Flushed says that it has, or has lost them. Until then the edge does not answer.
type Flushed struct{ session.Ref }
