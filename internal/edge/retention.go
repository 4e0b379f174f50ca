package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
)

// retainWait is how long the connections of a gNB that has no association go on carrying packets. If it sets up again by then,
// and says that it has retained its UEs, they hear nothing (TS 38.413 8.7.1.1).
const retainWait = 10 * time.Second

func (e *Edge) awaitSetUp(g *gnb) {
	if len(g.connections)+len(g.unnamed) > 0 && !g.timer.runs() {
		e.after(&g.timer, retainWait, func() { e.dropConnections(g) })
	}
}

// keepCarriers releases a gNB's connections, but for those that carry a session and need nothing of N2. It is called when the
// gNB's association ends, and again when the gNB has set up, since only then does that hear of the releases.
func (e *Edge) keepCarriers(g *gnb) {
	for _, c := range g.inOrder(func(*connection) bool { return true }) {
		e.keepCarrier(c)
	}
}

func (e *Edge) keepCarrier(c *connection) {
	switch u := c.ue; {
	case c.closed:
	case u != nil && u.conn == c && c.tunnels.active() != 0 && (u.departure == nil || !u.departure.commanded):
		e.failDeparture(u, n2.TransportUnavailable)
	case c.hasRANID:
		e.release(c, n2.ReleasedByCore)
	default:
		e.giveUp(c)
	}
}

// unconfirmed is a connection that the edge has forgotten, and that its gNB may still have. Its release may be lost with an
// association that has yet to end.
type unconfirmed struct {
	n2.IDs
	hasRANID bool
	since    mono.Time
}

// unconfirmedFor outlasts a silent association, and the retainWait that follows it.
const unconfirmedFor = time.Minute

// giveUp forgets a connection whose gNB has not confirmed its end.
func (e *Edge) giveUp(c *connection) {
	g := c.gnb
	for len(g.unconfirmed) > 0 && e.now.Sub(g.unconfirmed[0].since) > unconfirmedFor {
		g.unconfirmed = g.unconfirmed[1:]
	}
	g.unconfirmed = append(g.unconfirmed, unconfirmed{c.IDs, c.hasRANID, e.now})
	e.closed(c)
}

// releaseUnconfirmed follows a gNB's NG Setup.
func (e *Edge) releaseUnconfirmed(g *gnb, retained bool) {
	for _, lost := range g.unconfirmed {
		if retained {
			e.releaseLost(g, lost.IDs, lost.hasRANID)
		}
	}
	g.unconfirmed = nil
}
