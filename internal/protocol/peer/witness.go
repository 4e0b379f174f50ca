package peer

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// These bring a subscriber's history what a phone, an edge or a serving core has witnessed. They came with level 6.

// Witnessed is a report that a serving core has logged, as an entry of the counts stream.
type Witnessed struct {
	Session session.ID
	UnixMs  int64 // when it began, by the home's clock
	radio.Stay
}

// Code implements wire.Coder.
func (m *Witnessed) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.UnixMs)
	m.Stay.Code(c)
}

// EdgeAliveEvery is how often an edge sends an EdgeAlive to each shard of its core, by one replica after another.
const EdgeAliveEvery = 50 * time.Millisecond

// EdgeAlive says that an edge runs, and for how long it has without a restart or a stall.
type EdgeAlive struct {
	For    time.Duration
	Afresh bool // it began that run with no records, so any call that it had is lost
}

// Code implements wire.Coder.
func (m *EdgeAlive) Code(c *wire.Codec) {
	wire.Int(c, &m.For)
	c.Bool(&m.Afresh)
}

// EdgeSilent is a leader's word to its shard's packet paths that it did not hear an edge for some time.
type EdgeSilent struct {
	Radio       session.Endpoint // the edge's
	Ago, Length time.Duration
	Lasting     bool
	Stopped     bool // the edge is back, and says itself that it did not run
	Afresh      bool // and that it has lost its calls
}

// Code implements wire.Coder.
func (m *EdgeSilent) Code(c *wire.Codec) {
	wire.Int(c, &m.Radio)
	wire.Int(c, &m.Ago)
	wire.Int(c, &m.Length)
	c.Bool(&m.Lasting)
	c.Bool(&m.Stopped)
	c.Bool(&m.Afresh)
}
