package frame

import (
	"encoding/binary"
	"math"

	"baton/internal/model/session"
)

// Kind says which step of its way a frame is on. A frame's first byte has the kind, the leg, the hops and a flag:
//
//	uplink:      first(1) replicas(1) session's low bits(2) epoch(varint) credit(varint) [ticket(16)] packet
//	claim:       first(1) replicas(1) origin ticket(16) address(4) target(varint)
//	found:       first(1) phase(1) sender's address(4) session(8) origin address(4) target(varint)
//	the others:  first(1) origin packet
type Kind uint8

// The kinds of frame.
const (
	Uplink   Kind = iota // from a serving core to the sender's anchor
	Outbound             // from an anchor to a gateway
	Inbound              // from a gateway or the sender's anchor, to the receiver's anchor
	Downlink             // to the receiver's serving core
	Claim                // tells an anchor, or a sibling, who serves a session and through which replicas
	Visit                // a phone's packet, to another shard of its core that may hold the receiver
	Found                // that shard's answer, if it does
)

const (
	kindMask  = 1<<3 - 1
	legShift  = 3
	flagBit   = 1 << 4
	hopsShift = 5

	// MaxHops is how often a frame may be passed on to a node of the same role.
	MaxHops = 3
	// MaxHeader is the most that comes before a frame's packet.
	MaxHeader = 64

	foundBytes  = 1 + 4 + 8
	ticketBytes = len(session.Ticket{})
)

// Frame is what packet paths and gateways send one another over the mesh.
type Frame struct {
	Kind Kind
	Leg  session.Leg
	Hops uint8
	// Origin is the sender. In an Uplink that has been parsed, its ID has only the bits that ShortID keeps.
	Origin Origin
	Packet Packet

	// Copied says that the anchor has sent this Downlink to the target of a handover too.
	Copied bool
	// Replicas are those that the sender uses, in an Uplink or a Claim.
	Replicas session.Replicas
	// Ticket proves the epoch of a Claim, and of an Uplink if it is not zero.
	Ticket session.Ticket
	// Address is the session's in a Claim, and the receiver's in a Found.
	Address session.Address
	// Target, in a Claim, is a shard to which the anchor is to copy voice for a while.
	Target session.ShardID
	// Phase and Session are the receiver's, in a Found. Its Packet has only the Source.
	Phase   session.Phase
	Session session.ID
}

// ShortID returns what an Uplink carries of a session's ID. With the source address, it is enough to tell sessions apart.
func ShortID(id session.ID) uint64 { return uint64(uint16(id)) }

// AppendHeader writes all of the frame but its packet.
func (f *Frame) AppendHeader(b []byte) []byte {
	ticketed := f.Kind == Uplink && f.Ticket != session.Ticket{}
	first := byte(f.Kind) | byte(f.Leg)<<legShift | f.Hops<<hopsShift
	if ticketed || f.Kind == Downlink && f.Copied {
		first |= flagBit
	}
	b = append(b, first)
	switch f.Kind {
	case Uplink:
		b = be.AppendUint16(append(b, byte(f.Replicas)), uint16(f.Origin.ID))
		b = f.Origin.appendCarriage(b)
		if ticketed {
			b = append(b, f.Ticket[:]...)
		}
		return b
	case Claim:
		return f.appendPlaces(append(f.Origin.Append(append(b, byte(f.Replicas))), f.Ticket[:]...))
	case Found:
		b = be.AppendUint64(be.AppendUint32(append(b, byte(f.Phase)), uint32(f.Packet.Source)), uint64(f.Session))
		return f.appendPlaces(f.Origin.Append(b))
	default:
		return f.Origin.Append(b)
	}
}

// Parse reads a frame, whose packet goes on referring to b, and reports whether it is well formed.
func (f *Frame) Parse(b []byte) bool {
	if len(b) == 0 {
		return false
	}
	first, b := b[0], b[1:]
	*f = Frame{Kind: Kind(first & kindMask), Leg: session.Leg(first >> legShift & 1), Hops: first >> hopsShift & MaxHops}
	if len(b) < 3 {
		return false
	}
	switch f.Kind {
	case Uplink:
		f.Replicas, f.Origin.ID = session.Replicas(b[0]), uint64(be.Uint16(b[1:]))
		b = f.Origin.parseCarriage(b[3:])
		if first&flagBit != 0 {
			b = f.parseTicket(b)
		}
	case Claim:
		f.Replicas = session.Replicas(b[0])
		return f.parsePlaces(f.parseTicket(f.Origin.Parse(b[1:])))
	case Found:
		if len(b) < foundBytes {
			return false
		}
		f.Phase, f.Packet.Source, f.Session = session.Phase(b[0]), session.Address(be.Uint32(b[1:])), session.ID(be.Uint64(b[5:]))
		return f.parsePlaces(f.Origin.Parse(b[foundBytes:]))
	default:
		f.Copied = f.Kind == Downlink && first&flagBit != 0
		b = f.Origin.Parse(b)
	}
	return f.Packet.Parse(b)
}

func (f *Frame) parseTicket(b []byte) []byte {
	if len(b) < ticketBytes {
		return nil
	}
	f.Ticket = session.Ticket(b)
	return b[ticketBytes:]
}

func (f *Frame) appendPlaces(b []byte) []byte {
	return binary.AppendUvarint(be.AppendUint32(b, uint32(f.Address)), uint64(f.Target))
}

func (f *Frame) parsePlaces(b []byte) bool {
	if len(b) < 4 {
		return false
	}
	target, rest := varint(b[4:], math.MaxUint32)
	f.Address, f.Target = session.Address(be.Uint32(b)), session.ShardID(target)
	return rest != nil
}
