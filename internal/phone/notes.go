package phone

import (
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// sendNote sends a note to the receiver at an address, by leg 0 or by both. It is lost if the phone is between cores.
func (b *Beam) sendNote(p *phone, far session.Address, to frame.Incarnation, bothLegs bool, body wire.Coder) {
	if p.state != served || b.now < p.deafUntil || p.away != 0 {
		return
	}
	note := frame.PackNote(b.note[:], p.address, far, to, body)
	b.transmitTo(p, p.node, radio.KindPacket, &note)
	if bothLegs && p.second() != p.node {
		b.transmitTo(p, p.second(), radio.KindPacket, &note)
	}
}

// takeNote takes a note from the other end of a flow, or in its name.
func (b *Beam) takeNote(p *phone, origin *frame.Origin, note *frame.Packet) {
	switch m := note.Body().(type) {
	case *frame.Ask:
		b.sendNote(p, note.Source, 0, false, &frame.Use{Ask: *m, To: p.incarnation()})
	case *frame.Full:
		b.callRefused(p)
	case *frame.Use:
		b.told(p, origin, note.Source, m)
		if !origin.Phone() && m.Refused.Number != 0 && p.flows != nil && note.Receiver.SameReceiver(p.incarnation()) {
			b.refused(p, &m.Ask)
		}
	case *frame.Gone:
		b.ended(p, note.Source, m.Receiver)
	case *frame.Close:
		b.answerClose(p, origin, note, m)
	case *frame.Answer:
		if origin.Phone() == m.By.Phone() && note.Receiver.SameReceiver(p.incarnation()) {
			b.acknowledged(p, note.Source, m.Ack, m.Closed)
		}
	}
}

// flowTo returns the flow for a packet. If its receiver is not known, the phone holds the packet, asks, and returns nil.
func (b *Beam) flowTo(p *phone, ip session.Packet) *flow.Flow {
	out, far := &p.active().uplink, ip.Destination()
	peer := b.cfg.Topology.PeerOf(far)
	to := out.FlowTo(b.now, peer, ip.Voice())
	if to == nil {
		known := b.senderAt(p, far)
		if p.gateway != 0 && peer == b.cfg.Topology.PeerOf(b.cfg.Topology.MainRoute()) {
			known, p.gateway = p.gateway, 0
		}
		if known != 0 {
			to = out.Learn(b.now, peer, far, known)
		}
	}
	if to != nil && !b.mayAnswer(p, ip, to.To) {
		return nil
	}
	if to == nil && out.Hold(b.now, peer, ip) && p.state == served {
		b.sendNote(p, far, 0, true, &frame.Ask{})
		b.expect(p, dataPatience)
	}
	return to
}

// askForGateway follows an attach, so that the first packet need not wait.
func (b *Beam) askForGateway(p *phone) {
	p.gateway = 0
	far := b.cfg.Topology.MainRoute()
	if far != 0 {
		b.sendNote(p, far, 0, false, &frame.Ask{})
	}
}

// askAgain follows a change of replica or core, since the last may not have passed on the question or its answer.
func (b *Beam) askAgain(p *phone) {
	if p.flows != nil {
		for _, far := range p.flows.uplink.Unanswered(b.now) {
			b.sendNote(p, far, 0, true, &frame.Ask{})
		}
	}
}

// told takes word of who receives the packets for an address. A phone can speak only for itself.
func (b *Beam) told(p *phone, origin *frame.Origin, far session.Address, m *frame.Use) {
	if origin.Phone() != m.To.Phone() || origin.Phone() != (b.cfg.Topology.AnchorOf(far) != 0) || b.belated(p, m) {
		return
	}
	if far == b.cfg.Topology.MainRoute() && m.Instead == 0 {
		p.gateway = m.To
	}
	if p.flows == nil {
		return
	}
	b.recordInvitation(m)
	b.replaced(p, far, m)
	for _, ip := range p.flows.uplink.Told(b.now, b.cfg.Topology.PeerOf(far), far, m) {
		b.SendPacket(b.now, p.index, ip)
	}
}

// refused follows word that a copy of a packet for a gateway was dropped unread. If that is true of every copy that
// there has been, nobody has the packet or ever will, and it is sent as a new one. No hop copies such a packet: it
// has a copy for each leg, each time that the phone transmits it.
func (b *Beam) refused(p *phone, m *frame.Ask) {
	for i := range p.flows.recent.ring {
		s := &p.flows.recent.ring[i]
		if s.packet.Number != m.Refused.Number || s.packet.Class != m.Refused.Class || s.packet.Receiver != m.Instead || s.sends != 1 {
			continue
		}
		s.refused[m.Refused.Leg] = true
		if s.refused[0] && (s.refused[1] || s.packet.Class == frame.Data) {
			ip := s.packet.Unpack(new([session.MTU]byte))
			s.at, s.lastAt, s.sends = 0, 0, 0 // it is not repeated
			b.SendPacket(b.now, p.index, ip)
		}
		return
	}
}
