package anchorpath

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// One packet in evenEvery is looked at to see whether its phone is with the right gateway node.
	evenEvery = 16
	// A replica has phones invited back at most every inviteEvery, or inviteBurst ahead of that.
	inviteEvery = time.Second / 5000
	inviteBurst = 100 * time.Millisecond
)

// toGateway sends a phone's frame to the node that it is stamped for, and reports whether its destination has a route.
// If that node cannot be reached, the next is asked to offer itself. The anchor keeps nothing, and safety rests on none of this.
func (p *Path) toGateway(f *frame.Frame) bool {
	phone, far, stamped := f.Packet.Source, f.Packet.Destination, f.Packet.Receiver.Gateway()
	if !p.links.Topology.Serves(stamped, far) {
		stamped = 0
	}
	if stamped != 0 && p.links.Usable(stamped) {
		if !p.links.Send(stamped, f) {
			p.refuse(stamped, f, 0)
		} else if f.Packet.Number%evenEvery == 1 && f.Leg == 0 {
			p.even(f)
		}
		return true
	}
	nodes, best := p.links.Topology.GatewayNodes(far), p.links.GatewayBesides(0, phone, far)
	p.warm(far)
	switch {
	case best == 0 && stamped != 0: // it may only be slow, and there is no other
		p.links.Send(stamped, f)
	case best == 0: // there may be no link to any yet
		for _, node := range nodes {
			p.refer(node, f)
		}
	default:
		p.refer(best, f)
	}
	return len(nodes) > 0
}

// refer asks a node to offer itself to the phone of a frame, which goes no further unless it is that Ask.
func (p *Path) refer(to session.NodeID, f *frame.Frame) {
	ask := f.Packet.Ask()
	if ask == nil {
		ask = f.Refusal()
	}
	p.ask(to, f, ask)
}

func (p *Path) ask(to session.NodeID, f *frame.Frame, ask *frame.Ask) {
	p.links.Send(to, &frame.Frame{Kind: frame.Outbound, Leg: f.Leg, Origin: f.Origin, Packet: frame.PackNote(p.note[:], f.Packet.Source, f.Packet.Destination, 0, ask)})
}

// even has a phone invited to the node that its address belongs to, if it uses another.
func (p *Path) even(f *frame.Frame) {
	p.warm(f.Packet.Destination)
	best := p.links.GatewayBesides(0, f.Packet.Source, f.Packet.Destination)
	if best != f.Packet.Receiver.Gateway() && p.invitations.Allows(p.links.Now, inviteEvery, inviteBurst) {
		p.ask(best, f, &frame.Ask{Instead: f.Packet.Receiver, Optional: true})
	}
}

// warm keeps links open to all the nodes of a route that is in use, so that it is known which of them are usable.
func (p *Path) warm(far session.Address) {
	for _, node := range p.links.Topology.GatewayNodes(far) {
		if node.Replica() == 0 && !p.gateways[node.Shard()] {
			p.gateways[node.Shard()] = true
			p.links.Keep(node.Shard(), 1)
		}
	}
}

// returnAck sends a gateway its Ack back, if a frame has one, since no core will take it. The gateway then tells the home itself.
// The note is in the name of a phone with no session.
func (p *Path) returnAck(to session.NodeID, f *frame.Frame) {
	ack := f.GatewayAck()
	if ack.By != 0 {
		note := frame.PackNote(p.note[:], f.Packet.Destination, f.Packet.Source, 0, &frame.Answer{Ack: ack})
		p.links.Send(to, &frame.Frame{Kind: frame.Outbound, Leg: f.Leg, Origin: frame.Origin{ID: frame.MaxGatewayOrigin}, Packet: note})
	}
}
