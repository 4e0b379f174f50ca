package peer

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// MaxTalkers is the most in one Talkers, which then fits a datagram.
const MaxTalkers = 80

// Talkers tells a gateway node whose phones the data network is sending voice to, by another node. It bears only on the figures of calls.
type Talkers struct{ Talkers []Talker }

// Talker is a far end that has sent a phone voice without a pause, for some time up to now.
type Talker struct {
	Phone, Far session.Address
	For        time.Duration // in whole milliseconds
}

// Code implements wire.Coder.
func (m *Talkers) Code(c *wire.Codec) {
	wire.List(c, &m.Talkers, func(t *Talker, c *wire.Codec) {
		wire.Int(c, &t.Phone)
		wire.Int(c, &t.Far)
		ms := uint32(t.For / time.Millisecond)
		wire.Int(c, &ms)
		t.For = time.Duration(ms) * time.Millisecond
	})
	if len(m.Talkers) > MaxTalkers {
		c.Fail()
	}
}
