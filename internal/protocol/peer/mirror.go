package peer

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Mirror gives a gateway node's sibling the uplink counts that have risen since the last one.
type Mirror struct {
	Latest frame.Incarnation // of the sender
	At     mono.Time         // on the sender's clock, as all times here. It names the batch.
	Homes  []MirroredHome    // every home that the sender has counts for
}

// MirroredHome is the part of a Mirror that is for one home.
type MirroredHome struct {
	Shard        session.ShardID
	LoggedBefore mono.Time // the home has logged all that was counted before then
	Uplinks      []Uplink
}

// Code implements wire.Coder.
func (m *Mirror) Code(c *wire.Codec) {
	m.Latest.Code(c)
	wire.Int(c, &m.At)
	wire.List(c, &m.Homes, func(h *MirroredHome, c *wire.Codec) {
		wire.Int(c, &h.Shard)
		wire.Int(c, &h.LoggedBefore)
		wire.List(c, &h.Uplinks, (*Uplink).Code)
	})
}

// Mirrored confirms the latest Mirror that a sibling has had. Its repeats show that the sibling runs.
type Mirrored struct {
	Of, By frame.Incarnation
	At     mono.Time
}

// Code implements wire.Coder.
func (m *Mirrored) Code(c *wire.Codec) {
	m.Of.Code(c)
	m.By.Code(c)
	wire.Int(c, &m.At)
}

// SiblingReceipts gives a home the mirrored counts of a gateway node that has fallen silent. Latest and Number are the sender's own.
type SiblingReceipts struct {
	LateReceipts
	Of session.NodeID // that made the counts
}

// Code implements wire.Coder.
func (m *SiblingReceipts) Code(c *wire.Codec) {
	m.LateReceipts.Code(c)
	wire.Int(c, &m.Of)
}
