package home

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Only an edge knows how much of its last downlink it has sent on. One that is dead looks like one that is cut off, and will have that
// billed however late it returns. So no time frees that credit. The home asks the edge until it has handed its counts in, or has
// been retired. A hold waits for that, and so does a reserved slice: see phone/slice.go.
//
// An edge may have forwarded some of its epoch's packets to the next. So the cores' figures are dropped only when all have answered.

const (
	// flushesPerBeat bounds the questions to one edge, which may be away for long.
	flushesPerBeat = 256
	// silentKept is how many silent sources a session remembers.
	silentKept = 16
	// flushAwaitedFor outlasts the time between two of a slice's questions.
	flushAwaitedFor = 10 * time.Second
)

// unflushed is an epoch whose edge may have downlink that it has not reported.
type unflushed struct {
	edge  session.NodeID
	epoch session.Epoch
	bytes uint64 // at most; zero until the epoch's core has reckoned, and once it is heard
	heard bool
}

func (u *unflushed) code(c *wire.Codec) {
	wire.Int(c, &u.edge)
	wire.Int(c, &u.epoch)
	wire.Int(c, &u.bytes)
	c.Bool(&u.heard)
}

// SourceSilent records that a session keeps a slice for an epoch's edge. A hold must know that edge, however often the UE moves on.
type SourceSilent struct{ session.Ref }

// silentSource returns the edge of such an epoch, unless that is recorded or forgotten. l may be nil.
func (l *liveSession) silentSource(e session.Epoch) (_ unflushed, isNews bool) {
	if l == nil || l.secrets == nil || e == 0 || hasEpoch(l.secrets.silent, e) {
		return unflushed{}, false
	}
	for _, g := range l.secrets.givenTo {
		if g.epoch == e {
			return unflushed{edge: g.edge, epoch: e}, true
		}
	}
	return unflushed{}, false
}

func hasEpoch(list []unflushed, e session.Epoch) bool {
	return slices.ContainsFunc(list, func(u unflushed) bool { return u.epoch == e })
}

// SourceSilent applies the command.
func (hs *holds) SourceSilent(m *SourceSilent) {
	l := hs.sessions.Get(m.ID)
	if u, isNews := l.silentSource(m.Epoch); isNews {
		l.secrets.silent = append(l.secrets.silent[max(len(l.secrets.silent)+1-silentKept, 0):], u)
	}
}

// awaitEdges has a hold wait for the edges of a session's epochs below one. l may be nil.
func (hs *holds) awaitEdges(h *hold, l *liveSession, below session.Epoch) {
	if l == nil || l.secrets == nil || !hs.AtLevel(level.V6) {
		return
	}
	await := func(edge session.NodeID, e session.Epoch) {
		if e != 0 && e < below && !hasEpoch(h.edges, e) {
			h.edges = append(h.edges, unflushed{edge: edge, epoch: e})
		}
	}
	for _, g := range l.secrets.givenTo {
		await(g.edge, g.epoch)
	}
	for _, u := range l.secrets.silent {
		await(u.edge, u.epoch)
	}
}

// boundEdges follows the reckoning of a hold's cores. The hold keeps the figures, since it may outlast its tab's time in memory.
func (hs *holds) boundEdges(h *hold) {
	t := hs.tabs.Get(h.session)
	for i := range h.edges {
		u := &h.edges[i]
		u.bytes, u.heard = t.ReservedFor(u.epoch), false
		if h.ending != detached {
			u.bytes = max(u.bytes, t.UnreportedUnder(u.epoch))
		}
	}
	if !slices.ContainsFunc(h.edges, func(u unflushed) bool { return u.bytes > 0 }) {
		h.edges = nil
	}
}

// withEdges returns the least that a hold may fall to.
func (h *hold) withEdges() (bytes uint64) {
	if len(h.edges) == 0 {
		return 0
	}
	for _, u := range h.edges {
		bytes += u.bytes
	}
	return h.known() + bytes
}

// EdgeFlushed records that an epoch's edge has no more counts of a session.
type EdgeFlushed struct {
	session.Ref
	Edge session.NodeID
}

// Code implements wire.Coder.
func (m *EdgeFlushed) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Int(c, &m.Edge)
}

// EdgeFlushed applies the command.
func (hs *holds) EdgeFlushed(m *EdgeFlushed) {
	hs.stopAwaiting(m.ID, func(u unflushed) bool { return u.edge == m.Edge && u.epoch == m.Epoch })
}

func (hs *holds) stopAwaiting(id session.ID, heard func(unflushed) bool) {
	for _, h := range hs.ofSession(id) {
		for i, u := range h.edges {
			if heard(u) {
				h.edges[i].bytes, h.edges[i].heard = 0, true
			}
		}
		if h.beats < holdBeats {
			continue
		}
		if !slices.ContainsFunc(h.edges, func(u unflushed) bool { return !u.heard }) {
			for _, u := range h.edges {
				hs.tabs.Get(id).Conclude(u.epoch)
			}
			h.edges = nil
		}
		hs.revise(h, func() { h.guess = hs.stillOpen(h) })
	}
}

// flushInquiry is a leader's question to an edge, on behalf of a slice.
type flushInquiry struct {
	wantedAt mono.Time
	answered bool
}

// askEdges is part of a leader's beat.
func (b *Bookkeeper) askEdges(now mono.Time, t *federation.Topology) {
	maps.DeleteFunc(b.flushes, func(_ EdgeFlushed, q flushInquiry) bool { return now.Sub(q.wantedAt) > flushAwaitedFor })
	asked := map[session.NodeID]int{}
	for _, h := range b.state.Holds.list {
		for _, u := range h.edges {
			if h.beats < holdBeats || u.heard || asked[u.edge] == flushesPerBeat {
				continue
			}
			asked[u.edge]++
			if m := (EdgeFlushed{session.Ref{ID: h.session, Epoch: u.epoch}, u.edge}); b.askEdge(t, m) {
				b.post.Propose(&m, false)
			}
		}
	}
}

// askEdge reports whether that is needless, since the edge has been retired.
func (b *Bookkeeper) askEdge(t *federation.Topology, m EdgeFlushed) (retired bool) {
	if t.CoreOfEdge(m.Edge) != 0 {
		b.post.ToNode(m.Edge, &peer.AskFlushed{Ref: m.Ref})
	}
	return t.IsRetiredEdge(m.Edge)
}

// hasFlushed answers a slice's question, or passes it on to the edge.
func (b *Bookkeeper) hasFlushed(now mono.Time, t *federation.Topology, m EdgeFlushed) bool {
	answered := b.flushes[m].answered || b.askEdge(t, m)
	b.flushes[m] = flushInquiry{now, answered}
	return answered
}

// Flushed takes an edge's answer.
func (b *Bookkeeper) Flushed(now mono.Time, from session.NodeID, answer *peer.Flushed) {
	m := EdgeFlushed{answer.Ref, from}
	if _, wanted := b.flushes[m]; wanted {
		b.flushes[m] = flushInquiry{now, true}
	}
	for _, h := range b.state.Holds.ofSession(m.ID) {
		if slices.ContainsFunc(h.edges, func(u unflushed) bool { return u.edge == from && u.epoch == m.Epoch && !u.heard }) {
			b.post.Propose(&m, false)
			return
		}
	}
}
