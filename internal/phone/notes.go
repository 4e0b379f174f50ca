package phone

import (
	"baton/internal/base/wire"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// sendNote sends a note to the receiver at an address, by leg 0 or by both. It is lost if the phone is between cores.
func (p *phone) sendNote(far session.Address, to frame.Incarnation, bothLegs bool, body wire.Coder) {
	if !p.sendsNotes() {
		return
	}
	note := frame.PackNote(p.note[:], p.address, far, to, body)
	p.transmitTo(p.node, radio.KindPacket, &note)
	if bothLegs && p.second() != p.node {
		p.transmitTo(p.second(), radio.KindPacket, &note)
	}
}

func (p *phone) sendsNotes() bool { return p.state == served && p.now >= p.deafUntil && p.away == 0 }

// answerNote answers by the replica that has brought the question. A silent phone does not know whether that of its leg 0 lives.
func (p *phone) answerNote(via session.NodeID, far session.Address, to frame.Incarnation, body wire.Coder) {
	if via.Shard() != p.node.Shard() {
		via = p.node
	}
	if p.sendsNotes() {
		note := frame.PackNote(p.note[:], p.address, far, to, body)
		p.transmitTo(via, radio.KindPacket, &note)
	}
}

// takeNote takes a note from the other end of a flow, or in its name.
func (p *phone) takeNote(via session.NodeID, origin *frame.Origin, note *frame.Packet) {
	switch m := note.Body().(type) {
	case *frame.Ask:
		p.answerNote(via, note.Source, 0, &frame.Use{Ask: *m, To: p.incarnation()})
	case *frame.Full:
		p.takeFull(note.Source)
	case *frame.Use:
		p.toldReceiver(origin, note.Source, m)
		if !origin.Phone() && m.Refused.Number != 0 && p.flows != nil && note.Receiver.SameReceiver(p.incarnation()) {
			p.refused(&m.Ask)
		}
	case *frame.Gone:
		p.ended(note.Source, m.Receiver)
	case *frame.Close:
		p.answerClose(via, origin, note, m)
	case *frame.Answer:
		if origin.Phone() == m.By.Phone() && note.Receiver.SameReceiver(p.incarnation()) {
			p.acknowledged(note.Source, m.Ack, m.Closed)
		}
	}
}

// flowTo returns the flow for a packet. If its receiver is not known, the phone holds the packet, asks, and returns nil.
func (p *phone) flowTo(ip session.Packet) *flow.Flow {
	out, far := &p.active().uplink, ip.Destination()
	peer := p.cfg.Topology.PeerOf(far)
	to := out.FlowTo(p.now, peer, ip.Voice())
	if to == nil {
		known := p.senderAt(far)
		if p.gateway != 0 && peer == p.cfg.Topology.PeerOf(p.cfg.Topology.MainRoute()) {
			known, p.gateway = p.gateway, 0
		}
		if known != 0 {
			to = out.Learn(p.now, peer, far, known)
		}
	}
	filter := &p.flows.filter
	wasSpent := filter.spent(p)
	if to != nil && !filter.mayAnswer(p, ip, to.To) {
		return nil
	}
	if wasSpent && !filter.spent(p) {
		p.liftScreens()
	}
	emergency := p.exemptionOf(far) == session.Emergency
	if emergency {
		p.noteCentre(far)
	}
	if to == nil && emergency {
		p.sayEmergency()
	}
	if to == nil && out.Hold(p.now, peer, ip) && p.state == served {
		p.writer.Prioritise(emergency) // or its first frames would wait in a full core's queue twice
		p.sendNote(far, 0, true, &frame.Ask{})
		p.writer.Prioritise(false)
		p.expect(dataPatience)
	}
	return to
}

// askForGateway follows an attach, so that the first packet need not wait.
func (p *phone) askForGateway() {
	p.gateway = 0
	far := p.cfg.Topology.MainRoute()
	if far != 0 {
		p.sendNote(far, 0, false, &frame.Ask{})
	}
}

// askAgain follows a change of replica or core, since the last may not have passed on the question or its answer.
func (p *phone) askAgain() {
	if p.flows != nil {
		for _, far := range p.flows.uplink.Unanswered(p.now) {
			p.sendNote(far, 0, true, &frame.Ask{})
		}
	}
}

// toldReceiver takes word of who receives the packets for an address. A phone can speak only for itself.
func (p *phone) toldReceiver(origin *frame.Origin, far session.Address, m *frame.Use) {
	if origin.Phone() != m.To.Phone() || origin.Phone() != (p.cfg.Topology.AnchorOf(far) != 0) || p.belated(m) {
		return
	}
	if far == p.cfg.Topology.MainRoute() && m.Instead == 0 {
		p.gateway = m.To
	}
	if p.flows == nil {
		return
	}
	p.recordInvitation(m)
	p.replaced(far, m)
	out, peer := &p.flows.uplink, p.cfg.Topology.PeerOf(far)
	before := out.Receiver(peer)
	released := out.Told(p.now, peer, far, m)
	if before != 0 && before != out.Receiver(peer) { // a successor would go back to the last, which would take its absence for a drop
		p.outdate()
	}
	for _, ip := range released {
		p.send(ip)
	}
}

// refused follows word that a copy of a packet for a gateway was dropped unread.
func (p *phone) refused(m *frame.Ask) {
	if ip := p.flows.recent.refuse(m); ip != nil {
		p.send(ip)
	}
}
