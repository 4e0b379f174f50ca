package admin

import (
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A home keeps a queue of notices, numbered from 0, for one sender of webhooks. They came with level 4.

// Notice says that a subscriber's bill has crossed one of its plan's thresholds.
type Notice struct {
	IMSI      session.IMSI
	MSISDN    session.MSISDN
	Percent   uint8  // of the month's allowance that is used; zero for a low balance
	LeftBytes uint64 // of that allowance or balance
	UnixMs    int64
	// These name it, with the time. It keeps them in a restored federation.
	MadeBy session.ShardID
	MadeAt uint64 // its position there
}

// NoticesAtOnce is the most in a NoticePage.
const NoticesAtOnce = 256

// ReadNotices asks for the oldest from a position on.
type ReadNotices struct{ From uint64 }

// NoticePage answers it.
type NoticePage struct {
	First   uint64 // the position of Notices[0]
	Notices []Notice
}

// CommitNotices drops those before a position.
type CommitNotices struct {
	Position uint64
	Again    []uint64 // from level 5: the positions among those that go to the back of the queue instead
}

// LoadNotices gives a closed shard some from a backup. One that comes twice is sent twice, under one name.
type LoadNotices struct{ Notices []Notice }

func (LoadNotices) answer() (a Done)       { return a }
func (ReadNotices) answer() (a NoticePage) { return a }
func (CommitNotices) answer() (a Done)     { return a }

func init() {
	for _, v := range []any{ReadNotices{}, NoticePage{}, CommitNotices{}, LoadNotices{}} {
		gob.Register(v)
	}
}

// Code implements wire.Coder.
func (n *Notice) Code(c *wire.Codec) {
	c.Fixed(n.IMSI[:])
	c.Fixed(n.MSISDN[:])
	wire.Int(c, &n.Percent)
	wire.Int(c, &n.LeftBytes)
	wire.Int(c, &n.UnixMs)
	wire.Int(c, &n.MadeBy)
	wire.Int(c, &n.MadeAt)
}

// Code implements wire.Coder.
func (r *LoadNotices) Code(c *wire.Codec) { wire.List(c, &r.Notices, (*Notice).Code) }

// Code implements wire.Coder.
func (r *CommitNotices) Code(c *wire.Codec) {
	wire.Int(c, &r.Position)
	if len(r.Again) > 0 || c.Reading() && c.More() {
		wire.Ints(c, &r.Again)
	}
}
