package home

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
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
func (s *State) SetExpired(e *SetExpired) {
	h := s.Feeds.holder(e.Shard)
	if !e.Expired {
		h.away = 0
	}
	h.expired = e.Expired
	if h.expired { // it will apply its feed before it serves again
		left := s.quota()
		s.Addresses.stopAwaiting(h, s.Feeds.stopped(h), &left)
	}
}

// SetLongestLease records a length that no lease in force exceeds, and no renewal will until the next such entry.
// A new leader goes by it: its own federation file may have a shorter lease than its predecessor gave.
type SetLongestLease struct{ Length time.Duration }

// Code implements wire.Coder.
func (m *SetLongestLease) Code(c *wire.Codec) { wire.Int(c, &m.Length) }

// SetLongestLease applies the command.
func (fs *feeds) SetLongestLease(m *SetLongestLease) { fs.longestLease = m.Length }

// CodeLongestLease writes or reads the length that SetLongestLease has logged.
func (fs *feeds) CodeLongestLease(c *wire.Codec) { wire.Int(c, &fs.longestLease) }

// leaseEnd returns when the home may count a lease as ended.
func leaseEnd(renewedAt mono.Time, length time.Duration) mono.Time {
	return renewedAt.Add(length + length/driftDivisor + takeoverMargin)
}

// leaseLengths is what a leader knows of the lengths of its leases.
type leaseLengths struct {
	wanted       time.Duration // by the federation file
	proposed     time.Duration // what the log will say once this leader's proposals are applied
	inheritedEnd mono.Time     // of any lease that an earlier leader gave
	lastEnd      mono.Time     // of any lease at all
}

func newLeaseLengths(now mono.Time, s *State) leaseLengths {
	end := leaseEnd(now, cmp.Or(s.Feeds.longestLease, s.founding.Lease)) // the first release logged no length, and gave its file's
	return leaseLengths{wanted: s.founding.Lease, proposed: s.Feeds.longestLease, inheritedEnd: end, lastEnd: end}
}

// WantLease says how long renewals should be. A shorter length holds at once, and a longer one when it has been logged.
func (l *Leader) WantLease(length time.Duration) { l.lengths.wanted = length }

// logLongestLease brings the log to the wanted length, once no lease would outlast that.
func (l *Leader) logLongestLease(now mono.Time) {
	n := &l.lengths
	if n.proposed == l.state.Feeds.longestLease && n.proposed != n.wanted && n.lastEnd <= leaseEnd(now, n.wanted) {
		n.proposed = n.wanted
		l.post.Propose(&SetLongestLease{n.wanted}, true)
	}
}

// leaseClock is the leader's view of one holder's lease.
type leaseClock struct {
	end mono.Time
	// expired is what the log will say once this leader's proposals are applied.
	expired bool
	// fed is how much of its feed the holder has logged, and unfedSince when it first asked for a renewal with more waiting.
	fed        stream.Position
	unfedSince mono.Time
}

// Fed notes how much of its feed a holder has logged.
func (l *Leader) Fed(holder session.ShardID, next stream.Position) {
	l.giver.acked[holder] = next
	if c := l.leases[holder]; c != nil && next > c.fed {
		c.fed, c.unfedSince = next, 0
	}
}

// hung reports whether a holder that asks for a renewal has taken none of its feed for a whole lease.
// It cannot use the renewal, which would only keep its sessions from other cores for ever.
func (c *leaseClock) hung(now mono.Time, a *peer.LeaseAnswer) bool {
	if max(c.fed, a.Witness[stream.Feed].At) >= a.FeedEnd {
		c.unfedSince = 0
		return false
	}
	c.unfedSince = cmp.Or(c.unfedSince, now)
	return now.Sub(c.unfedSince) > a.Length
}

// clock returns a holder's lease. A new leader assumes that every lease was just renewed.
func (l *Leader) clock(shard session.ShardID) *leaseClock {
	c := l.leases[shard]
	if c == nil {
		h := l.state.Feeds.holderOf[shard]
		c = &leaseClock{end: l.lengths.inheritedEnd, expired: h != nil && h.expired}
		l.leases[shard] = c
	}
	return c
}

// Renew answers a request for a lease. The caller must hold a quorum.
func (l *Leader) Renew(now mono.Time, from session.NodeID, r *peer.LeaseRequest) {
	shard := from.Shard()
	answer := &peer.LeaseAnswer{
		Boot: r.Boot, AskedAt: r.AskedAt, Echo: peer.Echo{Term: l.term, At: now},
		Length:  min(l.lengths.wanted, l.lengths.proposed, l.state.Feeds.longestLease),
		FeedEnd: l.state.Feeds.end(shard), Witness: l.state.Feeds.streams.Witness(stream.Home, shard),
	}
	if age := now.Sub(r.Echo.At); r.Echo.Term == l.term && age >= 0 && age <= echoWindow && !l.clock(shard).hung(now, answer) {
		c, h := l.clock(shard), l.state.Feeds.holderOf[shard]
		logged := h != nil && h.expired
		if c.expired && logged {
			c.expired = false
			l.post.Propose(&SetExpired{Shard: shard}, true)
		}
		if !c.expired && answer.Length > 0 {
			c.end = max(c.end, leaseEnd(now, answer.Length))
			l.lengths.lastEnd = max(l.lengths.lastEnd, c.end)
			answer.Renewed = !logged
		}
	}
	l.post.ToNode(from, answer)
}

func (l *Leader) expireLeases(now mono.Time) {
	for _, h := range l.state.Feeds.holders {
		c := l.clock(h.shard)
		if !c.expired && !h.expired && now > c.end {
			c.expired = true
			l.post.Propose(&SetExpired{Shard: h.shard, Expired: true}, true)
		}
	}
}
