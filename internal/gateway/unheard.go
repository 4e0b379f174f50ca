package gateway

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// What a node sends out while no replica of the anchor hears it is counted nowhere else, and would die with it.
// So once an anchor's confirmations stop advancing, its packets wait in a ring until they advance again.
//
// The silence runs from a moment by which a question had surely left, to the arrival of the datagram in hand. All
// that arrived before that datagram has been read. So no stall or queue of this node's own is any part of it.

// unheardAfter is how long that silence may be, beyond a round trip.
const unheardAfter = 25 * time.Millisecond

// hearing is how well one anchor shard hears this node.
type hearing struct {
	shard     session.ShardID
	confirmed mono.Time // when the latest datagram left that any replica has had
	dueAt     mono.Time // for the confirmation of a later one; zero if none is known to have left
	foundAt   mono.Time // when its last outage ended; mono.Never during one
	atMirror  passage   // when the sibling last confirmed a batch
}

type unheard struct {
	anchors map[session.ShardID]*hearing
	all     []*hearing
	holding []*hearing // those whose packets wait
	packets leg.Ring
	cutOff  cutOff
}

// confirmedBy returns when the latest datagram left that any replica of an anchor has had.
func (g *Gateway) confirmedBy(anchor session.ShardID) (latest mono.Time) {
	for replica := range g.links.Topology.Replicas(anchor) {
		latest = max(latest, g.mesh.Confirmations(anchor.Node(replica)).Latest)
	}
	return latest
}

// advances reports whether an anchor has confirmed more since it was last asked.
func (g *Gateway) advances(h *hearing) bool {
	latest := g.confirmedBy(h.shard)
	if latest <= h.confirmed {
		return false
	}
	h.confirmed, h.dueAt = latest, 0
	return true
}

// heard reports whether the packets of the datagram in hand, which a replica has sent, may go out, and how long
// it has waited. One that was held up on its way comes after an outage, and confirms only what left before that.
func (g *Gateway) heard(now mono.Time, replica session.NodeID) (heard bool, age time.Duration) {
	h := g.unheard.anchors[replica.Shard()]
	if h == nil {
		h = &hearing{shard: replica.Shard()}
		g.unheard.anchors[h.shard], g.unheard.all = h, append(g.unheard.all, h)
	}
	g.advances(h)
	c := g.mesh.Confirmations(replica)
	// A datagram bears the time at which its turn began. Only a later turn shows that it has left.
	// The round trip is measured through this node's queue, which is no part of the way.
	if h.dueAt == 0 && c.Awaited < now {
		answeredAt := max(c.Awaited.Add(max(c.RoundTrip-g.waited, 0)), g.resumedAt.Add(c.RoundTrip))
		h.dueAt = max(answeredAt, now.Add(-g.waited)).Add(unheardAfter)
	}
	return h.dueAt == 0 || now.Add(-g.waited) <= h.dueAt, max(g.waited, min(h.foundAt, now).Sub(h.confirmed))
}

// noteOutages notes the anchors that are out of reach.
func (g *Gateway) noteOutages(now mono.Time) {
	for _, h := range g.unheard.all {
		if !g.mesh.Reachable(g.mesh.Pick(now, h.shard, 0)) {
			h.foundAt = mono.Never
		} else {
			h.foundAt = min(h.foundAt, now)
		}
	}
}

// hold keeps a packet of the datagram in hand.
func (g *Gateway) hold(arrivedAt mono.Time, f *frame.Frame) {
	u := &g.unheard
	if h := u.anchors[g.anchor.Shard()]; !slices.Contains(u.holding, h) {
		u.holding = append(u.holding, h)
	}
	g.figures.held++
	u.packets.Keep(arrivedAt, f, [session.Legs]session.NodeID{g.anchor})
}

// releaseHeard sends out the packets of each anchor that confirms again.
func (g *Gateway) releaseHeard(now mono.Time) {
	u := &g.unheard
	if len(u.holding) == 0 {
		return
	}
	u.holding = slices.DeleteFunc(u.holding, func(h *hearing) bool {
		if !g.advances(h) {
			return now.Sub(u.packets.Latest()) >= StaleAfter
		}
		var f frame.Frame
		for kept, b := range u.packets.All(now) {
			if kept.By[0].Shard() == h.shard && f.Parse(b) {
				kept.By[0] = 0
				g.sendOut(now, g.phones.at(now, f.Packet.Source, nil), &f, arrival{at: kept.At, anchor: h.shard, heard: true})
			}
		}
		return true
	})
	if len(u.holding) == 0 {
		u.packets.Clear()
	}
}
