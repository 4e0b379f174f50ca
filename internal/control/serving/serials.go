package serving

import (
	"cmp"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// ReserveSerials sets a block of the serials of NGAP IDs aside for one of the core's edges. So an edge that has lost its disk
// gives out no ID that a gNB may still hold.
type ReserveSerials struct {
	peer.AskSerials
	Edge session.NodeID
}

// Code implements wire.Coder.
func (m *ReserveSerials) Code(c *wire.Codec) {
	m.AskSerials.Code(c)
	wire.Int(c, &m.Edge)
}

// serials has each edge's latest block.
type serials map[session.NodeID]peer.Serials

func (s *serials) code(c *wire.Codec) {
	wire.Map(c, (*map[session.NodeID]peer.Serials)(s), (*peer.Serials).Code)
}

// ReserveSerials applies the command, and returns its answer. A repeat gets the same block.
// If neither the core nor the edge knows of a serial, the first is random: both may have been founded anew.
func (s *State) ReserveSerials(c *ReserveSerials) *peer.Serials {
	last, known := s.serials[c.Edge]
	if known && last.Number == c.Number {
		return &last
	}
	next := peer.Serials{Number: c.Number, After: cmp.Or(c.Used, peer.RandomSerial(c.Number))}
	if known {
		next.After = max(c.Used, last.After+peer.SerialsPerBlock)
	}
	if s.serials == nil {
		s.serials = serials{}
	}
	s.serials[c.Edge] = next
	return &next
}
