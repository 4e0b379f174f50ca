package frame

import (
	"math"

	"baton/internal/model/session"
)

// Kind says which step of its way a frame is on. A frame's first byte has the kind, the leg, the hops and two flags:
//
//	uplink:      first(1) replicas(1) session's low bits(2) epoch(varint) credit(varint) [ticket(16)] packet
//	claim:       first(1) replicas(1) origin ticket(16) address(4) target(varint)
//	fence:       the same
//	found:       first(1) phase(1) origin address(4) target(varint)
//	place:       first(1) admission(1) address(4)
//	the others:  first(1) origin packet
type Kind uint8

// The kinds of frame.
const (
	Uplink   Kind = iota // from a serving core to the sender's anchor
	Outbound             // from an anchor to a gateway; from level 5, also from a serving core on a detour
	Inbound              // from a gateway or the sender's anchor, to the receiver's anchor
	Downlink             // to the receiver's serving core
	Claim                // tells an anchor, or a sibling, who serves a session and through which replicas
	Visit                // a phone's packet, to another shard of its core that may hold the receiver
	Found                // that shard's answer, if it does
	Fence                // says that an epoch of a session is awake, which ends the earlier ones
	Place                // asks for, grants or refuses a call's place at a serving shard; from level 4
)

const (
	kindMask     = 1<<3 - 1
	legShift     = 3
	flagBit      = 1 << 4
	hopsShift    = 5
	renouncedBit = 1 << 7

	// MaxHops is how often a frame may be passed on to a node of the same role.
	MaxHops = 3
	// MaxHeader is the most that comes before a frame's packet.
	MaxHeader = 64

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
	// Logged, in a gateway's Inbound, says that the homes have logged all that it had counted LoggedWithin before.
	Logged bool
	// Replicas are those that the sender uses, in an Uplink or a Claim.
	Replicas session.Replicas
	// Ticket proves the epoch of a Claim, and of an Uplink if it is not zero. In a Fence it is the phone's farewell, or zero.
	Ticket session.Ticket
	// Renounced, beside a Ticket, says that the phone woke the epoch by itself, so the owner before may not know.
	Renounced bool
	// Address is the session's in a Claim, a Fence or a Place, and the receiver's in a Found.
	Address session.Address
	// Target, in a Claim, is a shard to which the anchor is to copy voice for a while. One that opens a detour names its receiver.
	Target session.ShardID
	// Phase is the receiver's, in a Found.
	Phase session.Phase
	// Admission is what a Place says.
	Admission Admission
	Age       Age // if that is Aged

	body []byte // the origin and the packet as they came: see Arrival
}

// Become makes a frame that has arrived into one of another kind, with the same leg, origin and packet.
func (f *Frame) Become(k Kind) {
	f.Kind, f.Hops, f.Copied, f.Logged, f.Renounced = k, 0, false, false, false
}

// ShortID returns what an Uplink carries of a session's ID. With the source address, it is enough to tell sessions apart.
func ShortID(id session.ID) uint64 { return uint64(uint16(id)) }

func (f *Frame) ticketed() bool { return f.Kind == Uplink && f.Ticket != session.Ticket{} }

func (f *Frame) first() byte {
	first := byte(f.Kind) | byte(f.Leg)<<legShift | f.Hops<<hopsShift
	if f.Copied && f.Kind == Downlink || f.Logged && f.Kind == Inbound || f.ticketed() {
		first |= flagBit
	}
	if f.Renounced {
		first |= renouncedBit
	}
	return first
}

// Split returns the frame in two parts. It writes the first into room, which has MaxHeader bytes.
func (f *Frame) Split(room []byte) (header, rest []byte) {
	if f.body != nil {
		return append(room[:0], f.first()), f.body
	}
	return f.AppendHeader(room[:0]), f.Packet.Bytes
}

// Body returns the origin and the packet, which it writes into room unless they came so.
func (f *Frame) Body(room []byte) []byte {
	if f.body != nil {
		return f.body
	}
	return append(f.Origin.Append(room[:0]), f.Packet.Bytes...)
}

// AppendHeader writes all of the frame but its packet.
func (f *Frame) AppendHeader(b []byte) []byte {
	if f.Kind == Place {
		return f.appendPlace(b)
	}
	first := f.first()
	b = append(b, first)
	switch f.Kind {
	case Uplink:
		b = be.AppendUint16(append(b, byte(f.Replicas)), uint16(f.Origin.ID))
		b = f.Origin.appendCarriage(b)
		if first&flagBit != 0 {
			b = append(b, f.Ticket[:]...)
		}
		return b
	case Claim, Fence:
		return f.appendPlaces(append(f.Origin.Append(append(b, byte(f.Replicas))), f.Ticket[:]...))
	case Found:
		return f.appendPlaces(f.Origin.Append(append(b, byte(f.Phase))))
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
	*f = Frame{}
	f.Kind, f.Leg, f.Hops, f.Renounced = Kind(first&kindMask), session.Leg(first>>legShift&1), first>>hopsShift&MaxHops, first&renouncedBit != 0
	if len(b) < 3 {
		return false
	}
	switch f.Kind {
	case Uplink:
		f.Replicas, f.Origin.ID = session.Replicas(b[0]), uint64(be.Uint16(b[1:]))
		b = f.Origin.parseCarriage(b, headOf(b, new(head)), 3)
		if first&flagBit != 0 {
			b = f.parseTicket(b)
		}
	case Claim, Fence:
		f.Replicas = session.Replicas(b[0])
		return f.parsePlaces(f.parseTicket(f.Origin.Parse(b[1:])))
	case Found:
		if first == placeFirst {
			return f.parsePlace(b)
		}
		f.Phase = session.Phase(b[0])
		return f.parsePlaces(f.Origin.Parse(b[1:]))
	default:
		f.Copied, f.Logged = f.Kind == Downlink && first&flagBit != 0, f.Kind == Inbound && first&flagBit != 0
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
	return appendVarint(be.AppendUint32(b, uint32(f.Address)), uint64(f.Target))
}

func (f *Frame) parsePlaces(b []byte) bool {
	h := headOf(b, new(head))
	target, at := h.varint(4)
	f.Address, f.Target = session.Address(be.Uint32(h[:])), session.ShardID(target)
	return target <= math.MaxUint32 && after(b, at) != nil
}

// Arrival is a frame, and the node that sent it. Its origin and its packet are sent on as the bytes that came, so only an Uplink's may be changed.
type Arrival struct {
	From session.NodeID
	Frame
}

// Parse is as for a Frame.
func (a *Arrival) Parse(b []byte) bool {
	ok := a.Frame.Parse(b)
	if ok && (a.Kind == Inbound || a.Kind == Downlink) {
		a.body = b[1:]
	}
	return ok
}

// KindOf returns the kind of a frame that is not empty, before it is parsed.
func KindOf(b []byte) Kind { return Kind(b[0] & kindMask) }
