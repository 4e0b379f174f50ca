// Package frame is how users' packets are written between phones, cores and
// gateways. It holds no state.
//
// A packet's origin packs it once, with its receiver, class and number. Every hop passes
// those bytes on unchanged, and the last receiver unpacks them:
//
//	packet: form(1) source(4) destination(4) receiver number(varint) rest
//	note:   form(1) source(4) destination(4) receiver body
//
// The rest leaves out what a receiver can rebuild, which pays for most of a call's second copy:
//
//	whole:  the first 12 bytes of the IP header, and all that follows the addresses
//	UDP:    type of service(1) identification(2) time to live(1) ports(4) UDP checksum(2) payload
//	plain:  ports(4) UDP checksum(2) payload, if the three fields before them have the usual values of voice
package frame

import (
	"encoding/binary"
	"math"

	"baton/internal/model/session"
)

// Class is what a packet's origin has judged it to be. Each class has its own numbers.
type Class uint8

// The classes.
const (
	Data Class = iota
	Voice
	Classes
)

// Number is a packet's place in its flow, from 1 to 2^56-1. Every copy keeps it.
type Number uint64

// The bits of a packet's first byte.
const (
	voiceBit     = 1 << 0
	udpBit       = 1 << 1
	plainBit     = 1 << 2 // only with udpBit
	mayFragment  = 1 << 3 // only with udpBit or taggedBit
	taggedBit    = 1 << 4 // from level 6. Without udpBit it goes with mayFragment, since alone it is noteForm.
	unprovedBit  = 1 << 5 // only with voiceBit
	formBits     = 1<<5 - 1 | unprovedBit | exemptionBits
	noteForm     = 1 << 4
	addressesEnd = 1 + 4 + 4
)

const (
	ipHeader     = 20
	udpHeaders   = ipHeader + 8
	beforeSource = 12
	udpProtocol  = 17
	dontFragment = 0x4000
	tagFlag      = 0x8000 // see session.Packet.Tagged

	variableBytes = 4 // type of service, identification and time to live
	portsAndSum   = 6
)

// usualVoice is DSCP 46, no identification, and 64 hops.
var usualVoice = [variableBytes]byte{46 << 2, 0, 0, 64}

var be = binary.BigEndian

// Packet is a packed IPv4 packet, or a note, with what a hop needs to know of it.
type Packet struct {
	Receiver            Incarnation
	Class               Class
	Number              Number
	Source, Destination session.Address
	// Size is the length of the IP packet, which is what is billed.
	Size int
	// Bytes is the packed form, or nil if there is no packet.
	Bytes []byte

	restAt int
}

// Pack stamps a valid IP packet and writes it into room. Class may be Voice only if ip.Voice().
func Pack(room []byte, to Incarnation, class Class, number Number, ip session.Packet) (p Packet) {
	p.Pack(room, to, class, number, ip)
	return p
}

// Pack does so in place. A Packet that is returned is copied by loads that must wait for its stores.
func (p *Packet) Pack(room []byte, to Incarnation, class Class, number Number, ip session.Packet) {
	b := append(room[:0], byte(class))
	b = append(b, ip[beforeSource:ipHeader]...)
	b = appendVarint(to.append(b), uint64(number))
	restAt := len(b)
	if rebuildable(ip) {
		b[0] |= udpBit
		if be.Uint16(ip[6:])&dontFragment == 0 {
			b[0] |= mayFragment
		}
		variable := [variableBytes]byte{ip[1], ip[4], ip[5], ip[8]}
		if variable == usualVoice {
			b[0] |= plainBit
		} else {
			b = append(b, variable[:]...)
		}
		b = append(b, ip[ipHeader:ipHeader+4]...)
		b = append(b, ip[udpHeaders-2:]...)
	} else {
		b = append(b, ip[:beforeSource]...)
		b = append(b, ip[ipHeader:]...)
		if ip.Tagged() {
			b[0] |= mayFragment
		}
	}
	if ip.Tagged() {
		b[0] |= taggedBit
	}
	p.Receiver, p.Class, p.Number, p.Size, p.Bytes, p.restAt = to, class, number, len(ip), b, restAt
	p.Source, p.Destination = ip.Source(), ip.Destination()
}

// rebuildable reports whether ip is one whole UDP datagram whose lengths and header checksum follow from the rest.
func rebuildable(ip session.Packet) bool {
	return len(ip) >= udpHeaders && ip[0] == 0x45 && ip[9] == udpProtocol && be.Uint16(ip[6:])&^(dontFragment|tagFlag) == 0 &&
		int(be.Uint16(ip[2:])) == len(ip) && int(be.Uint16(ip[24:])) == len(ip)-ipHeader && be.Uint16(ip[10:]) == headerChecksum(ip)
}

// headerChecksum is that of RFC 791, for a header with no options. It ignores the field that holds it.
func headerChecksum(ip []byte) uint16 {
	return checksumOf(be.Uint64(ip), be.Uint16(ip[8:]), be.Uint64(ip[beforeSource:]))
}

// checksumOf is given the words before the checksum, and those after it.
func checksumOf(front uint64, lifeAndProtocol uint16, addresses uint64) uint16 {
	sum := front>>32 + front&math.MaxUint32 + uint64(lifeAndProtocol) + addresses>>32 + addresses&math.MaxUint32
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}

// Parse reads a packed packet, which it goes on referring to. It reports whether Unpack would yield a valid one of that class, or it is a note.
func (p *Packet) Parse(b []byte) bool {
	if len(b) <= addressesEnd {
		return false
	}
	h := headOf(b, new(head))
	who, at := h.varint(addressesEnd)
	life, at := h.life(who, at)
	if who > maxWho || life > math.MaxUint32 {
		return false
	}
	var number uint64
	if b[0] != noteForm {
		number, at = h.varint(at)
	}
	rest := after(b, at)
	// Field by field: a whole Packet would be made on the stack, and copied by loads that must wait for its stores.
	p.Receiver, p.Class, p.Number, p.Size, p.Bytes, p.restAt = incarnation(who, Life(life)), Class(b[0]&voiceBit), Number(number), 0, b, len(b)-len(rest)
	p.Source, p.Destination = session.Address(be.Uint32(h[1:])), session.Address(be.Uint32(h[5:]))
	if b[0] == noteForm {
		return len(rest) > 0 && len(rest) <= MaxNote
	}
	if number == 0 || b[0]&^formBits != 0 {
		return false
	}
	var marked bool
	switch b[0] & (udpBit | plainBit) {
	case udpBit | plainBit:
		p.Size, marked = udpHeaders+len(rest)-portsAndSum, true
	case udpBit:
		p.Size, marked = udpHeaders+len(rest)-portsAndSum-variableBytes, len(rest) > 0 && rest[0]>>2 == usualVoice[0]>>2
	default:
		if len(rest) < beforeSource || rest[0]>>4 != 4 {
			return false
		}
		var form byte
		if session.Packet(rest).Tagged() {
			form = taggedBit | mayFragment
		}
		if b[0]&^(voiceBit|unprovedBit|exemptionBits) != form {
			return false
		}
		p.Size = len(rest) + ipHeader - beforeSource
		return p.Size <= session.MTU && (p.Class == Data || session.Packet(rest).Voice())
	}
	return p.Size >= udpHeaders && p.Size <= session.MTU && (p.Class == Data || marked)
}

// Tagged reports whether the IP packet is: see session.Packet.Tagged. A release that knows no tags refuses such a packet.
func (p *Packet) Tagged() bool { return p.Bytes[0]&taggedBit != 0 && !p.Note() }

// Unproved reports whether a voice packet is of a call that is not established yet: see package triage.
func (p *Packet) Unproved() bool { return p.Bytes[0]&unprovedBit != 0 }

// MarkUnproved makes it so.
func (p *Packet) MarkUnproved() { p.Bytes[0] |= unprovedBit }

// Unpack rebuilds the IP packet in room.
func (p *Packet) Unpack(room *[session.MTU]byte) session.Packet {
	ip, form, rest := room[:p.Size], p.Bytes[0], p.Bytes[p.restAt:]
	addresses := be.Uint64(p.Bytes[1:])
	be.PutUint64(ip[beforeSource:], addresses)
	if form&udpBit == 0 {
		copy(ip, rest[:beforeSource])
		copy(ip[ipHeader:], rest[beforeSource:])
		return ip
	}
	variable := usualVoice
	if form&plainBit == 0 {
		variable, rest = [variableBytes]byte(rest), rest[variableBytes:]
	}
	var fragment uint64
	if form&mayFragment == 0 {
		fragment = dontFragment
	}
	if form&taggedBit != 0 {
		fragment |= tagFlag
	}
	// The checksum is of the words, since to read back bytes that have just been written stalls the processor.
	front := 0x45<<56 | uint64(variable[0])<<48 | uint64(p.Size)<<32 | uint64(variable[1])<<24 | uint64(variable[2])<<16 | fragment
	lifeAndProtocol := uint16(variable[3])<<8 | udpProtocol
	be.PutUint64(ip, front)
	be.PutUint32(ip[8:], uint32(lifeAndProtocol)<<16|uint32(checksumOf(front, lifeAndProtocol, addresses)))
	copy(ip[ipHeader:], rest[:4])
	be.PutUint16(ip[24:], uint16(p.Size-ipHeader))
	copy(ip[udpHeaders-2:], rest[4:])
	return ip
}

// Clone returns a copy that has bytes of its own.
func (p *Packet) Clone() Packet {
	clone := *p
	clone.Bytes = append([]byte(nil), p.Bytes...)
	return clone
}
