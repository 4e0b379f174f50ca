package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A node that no replica of an anchor hears sends none of its packets out, since they would be counted nowhere else.
// The way back may only have become slower, so up to maxUnheard of them wait for unheardFor.
const (
	maxUnheard = 1 << 14
	unheardFor = 400 * time.Millisecond
	// The first packet after a pause this long is all that its flow has at stake, and does not wait.
	pauseFor = 80 * time.Millisecond
)

type unheard struct {
	at mono.Time
	frame.Frame
}

// heard reports whether a replica that takes a phone's acknowledgements is answering on time.
func (g *Gateway) heard(phone session.Address) bool {
	anchor := g.links.Topology.AnchorOf(phone)
	for leg := range session.Leg(session.Legs) {
		replica := g.links.Pick(anchor, phone, 0, leg)
		if g.links.Usable(replica) && !g.mesh.Overdue(g.links.Now, replica) {
			return true
		}
	}
	return false
}

// mayRisk reports whether a packet of a flow may go out now.
func (g *Gateway) mayRisk(p *phone, u *uplink) bool {
	first := !u.unheard
	u.unheard = !g.heard(p.address)
	return !u.unheard || first && g.links.Now.Sub(u.TakenAt) >= pauseFor
}

func (g *Gateway) keepUnheard(now mono.Time, f *frame.Frame) {
	if len(g.unheard) < maxUnheard {
		kept := unheard{now, *f}
		kept.Packet = f.Packet.Clone()
		g.unheard = append(g.unheard, kept)
	}
}

// sendUnheard sends out the packets that have waited, as far as the oldest whose anchor still does not hear.
func (g *Gateway) sendUnheard(now mono.Time) {
	for len(g.unheard) > 0 {
		switch u := &g.unheard[0]; {
		case now.Sub(u.at) > unheardFor:
		case !g.heard(u.Packet.Source):
			return
		default:
			g.sendOut(now, g.phones.at(now, u.Packet.Source), &u.Frame)
		}
		g.unheard[0], g.unheard = unheard{}, g.unheard[1:]
	}
}
