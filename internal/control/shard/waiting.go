package shard

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// pass logs that no replica can be serving what the waiting reports for a home, before a position, say has been given up.
type pass struct {
	home   session.ShardID
	before stream.Position
}

func (m *pass) Code(c *wire.Codec) {
	wire.Int(c, &m.home)
	wire.Int(c, &m.before)
}

// passSettled logs a pass for those of a home's waiting reports that may now go.
func (l *lead) passSettled(o *stream.Outbox) {
	proposed := of(l.passed, o.Key)
	if end := o.Passable(*proposed, l.s.status.Settled); end > max(*proposed, o.First()) {
		*proposed = end
		l.add(&pass{o.Key.Peer, end}, true)
	}
}
