package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// AskVector asks a session's home for a challenge that only the subscriber's SIM can answer. The session is not touched.
// The edge shows an epoch's secret, as for AskSecret, so the answer also tells it whether its copy of the session is the latest.
type AskVector struct {
	Held   session.Ref
	Number uint64 // the edge's name for the request
	Tag    session.Tag
}

// Code implements wire.Coder.
func (m *AskVector) Code(c *wire.Codec) {
	m.Held.Code(c)
	wire.Int(c, &m.Number)
	c.Fixed(m.Tag[:])
}

// Vector answers it. It is enough to check the SIM's answer, but not to make that (TS 33.501 6.1.3.2).
type Vector struct {
	AskVector
	Cause                 session.Cause // of a refusal
	RAND, AUTN, HXRESStar [16]byte
	LockedKAMF            [32]byte // see aka.LockKAMF
}

// Code implements wire.Coder.
func (m *Vector) Code(c *wire.Codec) {
	m.AskVector.Code(c)
	wire.Int(c, &m.Cause)
	c.Fixed(m.RAND[:])
	c.Fixed(m.AUTN[:])
	c.Fixed(m.HXRESStar[:])
	c.Fixed(m.LockedKAMF[:])
}

// KeeperVector answers an AskRescue, or an AskVector whose tag was made with the epoch's Claim.
type KeeperVector struct {
	Vector
	LockedKey session.Key // the epoch's CopyKey, LockedBy this vector's K_AMF
}

// Code implements wire.Coder.
func (m *KeeperVector) Code(c *wire.Codec) {
	m.Vector.Code(c)
	c.Fixed(m.LockedKey[:])
}
