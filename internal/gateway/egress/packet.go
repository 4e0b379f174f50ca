package egress

import (
	"golang.org/x/sys/unix"

	"baton/internal/base/checksum"
	"baton/internal/model/session"
)

const (
	// Places in an IP header, and in those of TCP, UDP and ICMP.
	ipHeaderBytes, tosAt, lengthAt, idAt, fragmentAt, ttlAt, protocolAt, sumAt, addressesAt = 20, 1, 2, 4, 6, 8, 9, 10, 12
	tcpHeaderBytes, tcpOffsetAt, tcpFlagsAt, tcpSumAt                                       = 20, 12, 13, 16
	udpHeaderBytes, udpLengthAt, udpSumAt                                                   = 8, 4, 6
	icmpHeaderBytes, icmpSumAt, icmpEcho                                                    = 8, 2, 8

	ecnBits, moreFragments, fragmentOffset = 0x03, 0x2000, 0x1fff
	syn                                    = 0x02

	// probeBit marks a probe. It is the flag that RFC 791 reserves, and no phone's packet that has it is let in.
	probeBit = 0x80
	// A probe's IP header has one empty option, since a flow table forwards no such packet past the firewall, and so past the trap.
	probeHeaderBytes = ipHeaderBytes + 4
	maxProbeBytes    = probeHeaderBytes + 60
	// samplePort is where the packets come from that the gateway makes up.
	samplePort = 1
)

// transport returns what follows a packet's IP header.
func transport(ip []byte) []byte { return ip[min(max(int(ip[0]&0xf)*4, ipHeaderBytes), len(ip)):] }

func keyOf(ip session.Packet) flowKey {
	f := flowKey{from: ip.Source(), to: ip.Destination(), protocol: ip[protocolAt], tos: ip[tosAt] &^ ecnBits}
	f.tail = be.Uint16(ip[fragmentAt:])&fragmentOffset != 0
	if !f.tail && (f.protocol == unix.IPPROTO_TCP || f.protocol == unix.IPPROTO_UDP) {
		f.fromPort, f.toPort = ip.Ports()
	}
	return f
}

// packet makes up the first packet of a flow. It lacks the lengths and checksums that probeFor adds.
func (f flowKey) packet() []byte {
	ip := make([]byte, ipHeaderBytes+tcpHeaderBytes)
	ip[0], ip[tosAt], ip[protocolAt] = 0x45, f.tos, f.protocol
	be.PutUint32(ip[addressesAt:], uint32(f.from))
	be.PutUint32(ip[addressesAt+4:], uint32(f.to))
	rest := ip[ipHeaderBytes:]
	be.PutUint16(rest, f.fromPort)
	be.PutUint16(rest[2:], f.toPort)
	switch f.protocol {
	case unix.IPPROTO_TCP:
		rest[tcpOffsetAt], rest[tcpFlagsAt] = tcpHeaderBytes/4<<4, syn
	case unix.IPPROTO_ICMP:
		rest[0] = icmpEcho
	}
	return ip
}

// probeFor returns a whole packet that a firewall takes as it would ip, and that has none of a UDP or TCP payload.
// If the trap has just been flushed away, the first router drops it.
func probeFor(ip []byte, id uint16) []byte {
	rest := transport(ip)
	keep := maxProbeBytes - probeHeaderBytes
	switch {
	case ip[protocolAt] == unix.IPPROTO_UDP:
		keep = udpHeaderBytes
	case ip[protocolAt] == unix.IPPROTO_TCP && len(rest) >= tcpHeaderBytes:
		keep = max(int(rest[tcpOffsetAt]>>4)*4, tcpHeaderBytes)
	}
	p := make([]byte, probeHeaderBytes, maxProbeBytes)
	copy(p, ip[:ipHeaderBytes])
	p = append(p, rest[:min(keep, len(rest))]...)
	p[0], p[ttlAt] = 0x40|probeHeaderBytes/4, 2
	be.PutUint16(p[lengthAt:], uint16(len(p)))
	be.PutUint16(p[idAt:], id)
	be.PutUint16(p[fragmentAt:], probeBit<<8)
	seal(p[:probeHeaderBytes], sumAt, 0)
	switch rest := p[probeHeaderBytes:]; {
	case p[protocolAt] == unix.IPPROTO_UDP && len(rest) == udpHeaderBytes:
		be.PutUint16(rest[udpLengthAt:], udpHeaderBytes)
		be.PutUint16(rest[udpSumAt:], 0) // which means none
	case p[protocolAt] == unix.IPPROTO_TCP && len(rest) >= tcpHeaderBytes:
		seal(rest, tcpSumAt, checksum.Sum(p[addressesAt:ipHeaderBytes], uint64(unix.IPPROTO_TCP+len(rest))))
	case p[protocolAt] == unix.IPPROTO_ICMP && len(rest) >= icmpHeaderBytes:
		seal(rest, icmpSumAt, 0)
	}
	return p
}

// seal writes the checksum of some bytes, and of a pseudo-header's sum, into them.
func seal(b []byte, at int, pseudo uint16) {
	be.PutUint16(b[at:], 0)
	be.PutUint16(b[at:], ^checksum.Sum(b, uint64(pseudo)))
}

// AnswersProbe reports whether a packet from the interface is the kernel's refusal of a probe. No phone has asked for it, or may pay for it.
func AnswersProbe(ip session.Packet) bool {
	if ip[protocolAt] == unix.IPPROTO_UDP || !ip.Rebuff() {
		return false
	}
	if ip[protocolAt] == unix.IPPROTO_TCP {
		_, to := ip.Ports()
		return to == samplePort
	}
	const quotedFlagsAt = icmpHeaderBytes + fragmentAt
	rest := transport(ip)
	return len(rest) > quotedFlagsAt && rest[quotedFlagsAt]&probeBit != 0
}
