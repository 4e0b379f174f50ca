package gateway

import (
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// sendNote sends a phone a note by one leg. far is the address on the data network that it is about.
func (g *Gateway) sendNote(p *phone, far session.Address, leg session.Leg, body wire.Coder) {
	g.sendNoteFor(0, p, far, leg, body)
}

// sendNoteFor does the same with a note that is only for one session.
func (g *Gateway) sendNoteFor(to frame.Incarnation, p *phone, far session.Address, leg session.Leg, body wire.Coder) {
	f := frame.Frame{Kind: frame.Inbound, Leg: leg, Origin: frame.Origin{ID: p.origin}, Packet: frame.PackNote(g.packed[:], far, p.address, to, body)}
	g.links.Send(g.links.Pick(g.links.Topology.AnchorOf(p.address), p.address, 0, leg), &f)
}

// takeNote takes a note from a phone, or in its name.
func (g *Gateway) takeNote(p *phone, f *frame.Frame) {
	switch m := f.Packet.Body().(type) {
	case *frame.Ask:
		g.answer(p, f, m)
	case *frame.Close:
		g.close(p, f, m)
	case *frame.Answer: // its own, which found the session gone
		for _, u := range p.uplinks {
			g.counts.hurryTo(session.ID(u.Origin).Home())
		}
	case *frame.Full:
		g.refused(p)
	case *frame.Use:
		if m.To.SameReceiver(frame.PhoneIncarnation(session.ID(f.Origin.ID), 0)) {
			for _, ip := range p.downlink.Told(g.links.Now, federation.PhonePeer(p.address), p.address, m) {
				g.SendPacket(g.links.Now, ip)
			}
		}
	}
}

// answer offers a phone this node in place of the one that its frame was for. A node that is stopping has another do so.
func (g *Gateway) answer(p *phone, f *frame.Frame, ask *frame.Ask) {
	if g.stop.since != 0 && (ask.Optional || g.askSuccessor(f, ask)) || g.stop.closed {
		return
	}
	last := f.Leg
	if ask.Refused.Class == frame.Voice { // the call is silent until the answer comes, and either leg may be the quicker
		last = 1
	}
	for leg := range last + 1 {
		g.sendNote(p, f.Packet.Destination, leg, &frame.Use{Ask: *ask, To: g.phones.current})
	}
}
