package anchorpath

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

const (
	// One packet in evenEvery is looked at to see whether its phone is with the right gateway node. Data seldom follows the advice.
	evenEvery     = 16
	evenDataEvery = 128
	// A replica has phones invited back at most every inviteEvery, or inviteBurst ahead of that.
	inviteEvery = time.Second / 5000
	inviteBurst = 100 * time.Millisecond
)

// toGateway sends a phone's frame to the node that it is stamped for, and reports whether there are any nodes for its destination.
// If that node cannot be reached, the next is asked to offer itself: for voice at once, and for data once the node has gone.
// Safety rests on none of this.
func (p *Path) toGateway(nodes []session.NodeID, f *frame.Frame) bool {
	phone, far, stamped := f.Packet.Source, f.Packet.Destination, f.Packet.Receiver.Gateway()
	if !slices.Contains(nodes, stamped) {
		stamped = 0
	}
	if stamped != 0 && p.links.Usable(stamped) {
		if !p.links.Send(stamped, f) {
			p.refuse(stamped, f, 0)
		} else if n := f.Packet.Number; f.Leg == 0 && (n%evenDataEvery == 1 || n%evenEvery == 1 && f.Packet.Class == frame.Voice) {
			p.even(f)
		}
		return true
	}
	if f.Packet.Receiver == 0 && (namesNewStamp(&f.Packet) || f.Packet.Full()) { // the phone cannot tell which node has sent it a packet
		for _, node := range nodes {
			p.links.Send(node, f)
		}
		return len(nodes) > 0
	}
	best := p.links.GatewayBesides(0, phone, far)
	p.warm(far)
	why := frame.Ended
	if stamped != 0 && !p.links.Mesh.Gone(p.links.Now, stamped) {
		why = frame.Silent
	}
	switch {
	case stamped != 0 && (best == 0 || why == frame.Silent && f.Packet.Class == frame.Data): // it may only be slow
		p.links.Send(stamped, f)
	case best == 0: // there may be no link to any yet
		for _, node := range nodes {
			p.refer(node, f, why)
		}
	default:
		p.refer(best, f, why)
	}
	return len(nodes) > 0
}

// namesNewStamp reports whether a packet is a phone's word that it takes no more under the stamp that a sender has used.
func namesNewStamp(packet *frame.Packet) bool {
	if !packet.Note() {
		return false
	}
	_, is := packet.Body().(*frame.Use)
	return is
}

// refer asks a node to offer itself to the phone of a frame, which goes no further unless it is that Ask.
func (p *Path) refer(to session.NodeID, f *frame.Frame, why frame.Reason) {
	ask := f.Packet.Ask()
	if ask == nil {
		ask = f.Refusal()
		ask.Why = why
	}
	p.ask(to, f, ask)
}

func (p *Path) ask(to session.NodeID, f *frame.Frame, ask *frame.Ask) {
	p.links.Send(to, &frame.Frame{Kind: frame.Outbound, Leg: f.Leg, Origin: f.Origin, Packet: frame.PackNote(p.note[:], f.Packet.Source, f.Packet.Destination, 0, ask)})
}

// even has a phone invited to the node that its address belongs to, if it uses another that is not far quicker.
func (p *Path) even(f *frame.Frame) {
	p.warm(f.Packet.Destination)
	best := p.links.GatewayBesides(0, f.Packet.Source, f.Packet.Destination)
	if used := f.Packet.Receiver.Gateway(); best != used && !p.links.Mesh.FarSlower(best, used) && p.invitations.Allows(p.links.Now, inviteEvery, inviteBurst) {
		p.ask(best, f, &frame.Ask{Instead: f.Packet.Receiver, Why: frame.Uneven})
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
