package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// This is the other end of mirror.go. A node keeps a sibling's counts until that says they are logged, and hands them in
// itself if the sibling falls silent or restarts. Counts merge by maximum, so that is harmless if it had only stalled.

const (
	handInAfter = time.Second
	// A confirmation is repeated, so that a sibling whose batches are lost can tell that from this node's death.
	confirmEvery = mirrorEvery * 3 / 2
	confirmFor   = 10 * time.Second
)

// keptMirror is what a node keeps for one sibling.
type keptMirror struct {
	latest      frame.Incarnation
	batch       mono.Time // the name of its last
	heardAt     mono.Time
	confirmedAt mono.Time
	homes       map[session.ShardID]*keptHome
}

// keptHome is a sibling's counts for one home. The older generation is dropped whole once it is logged, and the newer takes its place.
type keptHome struct{ older, newer generation }

type generation struct {
	counts    map[countName]step
	firstAt   mono.Time // when the first came
	lastBatch mono.Time // on the sibling's clock
}

type countName struct {
	session session.ID
	life    frame.Life
	credit  session.Version
}

func (a countName) compare(b countName) int {
	return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.life, b.life), cmp.Compare(a.credit, b.credit))
}

// takeMirror takes a sibling's batch. A node that is about to stop confirms none.
func (g *Gateway) takeMirror(now mono.Time, from session.NodeID, m *peer.Mirror) {
	if g.stop.closed || m.Latest.Gateway() != from || !g.links.Topology.AreSiblings(g.links.Self, from) {
		return
	}
	g.confirm(now, g.counts.keep(now, m))
}

func (c *counts) keep(now mono.Time, m *peer.Mirror) *keptMirror {
	r := c.keptFor(m.Latest.Gateway())
	if r.latest != m.Latest {
		c.handInAll(r)
	}
	r.latest, r.batch, r.heardAt = m.Latest, m.At, now
	for _, shard := range slices.Sorted(maps.Keys(r.homes)) {
		if !slices.ContainsFunc(m.Homes, func(h peer.MirroredHome) bool { return h.Shard == shard }) { // its counts have gone to an heir
			c.handIn(r, shard)
		}
	}
	for _, part := range m.Homes {
		if r.homes[part.Shard] == nil {
			r.homes[part.Shard] = &keptHome{}
		}
		r.homes[part.Shard].take(now, m, part)
	}
	return r
}

func (h *keptHome) take(now mono.Time, m *peer.Mirror, part peer.MirroredHome) {
	for range 2 {
		if len(h.older.counts) == 0 || h.older.lastBatch < part.LoggedBefore {
			clear(h.older.counts)
			h.older, h.newer = h.newer, h.older
		}
	}
	if len(part.Uplinks) == 0 {
		return
	}
	newer := &h.newer
	if newer.counts == nil {
		newer.counts = map[countName]step{}
	}
	if len(newer.counts) == 0 {
		newer.firstAt = now
	}
	newer.lastBatch = m.At
	for _, u := range part.Uplinks {
		newer.counts[countName{u.Session(part.Shard), m.Latest.Life() - u.Before, u.Credit}] = step{bytes: u.Bytes, epoch: u.Epoch, at: now}
	}
}

// since returns when the oldest count came that is still kept, or mono.Never.
func (h *keptHome) since() mono.Time {
	switch {
	case h == nil:
	case len(h.older.counts) > 0:
		return h.older.firstAt
	case len(h.newer.counts) > 0:
		return h.newer.firstAt
	}
	return mono.Never
}

func (g *Gateway) confirm(now mono.Time, r *keptMirror) {
	r.confirmedAt = now
	g.mesh.Send(now, r.latest.Gateway(), mesh.Urgent, peer.GatewayMessage(&peer.Mirrored{Of: r.latest, By: g.phones.current, At: r.batch}))
}

// watchSiblings hands in the counts of those that are silent, and returns when to call it again.
func (g *Gateway) watchSiblings(now mono.Time) mono.Time {
	next := mono.Never
	for _, r := range g.counts.kept {
		silence := now.Sub(r.heardAt)
		if silence >= handInAfter {
			g.counts.handInAll(r)
		}
		if silence < confirmFor && !g.stop.closed {
			if now.Sub(r.confirmedAt) >= confirmEvery {
				g.confirm(now, r)
			}
			next = min(next, r.confirmedAt.Add(confirmEvery))
		}
	}
	return next
}

func (c *counts) keptFor(node session.NodeID) *keptMirror {
	for _, r := range c.kept {
		if r.latest.Gateway() == node {
			return r
		}
	}
	r := &keptMirror{homes: map[session.ShardID]*keptHome{}}
	c.kept = append(c.kept, r)
	return r
}

// keptSince returns when the oldest count came that is kept for a sibling and a home, or mono.Never.
func (c *counts) keptSince(home session.ShardID) mono.Time {
	since := mono.Never
	for _, r := range c.kept {
		since = min(since, r.homes[home].since())
	}
	return since
}

func (c *counts) handInAll(r *keptMirror) {
	for _, shard := range slices.Sorted(maps.Keys(r.homes)) {
		c.handIn(r, shard)
	}
}

// handIn has a sibling's counts for one home sent as this node's own are. They go first, being the oldest.
func (c *counts) handIn(r *keptMirror, shard session.ShardID) {
	kept := r.homes[shard]
	delete(r.homes, shard)
	since, values := kept.since(), map[countName]step{}
	maps.Copy(values, kept.older.counts)
	maps.Copy(values, kept.newer.counts)
	byHome := map[session.ShardID][]*tally{}
	for _, name := range slices.SortedFunc(maps.Keys(values), countName.compare) {
		value, home := values[name], c.issuers.Of(name.session)
		byHome[home] = append(byHome[home], &tally{
			Ack:     frame.Ack{By: frame.GatewayIncarnation(r.latest.Gateway(), name.life), Credit: name.credit, Taken: value.bytes},
			session: name.session, epoch: value.epoch, foreign: true, waiting: true, home: home, lastAt: value.at,
		})
	}
	for _, home := range slices.Sorted(maps.Keys(byHome)) {
		h := c.home(home)
		roseAt := min(since, h.unloggedSince())
		for _, t := range byHome[home] {
			t.roseAt = roseAt
		}
		h.waiting = append(byHome[home], h.waiting...)
	}
}
