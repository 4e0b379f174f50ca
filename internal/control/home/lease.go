package home

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

const (
	// echoWindow is how old an answer may be and still show that the holder hears this leader.
	echoWindow = 1500 * time.Millisecond
	// takeoverMargin covers a deposed leader, which renews for at most half a
	// second after a quorum last heard it.
	takeoverMargin = time.Second
	// driftDivisor allows two monotonic clocks to differ in rate by one part in this many.
	driftDivisor = 1000
)

// SetExpired records that a holder's lease has ended, or that it is being renewed again.
// No renewal is given from the proposal of an expiry until its reversal is applied.
type SetExpired struct {
	Shard   session.ShardID
	Expired bool
}

// Code implements wire.Coder.
func (e *SetExpired) Code(c *wire.Codec) {
	wire.Int(c, &e.Shard)
	c.Bool(&e.Expired)
}

// SetExpired applies the command.
func (s *State) SetExpired(e *SetExpired) { s.holder(e.Shard).expired = e.Expired }

// leaseClock is the leader's view of one holder's lease.
type leaseClock struct {
	renewedAt mono.Time
	// expired is what the log will say once this leader's proposals are applied.
	expired bool
}

// clock returns a holder's lease. A new leader assumes that every lease was just renewed.
func (l *Leader) clock(shard session.ShardID) *leaseClock {
	c := l.leases[shard]
	if c == nil {
		h := l.state.holderOf[shard]
		c = &leaseClock{renewedAt: l.since, expired: h != nil && h.expired}
		l.leases[shard] = c
	}
	return c
}

// Renew answers a request for a lease. The caller must hold a quorum.
func (l *Leader) Renew(now mono.Time, from session.NodeID, r *peer.LeaseRequest) {
	shard := from.Shard()
	answer := &peer.LeaseAnswer{Boot: r.Boot, AskedAt: r.AskedAt, Echo: peer.Echo{Term: l.term, At: now}}
	if age := now.Sub(r.Echo.At); r.Echo.Term == l.term && age >= 0 && age <= echoWindow {
		c, h := l.clock(shard), l.state.holderOf[shard]
		logged := h != nil && h.expired
		if c.expired && logged {
			c.expired = false
			l.post.Propose(&SetExpired{Shard: shard}, true)
		}
		if !c.expired {
			c.renewedAt = now
			answer.Renewed, answer.FeedEnd = !logged, l.state.streams.End(feedKey(shard))
		}
	}
	l.post.ToNode(from, answer)
}

func (l *Leader) expireLeases(now mono.Time) {
	lease := l.state.grounds.Lease
	for _, h := range l.state.holders {
		c := l.clock(h.shard)
		if !c.expired && !h.expired && now.Sub(c.renewedAt) > lease+lease/driftDivisor+takeoverMargin {
			c.expired = true
			l.post.Propose(&SetExpired{Shard: h.shard, Expired: true}, true)
		}
	}
}
