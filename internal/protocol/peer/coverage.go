package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// AskCoverage is an edge's request to a node of its own core, for the part of the coverage plan that is near.
type AskCoverage struct{}

// Code implements wire.Coder.
func (*AskCoverage) Code(*wire.Codec) {}

// Coverage answers AskCoverage. Its times are hints, as in the plan itself.
type Coverage struct {
	UnixMs int64 // what the shard's clock read, so that an edge needs none
	Moves  []session.Move
}

// Code implements wire.Coder.
func (m *Coverage) Code(c *wire.Codec) {
	wire.Int(c, &m.UnixMs)
	wire.List(c, &m.Moves, (*session.Move).Code)
}
