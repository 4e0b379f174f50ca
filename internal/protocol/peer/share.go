package peer

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// ShareRequest asks another replica of the sender's shard for what is left of its lease from a home.
type ShareRequest struct {
	Home    session.ShardID
	Boot    uint64    // tells this life of the process from its others
	AskedAt mono.Time // on the sender's clock
}

// SharedLease answers a ShareRequest.
type SharedLease struct {
	ShareRequest
	Left    time.Duration   // counted from AskedAt
	FeedEnd stream.Position // it counts once the home's feed is applied up to here
}

// Code implements wire.Coder.
func (m *ShareRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Home)
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.AskedAt)
}

// Code implements wire.Coder.
func (m *SharedLease) Code(c *wire.Codec) {
	m.ShareRequest.Code(c)
	wire.Int(c, &m.Left)
	wire.Int(c, &m.FeedEnd)
}
