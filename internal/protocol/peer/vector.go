package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// AskVector asks a session's home for a challenge that only the subscriber's SIM can answer. The session is not touched.
type AskVector struct {
	Session session.ID
	Number  uint64 // the edge's name for the request
}

// Code implements wire.Coder.
func (m *AskVector) Code(c *wire.Codec) {
	wire.Int(c, &m.Session)
	wire.Int(c, &m.Number)
}

// Vector answers it. It is enough to check the SIM's answer, but not to make that, or any key (TS 33.501 6.1.3.2).
type Vector struct {
	AskVector
	RAND, AUTN, HXRESStar [16]byte
}

// Code implements wire.Coder.
func (m *Vector) Code(c *wire.Codec) {
	m.AskVector.Code(c)
	c.Fixed(m.RAND[:])
	c.Fixed(m.AUTN[:])
	c.Fixed(m.HXRESStar[:])
}
