package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// An edge that begins with no records has lost the copies that it kept, and does not know whose they were. So it tells every edge,
// until each has answered or has renewed its copies anyway. That keeps no link open.

const (
	// It is said again after afreshAfter, and then at doubling intervals up to afreshEvery.
	afreshAfter, afreshEvery = 500 * time.Millisecond, 4 * time.Second
)

// afresh says that its sender has begun with no records. Its Number names that beginning.
type afresh struct {
	move
	Noted bool // it is the answer
}

func (m *afresh) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Bool(&m.Noted)
}

// beginning is the edges that have yet to hear of this one's.
type beginning struct {
	afresh
	at     records.Time
	untold []session.NodeID
	// unsettled is those, and the ones that have answered since the last repeat. What they have sent may not have been read yet.
	// A successor tells them all again.
	unsettled []session.NodeID
	sayAt     mono.Time
}

// Code implements wire.Coder, for its record.
func (b *beginning) Code(c *wire.Codec) {
	wire.Int(c, &b.at)
	wire.Ints(c, &b.unsettled)
}

// BeginAfresh follows KeepUEsIn, if no earlier process has left those records. A front has no copies.
func (p *Proxy) BeginAfresh() {
	if p.router == nil && p.topology.AtLevel(level.V7) {
		others := slices.DeleteFunc(slices.Clone(p.topology.Edges()), func(edge session.NodeID) bool { return edge == p.self })
		p.beginning = beginning{at: p.records.Clock().Keep(p.now), unsettled: others}
		p.keepBeginning()
		p.resumeBeginning()
	}
}

func (p *Proxy) keepBeginning() {
	if len(p.beginning.unsettled) == 0 {
		p.records.Delete(records.Beginning, 0)
		return
	}
	p.records.Put(records.Beginning, 0, wire.Append(nil, &p.beginning))
}

func (p *Proxy) resumeBeginning() {
	b := &p.beginning
	if kept := p.records.Get(records.Beginning, 0); kept != nil && wire.Decode(kept, b) == nil {
		b.Number, b.untold = p.random.Uint64()|1, slices.Clone(b.unsettled)
	}
}

func (p *Proxy) sinceBeginning(now mono.Time) time.Duration {
	return now.Sub(p.records.Clock().Recall(p.beginning.at))
}

// BeganAfresh reports whether other edges may still have copies of UEs that this one has lost with its records.
func (p *Proxy) BeganAfresh(now mono.Time) bool {
	return p.beginning.Number != 0 && p.sinceBeginning(now) <= dormantFor
}

// sayAfresh returns when to call it again.
func (p *Proxy) sayAfresh() mono.Time {
	b := &p.beginning
	if len(b.unsettled) == 0 {
		return mono.Never
	}
	if p.now < b.sayAt {
		return b.sayAt
	}
	b.sayAt = p.now.Add(min(max(p.sinceBeginning(p.now), afreshAfter), afreshEvery))
	if !p.BeganAfresh(p.now) {
		b.untold = nil
	}
	if len(b.untold) < len(b.unsettled) && len(p.inbox.said) == 0 {
		b.unsettled = slices.Clone(b.untold)
		p.keepBeginning()
	}
	for _, edge := range b.untold {
		p.sendInPassing(edge, &b.afresh)
	}
	return b.sayAt
}

func (p *Proxy) sendInPassing(to session.NodeID, m message) {
	if p.topology.CoreOfEdge(to) != 0 {
		p.mesh.sendInPassing(p.now, to, messages.Append(append(p.mesh.appendHead(nil, to), formatHandover), m))
	}
}

// afreshSaid owes an edge all the copies that it has lost, and gives up the moves. That takes a look at every UE, so it is done once in afreshEvery at most.
func (p *Proxy) afreshSaid(from session.NodeID, m *afresh) {
	switch n, b := p.neighbour(from), &p.beginning; {
	case m.Noted && m.Number == b.Number:
		b.untold = slices.DeleteFunc(b.untold, func(edge session.NodeID) bool { return edge == from })
		return
	case m.Noted, m.Number != n.began && n.beganAt != 0 && p.now.Sub(n.beganAt) < afreshEvery:
		return
	case m.Number != n.began:
		n.began, n.beganAt = m.Number, p.now
		p.events.add(Event{Kind: Afresh, Edge: from})
		for _, u := range p.ues {
			if u != nil && u.standsBy && u.standby.target == from {
				p.oweCheckpoint(u)
			}
			if u != nil && u.persistsAt(from) {
				p.fail(u, session.CauseTargetNotReady, nil)
			}
		}
	}
	p.sendInPassing(from, &afresh{m.move, true})
}
