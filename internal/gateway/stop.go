package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/protocol/frame"
)

// A node that is to stop loses nothing. It goes on taking what is stamped for it, and has the next node of the route
// invite each phone that it hears. When they have left, it tells the anchors that it is not ready, and they
// turn away what still comes for it. A phone sends such a packet again, as a new one.

const (
	// The phones have left when none has been heard for quietFor. A node waits no longer than drainFor for that.
	quietFor = 300 * time.Millisecond
	drainFor = 2 * time.Second
	// SavePatience is how long a node that has retired stays for homes that are out of reach. What it has delivered may be known nowhere else.
	SavePatience = time.Minute
)

// stop is how far a node has got with stopping.
type stop struct {
	since     mono.Time // zero unless it is stopping
	heardAt   mono.Time // when a packet last came that another node could have taken
	unreadyAt mono.Time
	closed    bool // no more uplink is taken
}

// Drain begins to hand the node's phones to the other nodes of their routes. Go on calling it until it reports that it is done.
// It then has retired.
func (g *Gateway) Drain(now mono.Time) (done bool) {
	s := &g.stop
	switch {
	case s.since == 0:
		s.since, s.heardAt = now, now
	case s.unreadyAt == 0 && (now.Sub(s.heardAt) >= quietFor || now.Sub(s.since) >= drainFor):
		s.unreadyAt = now
		g.mesh.SetReady(false)
	case s.unreadyAt != 0 && now.Sub(s.unreadyAt) >= quietFor:
		g.Retire()
	}
	return s.closed
}

// Retire makes the gateway's counts final at once. It sends out no more packets, and the anchors turn to another, if there is one.
func (g *Gateway) Retire() {
	g.stop.closed, g.stop.since = true, max(g.stop.since, 1)
	g.counts.hurry()
	g.mesh.SetReady(false)
}

// passOn has a phone that still sends here invited elsewhere.
func (g *Gateway) passOn(p *phone, f *frame.Frame) {
	now := g.links.Now
	if now.Sub(p.passedAt) >= flow.AskEvery && g.askSuccessor(f, &frame.Ask{Instead: f.Packet.Receiver}) {
		p.passedAt, g.stop.heardAt = now, now
	}
}

// askSuccessor passes an Ask to the node that comes after this one for a phone, and reports whether there is any.
func (g *Gateway) askSuccessor(f *frame.Frame, ask *frame.Ask) bool {
	next := g.links.GatewayAfter(g.links.Self, f.Packet.Source, f.Packet.Destination)
	if next == 0 && f.Hops == 0 {
		next = g.links.GatewayBesides(g.links.Self, f.Packet.Source, f.Packet.Destination)
	}
	if next == 0 || f.Hops == frame.MaxHops {
		return false
	}
	g.links.Send(next, &frame.Frame{
		Kind: frame.Outbound, Leg: f.Leg, Hops: f.Hops + 1, Origin: f.Origin,
		Packet: frame.PackNote(g.packed[:], f.Packet.Source, f.Packet.Destination, 0, ask),
	})
	return true
}
