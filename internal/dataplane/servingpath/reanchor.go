package servingpath

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// While a session's address moves, it has two anchors: see model/federation/reanchoring.go. Its packets go to one, and may come from either.
// All else that it tells an anchor goes to both.
//
// The new anchor gets its routes from the home. That knows neither which replicas a phone uses, nor of a handover whose target
// cannot reach it. So each session is also claimed there, lap after lap, since a claim may come before the route or be lost.
// The last lap follows the switch.
const (
	// A lap begins at most every lapEvery, and visits timerBatch sessions every lapStep: about 64,000 a second.
	lapEvery = time.Second
	lapStep  = 2 * time.Millisecond
)

// claimLap is the sessions whose addresses are moving, and how far this lap has come.
type claimLap struct {
	ids            []session.ID
	next           int
	beganAt, dueAt mono.Time
}

// FollowLayout gives each session the anchor that the links' topology names. The log may have brought it before this node's file had its pool.
func (p *Path) FollowLayout() {
	p.lap = claimLap{}
	for b := range p.bearers.Values() {
		if anchor := p.links.Topology.AnchorOf(b.Address); anchor != b.anchor {
			p.links.Keep(b.anchor, -1)
			p.links.Keep(anchor, 1)
			b.anchor = anchor
		}
		p.joinLap(b)
	}
}

func (p *Path) joinLap(b *bearer) {
	if p.secondAnchor(b) != 0 && p.lap.dueAt != mono.Never {
		p.lap.ids = append(p.lap.ids, b.ID)
	}
}

func (p *Path) secondAnchor(b *bearer) session.ShardID {
	return p.links.Topology.SecondAnchorOf(b.Address)
}

// isAnchor reports whether a frame's sender anchors the session.
func (p *Path) isAnchor(from session.ShardID, b *bearer) bool {
	return from == b.anchor || len(p.lap.ids) > 0 && from == p.secondAnchor(b)
}

// tellAnchors sends a frame to every replica that anchors the session.
func (p *Path) tellAnchors(b *bearer, f *frame.Frame) {
	p.links.SendToAll(b.anchor, f)
	p.links.SendToAll(p.secondAnchor(b), f)
}

// claimAtNewAnchors takes the lap one step further, and returns when to call it again.
func (p *Path) claimAtNewAnchors() mono.Time {
	lap := &p.lap
	switch {
	case len(lap.ids) == 0:
		return mono.Never
	case p.now() < lap.dueAt:
		return lap.dueAt
	case lap.next == 0:
		lap.beganAt = p.now()
	}
	for end := min(lap.next+timerBatch, len(lap.ids)); lap.next < end; lap.next++ {
		b := p.bearers.Get(lap.ids[lap.next])
		if b == nil {
			lap.ids[lap.next] = 0
		} else if b.Phase == session.Serving && p.first(b) && p.leased(b) {
			p.claimAtNewAnchor(b)
		}
	}
	lap.dueAt = p.now().Add(lapStep)
	switch {
	case lap.next < len(lap.ids):
	case p.links.Topology.Reanchoring() == federation.Joining:
		lap.ids = slices.DeleteFunc(lap.ids, func(id session.ID) bool { return id == 0 }) // a move may wait for hours
		lap.next, lap.dueAt = 0, max(lap.dueAt, lap.beganAt.Add(lapEvery))
	default:
		lap.dueAt = mono.Never
	}
	return lap.dueAt
}

func (p *Path) claimAtNewAnchor(b *bearer) {
	f, anchor := p.claimOf(b), b.anchor
	f.Ticket, f.Renounced = b.Ticket, b.renounced
	if p.links.Topology.Reanchoring() == federation.Joining {
		anchor = p.secondAnchor(b)
	}
	p.links.SendToAll(anchor, &f)
}
