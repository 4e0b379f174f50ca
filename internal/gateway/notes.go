package gateway

import (
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// sendNote sends a phone a note by one leg, for one session or with zero for any. far is the address on the data network that it is about.
func (g *Gateway) sendNote(to frame.Incarnation, p *phone, far session.Address, leg session.Leg, body wire.Coder) {
	f := frame.Frame{Kind: frame.Inbound, Leg: leg, Logged: g.logged(), Origin: frame.Origin{ID: p.origin}, Packet: frame.PackNote(g.packed[:], far, p.address, to, body)}
	anchor := g.anchorFor(p, g.links.Topology.AnchorOf(p.address), &f.Packet)
	if _, isAck := body.(*frame.Answer); isAck && p.owed.voice {
		g.links.SendWithVoice(g.links.Pick(anchor, p.address, 0, leg), &f)
	} else {
		g.links.Send(g.links.Pick(anchor, p.address, 0, leg), &f)
	}
}

// takeNote takes a note from a phone, or in its name.
func (g *Gateway) takeNote(p *phone, f *frame.Frame) {
	switch m := f.Packet.Body().(type) {
	case *frame.Ask:
		g.answer(p, f, m)
	case *frame.Close:
		g.close(p, f, m)
	case *frame.Full:
		if f.Packet.Receiver != 0 { // it is from the phone's edge. A hop that sheds for a moment stamps none.
			g.refusedByEdge(p)
		} else {
			g.refused(p)
		}
	case *frame.Interrupted:
		if f.Packet.Receiver == g.phones.current && *m != p.interrupted { // it comes by both legs
			p.interrupted = *m
			g.calls.interrupted(g.links.Now, session.ID(f.Origin.ID), m)
		}
	case *frame.Use:
		if m.To.SameReceiver(frame.PhoneIncarnation(session.ID(f.Origin.ID), 0)) {
			for _, ip := range p.downlink.Told(g.links.Now, federation.PhonePeer(p.address), p.address, m) {
				g.sendDown(g.links.Now, ip)
			}
		}
	}
}

// answer offers a phone this node in place of the one that its frame was for. A node that is stopping has another do so.
func (g *Gateway) answer(p *phone, f *frame.Frame, ask *frame.Ask) {
	if g.stop.since != 0 && (ask.Why == frame.Uneven || g.askSuccessor(f, ask)) || g.stop.closed {
		return
	}
	if ask.Instead.Gateway() != g.links.Self {
		p.call.invited(g.links.Now)
	}
	last := f.Leg
	if ask.Refused.Class == frame.Voice { // the call is silent until the answer comes, and either leg may be the quicker
		last = 1
	}
	var to frame.Incarnation
	if ask.Refused.Number != 0 { // the address's next session has a packet of that number too
		to = frame.PhoneIncarnation(session.ID(f.Origin.ID), f.Origin.Epoch)
	}
	for leg := range last + 1 {
		g.sendNote(to, p, f.Packet.Destination, leg, &frame.Use{Ask: *ask, To: g.phones.current})
	}
}
