package shard

import (
	"baton/internal/base/quota"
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
	// No more than a quota of them is on its way into the log.
	end := min(o.Passable(*proposed, l.s.status.Settled), o.First()+stream.Position(quota.Rows))
	if end > max(*proposed, o.First()) {
		*proposed = end
		l.add(&pass{o.Key.Peer, end}, true)
	}
}
