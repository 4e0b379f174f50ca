package gateway

import (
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
	// legsApart is how much later than the first a packet's second copy may come.
	legsApart = 60 * time.Millisecond
)

// turn is this node's present spell of sending packets out.
type turn struct{ since, latest mono.Time }

// sendsOut reports whether this node is to send a packet out. If another is, it passes the packet on.
func (g *Gateway) sendsOut(from session.NodeID, f *frame.Frame) bool {
	t := g.links.Topology
	nodes := t.GatewayNodes(f.Packet.Destination)
	fromAnchor := t.AnchorOf(f.Packet.Source) == from.Shard()
	switch {
	case len(nodes) <= 1:
		return fromAnchor
	case !fromAnchor && !slices.Contains(nodes, from):
		return false
	case g.waited > takeoverAfter || !g.links.Usable(from): // this node was paused or stalled, and another may have sent out the other copy
		return false
	}
	first := g.links.PickGateway(f.Packet.Destination)
	if first != g.links.Self && fromAnchor {
		g.links.Send(first, f)
		return false
	}
	// A node that has just taken over leaves out second copies, whose first may have gone out through the last.
	now := g.links.Now
	if now.Sub(g.turn.latest) > takeoverAfter {
		g.turn.since = now
	}
	g.turn.latest = now
	return f.Leg == 0 || now.Sub(g.turn.since) > legsApart
}
