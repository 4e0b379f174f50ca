package forward

import (
	"encoding/binary"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A frame is what packet paths and gateways send one another over the mesh:
//
//	packet:             kind(1) number(4) ip
//	to a serving core:  kind(1) number(4) session(8) epoch(4) ip
//	the others:         kind(1) number(4) session(8) epoch(4) ticket(16) ip
//	handed to a sibling: mark(1) shard(4) frame
type frameKind uint8

const (
	kindPacket   frameKind = iota // between anchors and gateways
	kindDownlink                  // to a serving core
	kindCopied                    // a downlink that the anchor has also sent to the target
	kindUplink                    // to an anchor; with no packet, it only shows the ticket
	kindCopy                      // asks an anchor to copy voice to the shard in number
	kindOnBoard                   // an uplink that visits the other shards of its core
	kindFenced                    // an original that is only to be metered; with no session, to the receiver's anchor
	kindAsk                       // asks a sibling whether it reaches the shard in number
	kindOffer                     // says that it does
	kindStrayed                   // tells a sibling that its phone sends to this replica
	frameKinds

	handedMark   = 0x7f
	handedHeader = 1 + 4

	// spareBit, in the kind, marks a copy whose original may arrive too. It is never metered.
	spareBit = 0x80

	packetHeader   = 1 + 4
	downlinkHeader = packetHeader + 8 + 4
	uplinkHeader   = downlinkHeader + 16
)

var headerBytes = [frameKinds]int{
	kindPacket: packetHeader, kindAsk: packetHeader, kindOffer: packetHeader,
	kindDownlink: downlinkHeader, kindCopied: downlinkHeader, kindFenced: downlinkHeader, kindStrayed: downlinkHeader,
	kindUplink: uplinkHeader, kindCopy: uplinkHeader, kindOnBoard: uplinkHeader,
}

type frame struct {
	kind   frameKind
	spare  bool
	number session.Number
	session.Ref
	ticket session.Ticket
	ip     session.Packet
}

func (f *frame) size() int { return headerBytes[f.kind] + len(f.ip) }

func (f *frame) put(b []byte) {
	if b[0] = byte(f.kind); f.spare {
		b[0] |= spareBit
	}
	binary.BigEndian.PutUint32(b[1:], uint32(f.number))
	header := headerBytes[f.kind]
	if header >= downlinkHeader {
		binary.BigEndian.PutUint64(b[packetHeader:], uint64(f.ID))
		binary.BigEndian.PutUint32(b[packetHeader+8:], uint32(f.Epoch))
	}
	if header == uplinkHeader {
		*(*session.Ticket)(b[downlinkHeader:]) = f.ticket
	}
	copy(b[header:], f.ip)
}

func (f *frame) parse(b []byte) bool {
	if len(b) == 0 {
		return false
	}
	if f.kind, f.spare = frameKind(b[0]&^spareBit), b[0]&spareBit != 0; f.kind >= frameKinds || len(b) < headerBytes[f.kind] {
		return false
	}
	header := headerBytes[f.kind]
	f.number, f.ip = session.Number(binary.BigEndian.Uint32(b[1:])), b[header:]
	if header >= downlinkHeader {
		f.ID = session.ID(binary.BigEndian.Uint64(b[packetHeader:]))
		f.Epoch = session.Epoch(binary.BigEndian.Uint32(b[packetHeader+8:]))
	}
	if header == uplinkHeader {
		f.ticket = session.Ticket(b[downlinkHeader:])
	}
	return f.ip.Valid() || len(f.ip) == 0 && (f.kind == kindUplink || f.kind == kindCopy || f.kind >= kindAsk)
}

// PacketFrameSize returns the size of the frame that takes ip from a gateway to an anchor.
func PacketFrameSize(ip session.Packet) int { return packetHeader + len(ip) }

// PutPacketFrame writes that frame.
func PutPacketFrame(b []byte, ip session.Packet) { (&frame{ip: ip}).put(b) }

// PacketOfFrame returns the packet in a frame from an anchor to a gateway.
func PacketOfFrame(b []byte) (session.Packet, bool) {
	var f frame
	ok := f.parse(b) && f.kind == kindPacket
	return f.ip, ok
}

func (p *Path) send(to session.NodeID, f *frame) {
	switch to {
	case 0:
		p.count(droppedUnknown)
	case p.self:
		p.dispatch(to, f)
	default:
		if p.mesh.Usable(p.now, to) || !p.handToSibling(to.Shard(), f) {
			f.put(p.mesh.Frame(p.now, to, 0, f.size()))
		}
	}
}

// Frame takes a frame from the mesh, which has waited that long for this node.
func (p *Path) Frame(from session.NodeID, b []byte, waited time.Duration) {
	var f frame
	switch onward, b := splitHanded(b); {
	case !f.parse(b):
		p.count(droppedMalformed)
	case len(f.ip) > 0 && f.kind != kindFenced && p.shed(f.ip, waited):
	case onward != 0 && p.Forwarding():
		p.sendHanded(from, onward, &f)
	case p.Forwarding() || len(f.ip) == 0: // a ticket may always raise the fence
		p.dispatch(from, &f)
	default:
		p.count(droppedNoLease)
	}
}

func (p *Path) dispatch(from session.NodeID, f *frame) {
	switch f.kind {
	case kindPacket:
		if p.topology.Is(from.Core(), federation.Plane) {
			p.count(droppedUnauthentic)
			return
		}
		p.anchorDownlink(f.number, f.ip, f.spare)
	case kindDownlink, kindCopied:
		p.downlink(from.Shard(), f)
	case kindUplink, kindCopy:
		p.anchorUplink(from.Shard(), f)
	case kindFenced:
		if f.ID != 0 {
			p.downlink(from.Shard(), f)
		} else if p.topology.Is(from.Core(), federation.Ground) {
			p.routeFenced(f)
		}
	case kindAsk, kindOffer:
		p.confer(from, f)
	case kindStrayed:
		p.strayed(from, f)
	case kindOnBoard:
		if from.Core() == p.self.Core() {
			p.visit(f)
		}
	}
}
