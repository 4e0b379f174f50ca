package home

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/stream"
)

// This file is what a home does about the shards that have gone: it gives no new session
// to an anchor that is silent, and takes back the sessions of an owner that stays away.

const (
	// The leader asks an anchor for an acknowledgement once it has been quiet for probeEvery.
	probeEvery  = 300 * time.Millisecond
	silentAfter = 1500 * time.Millisecond

	// reclaimAfter is how long after its lease has ended an owner keeps its sessions. Until then they
	// come back into service with the link. Afterwards each phone has to notice, and resume.
	reclaimAfter = 10 * time.Minute
	// reclaimRows is how many subscribers the leader looks at in a tick.
	reclaimRows = 1024
)

// SetSilent records that an anchor has stopped answering this home, or answers again.
type SetSilent struct {
	Anchor session.ShardID
	Silent bool
}

// Code implements wire.Coder.
func (m *SetSilent) Code(c *wire.Codec) {
	wire.Int(c, &m.Anchor)
	c.Bool(&m.Silent)
}

// SetSilent applies the command.
func (as *addresses) SetSilent(m *SetSilent) { as.silent[m.Anchor] = m.Silent }

// anchorClock is the leader's view of one anchor.
type anchorClock struct {
	heardAt, probedAt mono.Time
	silent            bool // what the log will say once this leader's proposals are applied
	placing           int  // sessions that it has been chosen for, on their way into the log
}

func (l *Leader) anchorClock(anchor session.ShardID) *anchorClock {
	c := l.anchors[anchor]
	if c == nil {
		c = &anchorClock{heardAt: l.since, silent: l.state.Addresses.silent[anchor]}
		l.anchors[anchor] = c
	}
	return c
}

// Acknowledged notes that a shard has answered its feed.
func (l *Leader) Acknowledged(now mono.Time, by session.ShardID) {
	c := l.anchorClock(by)
	c.heardAt = now
	if c.silent {
		c.silent = false
		l.post.Propose(&SetSilent{Anchor: by}, true)
	}
}

func (l *Leader) probeAnchors(now mono.Time) {
	for _, share := range l.state.Addresses.shares {
		anchor := share.anchor
		c := l.anchorClock(anchor)
		if anchor == l.state.self {
			continue
		}
		l.probe(now, anchor)
		if !c.silent && c.probedAt.Sub(c.heardAt) >= silentAfter {
			c.silent = true
			l.post.Propose(&SetSilent{anchor, true}, true)
		}
	}
}

// probe asks a shard for an acknowledgement if it has been quiet.
func (l *Leader) probe(now mono.Time, shard session.ShardID) {
	c := l.anchorClock(shard)
	if now.Sub(max(c.heardAt, c.probedAt)) < probeEvery {
		return
	}
	c.probedAt = now
	l.post.ToLeader(shard, &stream.Batch{Lane: stream.Feed})
}

// Reclaim takes a session from an owner whose lease has ended, although no phone has asked for it.
type Reclaim struct{ session.Ref }

// Reclaim applies the command. The session is parked, and so ends unless its phone resumes it.
func (mb *mobility) Reclaim(r *Reclaim, unixMs int64) {
	l := mb.sessions.Get(r.ID)
	if l == nil || l.epoch != r.Epoch || l.owner == 0 || !mb.feeds.holder(l.owner).servesNothing() {
		return
	}
	l.waiter = nil // a phone that still waited would have been served when it last asked
	mb.takeFromExpired(l, unixMs)
	mb.serveWaiter(l, unixMs)
}

// reclaim takes one step of the round of all sessions, while any core's lease has expired.
func (l *Leader) reclaim() {
	st := l.state
	if !slices.ContainsFunc(st.Feeds.holders, func(h *holder) bool { return h.expired }) {
		return
	}
	for range min(reclaimRows, st.subscribers.rows) {
		l.reclaimRow = (l.reclaimRow + 1) % Row(st.subscribers.rows)
		s := st.sessions.Get(st.subscribers.at(l.reclaimRow).latest)
		if s == nil || s.owner == 0 || !st.Feeds.holderOf[s.owner].expired {
			continue
		}
		if s.terminated || st.Feeds.holderOf[s.owner].isLongAway() {
			l.post.Propose(&Reclaim{s.ref()}, false)
		}
	}
}
