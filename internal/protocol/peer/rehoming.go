package peer

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Left is a home's last word to a core about a session that it has given away. The core must go by the taker's lease from now on.
type Left struct {
	ID    session.ID
	Taker session.ShardID
}

// Session implements FeedEntry.
func (e *Left) Session() session.ID { return e.ID }

// Code implements wire.Coder.
func (e *Left) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	wire.Int(c, &e.Taker)
}

// Adopted is the taker's first word about that session. The core reports to the taker from now on.
type Adopted struct {
	ID    session.ID
	Giver session.ShardID
}

// Session implements FeedEntry.
func (e *Adopted) Session() session.ID { return e.ID }

// Code implements wire.Coder.
func (e *Adopted) Code(c *wire.Codec) {
	wire.Int(c, &e.ID)
	wire.Int(c, &e.Giver)
}

// EndMarker is the core's last report to the giver. When that has forwarded it, the taker has all the reports that came before.
type EndMarker struct{ ID session.ID }

// Session returns the session that it is about.
func (r *EndMarker) Session() session.ID { return r.ID }

// Code implements wire.Coder.
func (r *EndMarker) Code(c *wire.Codec) { wire.Int(c, &r.ID) }

// Fragment is a part of a message from one home to another, in its feed. Only package home reads those.
type Fragment struct {
	Data []byte
	More bool
}

// Code implements wire.Coder.
func (e *Fragment) Code(c *wire.Codec) {
	c.Bytes(&e.Data)
	c.Bool(&e.More)
}

// FormattedFragment is a Fragment that says in which format its message is coded. That of a plain one is 4.
type FormattedFragment struct {
	Fragment
	Format uint8
}

// Code implements wire.Coder.
func (e *FormattedFragment) Code(c *wire.Codec) {
	e.Fragment.Code(c)
	wire.Int(c, &e.Format)
}
