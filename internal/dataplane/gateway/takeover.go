package gateway

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Gateway nodes with the same route do not share their windows, so only one may send packets out: the first that
// answers. An anchor that cannot reach it sends to the next, which passes the packet on while it can itself.

const (
	// takeoverAfter is the least time in which the others can have given a node up.
	takeoverAfter = 40 * time.Millisecond
	// legsApart is how much longer a packet's second leg may be than its first, with neither held up.
	legsApart = 60 * time.Millisecond
	// peersPatience is how long a node that starts waits to reach those that may have stood in for it.
	peersPatience = 500 * time.Millisecond
)

// sendsOut reports whether this node is to send a packet out. If another is, it passes the packet on.
func (g *Gateway) sendsOut(from session.NodeID, f *frame.Frame) bool {
	t := g.links.Topology
	nodes := t.GatewayNodes(f.Packet.Destination)
	fromAnchor := t.AnchorOf(f.Packet.Source) == from.Shard()
	switch {
	case len(nodes) <= 1:
		return fromAnchor && g.isNew(f)
	case !fromAnchor && !slices.Contains(nodes, from):
		return false
	case g.waited > takeoverAfter || !g.links.Usable(from): // this node was paused or stalled, and another may have sent out the other copy
		g.sendingSince = 0
		return false
	}
	first := g.links.PickGateway(f.Packet.Destination)
	if first != g.links.Self {
		if fromAnchor {
			g.links.Send(first, f)
		}
		return false
	}
	// A node that takes over sends out first copies at once, so one that is about to hand over stops sending out second ones.
	return g.isNew(f) && (f.Leg == 0 || !slices.ContainsFunc(nodes[:slices.Index(nodes, first)], g.mesh.Unready))
}

// announce has a node that starts say that it is ready, once those after it have had warning. It returns when to call it again.
func (g *Gateway) announce(now mono.Time) mono.Time {
	g.readyAt = cmp.Or(g.readyAt, now.Add(peersPatience))
	later := g.peers[slices.Index(g.peers, g.links.Self)+1:]
	switch {
	case len(later) == 0:
		g.readyAt = min(g.readyAt, now)
	case !slices.ContainsFunc(later, func(id session.NodeID) bool { return !g.mesh.Reachable(id) }):
		g.readyAt = min(g.readyAt, now.Add(takeoverAfter+legsApart))
	}
	g.mesh.SetReady(now >= g.readyAt && !g.phones.closed)
	if now >= g.readyAt {
		return mono.Never
	}
	return g.readyAt
}

// isNew reports whether a packet cannot have gone out before this node took over, from another or from its own last life.
func (g *Gateway) isNew(f *frame.Frame) bool {
	if g.sendingSince == 0 {
		g.sendingSince = g.links.Now
	}
	return f.Age+time.Duration(f.Leg)*legsApart <= g.links.Now.Sub(g.sendingSince)
}

// watchOthers notes when another node may be sending out in this one's place: while one that
// comes before it answers, or while no anchor does.
func (g *Gateway) watchOthers() {
	if len(g.peers) <= 1 {
		g.sendingSince = cmp.Or(g.sendingSince, g.links.Now)
		return
	}
	earlier := g.peers[:slices.Index(g.peers, g.links.Self)]
	reached := func(anchor session.ShardID) bool { return g.links.Usable(g.links.Pick(anchor, 0, 0, 0)) }
	if slices.ContainsFunc(earlier, g.links.Usable) || !slices.ContainsFunc(g.links.Topology.GroundShards, reached) {
		g.sendingSince = 0
	}
}
