package crowd

import (
	"encoding/binary"

	"baton/internal/base/checksum"
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// The layout of a packet: IPv4, UDP, a note, and filler.
const (
	ipBytes     = 20
	headerBytes = ipBytes + 8
	noteBytes   = 36
	voiceBytes  = history.VoiceBytes

	expedited    = 46 << 2 // DSCP 46 in the type-of-service byte
	udpNumber    = 17
	dontFragment = 0x4000
	voicePort    = 5004
	dataPort     = 9000
)

// note is what a packet says about itself, so that its receiver can judge it without a look-up.
type note struct {
	crowd    uint32
	from, to int32 // phones, or history.Nobody for the far end
	// seq numbers a stream's voice frames from 1. It is zero in the tone that is sent
	// until a call is answered and after it has been barred. Data is numbered across the crowd.
	seq     uint32
	epoch   session.Epoch   // the sending phone's
	version session.Version // the highest that the sending phone has seen
	due     mono.Time
	stream  uint32 // of voice
}

// packet is a note and the headers round it.
type packet struct {
	note
	source, destination session.Address
	voice               bool
	unmarked            bool // it is voice with no DSCP 46: as the IMS sends it, or as it arrives if it was carried as data
	size                int
}

var be = binary.BigEndian

// stationery is a buffer to write packets in. Its filler stays from one to the next.
type stationery [session.MTU]byte

func newStationery() *stationery {
	var s stationery
	for i := range s {
		s[i] = byte(i*151 + i>>8)
	}
	return &s
}

// write returns the packet's bytes, which are valid until the next write.
func (s *stationery) write(p *packet) []byte {
	tos, port := uint32(0), uint32(dataPort)
	if p.voice {
		port = voicePort
	}
	if p.voice && !p.unmarked {
		tos = expedited
	}
	// The sums are of the words, since to read back bytes that have just been written stalls the processor.
	put := func(at int, high, low uint32) uint64 {
		be.PutUint64(s[at:], uint64(high)<<32|uint64(low))
		return uint64(high) + uint64(low)
	}
	const lifeAndProtocol = 64<<24 | udpNumber<<16
	front := put(0, 0x45<<24|tos<<16|uint32(p.size), dontFragment) + lifeAndProtocol // of the IP header
	be.PutUint32(s[8:], lifeAndProtocol)
	addresses := put(12, uint32(p.source), uint32(p.destination))
	rest := put(ipBytes, port<<16|port, uint32(p.size-ipBytes)<<16) + put(headerBytes, p.crowd, uint32(p.from)) + put(headerBytes+8, uint32(p.to), p.seq) +
		put(headerBytes+16, uint32(p.epoch), uint32(p.version)) + put(headerBytes+24, uint32(p.due>>32), uint32(p.due)) + uint64(p.stream)
	be.PutUint32(s[headerBytes+32:], p.stream)
	be.PutUint16(s[10:], ^checksum.Sum(nil, front+addresses))
	ip := s[:p.size]
	check := ^checksum.Sum(ip[headerBytes+noteBytes:], addresses+rest+uint64(udpNumber+p.size-ipBytes))
	if check == 0 {
		check = 0xffff // RFC 768 keeps zero for "no checksum"
	}
	be.PutUint16(s[26:], check)
	return ip
}

// read fills p, and reports whether ip is whole and both its checksums are right.
func (p *packet) read(ip []byte) bool {
	if len(ip) < headerBytes+noteBytes || ip[0] != 0x45 || ip[9] != udpNumber || int(be.Uint16(ip[2:])) != len(ip) ||
		checksum.Sum(ip[:ipBytes], 0) != 0xffff || udpSum(ip) != 0xffff {
		return false
	}
	n := ip[headerBytes : headerBytes+noteBytes]
	// Field by field: a whole note would be made on the stack, and copied by loads that must wait for its stores.
	p.crowd, p.from, p.to, p.seq = be.Uint32(n[0:]), int32(be.Uint32(n[4:])), int32(be.Uint32(n[8:])), be.Uint32(n[12:])
	p.epoch, p.version, p.due, p.stream = session.Epoch(be.Uint32(n[16:])), session.Version(be.Uint32(n[20:])), mono.Time(be.Uint64(n[24:])), be.Uint32(n[32:])
	p.source, p.destination = session.Address(be.Uint32(ip[12:])), session.Address(be.Uint32(ip[16:]))
	p.voice, p.size = be.Uint16(ip[ipBytes:]) == voicePort, len(ip)
	p.unmarked = p.voice && ip[1]&^3 != expedited
	return true
}

// udpSum covers the pseudo-header, whose addresses lie just before the datagram, and the datagram.
func udpSum(ip []byte) uint16 { return checksum.Sum(ip[12:], uint64(udpNumber+len(ip)-ipBytes)) }
