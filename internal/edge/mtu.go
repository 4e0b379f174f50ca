package edge

import (
	"encoding/binary"

	"baton/internal/base/checksum"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// Places in an IPv4 header, and its flags.
const (
	ipHeader, lengthAt, fragmentAt, lifeAt, protocolAt, sumAt, sourceAt, destinationAt = 20, 2, 6, 8, 9, 10, 12, 16

	dontFragment, moreFragments, fragmentUnit = 0x4000, 0x2000, 8
	offsetBits                                = moreFragments - 1
)

var be = binary.BigEndian

// tooBig takes an uplink packet that is longer than the federation carries. Not every UE heeds the MTU that it is told, and a laptop
// behind one is told none. So the edge does as a router does (RFC 1812 5.2.6): it sends fragments, or says that it may not.
func (e *Edge) tooBig(c *connection, n session.Network, ip session.Packet) {
	t, header, fragment := &c.tunnels[n], int(ip[0]&0xf)*4, be.Uint16(ip[fragmentAt:])
	sound := ip[0]>>4 == 4 && header >= ipHeader && int(be.Uint16(ip[lengthAt:])) == len(ip) && checksum.Sum(ip[:header], 0) == 0xffff &&
		int(fragment&offsetBits)*fragmentUnit+len(ip) <= 0xffff
	switch {
	case !sound || ip.Source() != t.address:
		e.counters[UplinkRefused]++
	case fragment&dontFragment == 0:
		e.counters[UplinkFragmented]++
		fragments(ip, func(part session.Packet) { e.carryUplink(c, n, part) })
	default:
		e.counters[UplinkTooBig]++
		if t.downlink.Exists() && mayDrawError(ip) { // it is not billed, and is far shorter than what has drawn it
			e.sendN3(c.gnb.tunnel, gtpu.AppendDownlink(e.datagram[:0], uint32(t.downlink.TEID), uint8(n2.DataFlow), fragmentationNeeded(ip, e.network.access.MTU)))
		}
	}
}

// fragments cuts a sound packet into parts that fit session.MTU (RFC 791 3.2). Each is valid only during its call.
func fragments(ip session.Packet, each func(session.Packet)) {
	var room [session.MTU]byte
	size, whole := int(ip[0]&0xf)*4, be.Uint16(ip[fragmentAt:])
	step := (session.MTU - size) / fragmentUnit * fragmentUnit
	for at, data := 0, ip[size:]; at < len(data); at += step {
		end := min(at+step, len(data))
		part := append(append(room[:0], ip[:size]...), data[at:end]...)
		if at > 0 {
			blankUncopied(part[ipHeader:size])
		}
		fragment := whole + uint16(at/fragmentUnit)
		if end < len(data) {
			fragment |= moreFragments
		}
		be.PutUint16(part[lengthAt:], uint16(len(part)))
		be.PutUint16(part[fragmentAt:], fragment)
		seal(part[:size], sumAt)
		each(part)
	}
}

// blankUncopied turns the options that belong only in a datagram's first fragment into padding.
func blankUncopied(options []byte) {
	const last, padding, copied = 0, 1, 0x80
	for len(options) > 1 && options[0] != last {
		size := 1
		if options[0] != padding {
			size = min(max(int(options[1]), 2), len(options))
		}
		if options[0]&copied == 0 {
			for i := range size {
				options[i] = padding
			}
		}
		options = options[size:]
	}
}

// mayDrawError is false for the packets that no ICMP error may answer (RFC 1812 4.3.2.7).
func mayDrawError(ip session.Packet) bool {
	const multicast = 224
	return !ip.LaterFragment() && ip[destinationAt] < multicast && (ip[protocolAt] != protocolICMP || !ip.Rebuff())
}

const protocolICMP = 1

// fragmentationNeeded returns the ICMP error of RFC 1191. An edge has no address in the UE's network, so it comes from the packet's destination.
func fragmentationNeeded(ip session.Packet, mtu uint16) []byte {
	const unreachable, needsFragments, icmpHeader, quotedData, hops = 3, 4, 8, 64, 64
	quoted := ip[:int(ip[0]&0xf)*4+quotedData]
	b := append(make([]byte, ipHeader+icmpHeader, ipHeader+icmpHeader+len(quoted)), quoted...)
	b[0], b[lifeAt], b[protocolAt] = 0x45, hops, protocolICMP
	be.PutUint16(b[lengthAt:], uint16(len(b)))
	be.PutUint32(b[sourceAt:], uint32(ip.Destination()))
	be.PutUint32(b[destinationAt:], uint32(ip.Source()))
	seal(b[:ipHeader], sumAt)
	icmp := b[ipHeader:]
	icmp[0], icmp[1] = unreachable, needsFragments
	be.PutUint16(icmp[6:], mtu)
	seal(icmp, 2)
	return b
}

// seal writes the checksum of some bytes into them.
func seal(b []byte, at int) {
	be.PutUint16(b[at:], 0)
	be.PutUint16(b[at:], ^checksum.Sum(b, 0))
}
