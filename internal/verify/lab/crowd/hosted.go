package crowd

import (
	"context"
	"net"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// hosted is a route of one node, whose far ends are on another host.
type hosted struct {
	*route
	link *n6Link
}

func (h hosted) Flush(now mono.Time) mono.Time {
	n := &h.nodes[0]
	for _, b := range h.link.receive() {
		h.link.filling.Echo = b.SentAt
		for _, ip := range b.all() {
			if n.running != nil {
				n.running.SendPacket(now, ip)
			}
		}
	}
	next := h.route.Flush(now)
	h.link.filling.Takes = n.running != nil && !n.stopping
	h.link.send(now)
	return next
}

// RunGateway runs a gateway node for the crowd at the other end of conn, with turns of that length, until ctx ends.
// It outlasts the crowd, since it may have counts to hand in.
func RunGateway(ctx context.Context, node RouteNode, conn net.Conn, turn time.Duration) error {
	link := newN6Link(conn, func(error) {})
	g := &gatewayLoop{socket: node.Socket, clock: mono.Now, beat: beat{pace: turn}, gather: turn}
	g.route = route{nodes: []RouteNode{node}, farEnds: func(start uint32) FarEnds {
		return func(now mono.Time, carried session.Epoch, ip []byte) {
			link.filling.add(n6Packet{At: now, Start: start, Carried: carried}, ip)
		}
	}}
	g.gateway = hosted{&g.route, link}
	return g.run(ctx)
}
