package session

import "encoding/binary"

// Packet is an IPv4 packet.
type Packet []byte

const (
	ipv4HeaderBytes     = 20
	icmpHeaderBytes     = 8
	expeditedForwarding = 46
	icmpProtocol        = 1
	tcpProtocol         = 6
	udpProtocol         = 17
	dnsPort             = 53
	firstUserPort       = 1024
	sipPort             = 5060
	sipTLSPort          = 5061
)

// Valid reports whether p is IPv4 and fits the MTU. The other methods need that.
func (p Packet) Valid() bool { return len(p) >= ipv4HeaderBytes && len(p) <= MTU && p[0]>>4 == 4 }

// Voice reports whether p is UDP, and marked Expedited Forwarding (RFC 3246).
func (p Packet) Voice() bool { return p[1]>>2 == expeditedForwarding && p[9] == udpProtocol }

// Source returns the sender's address.
func (p Packet) Source() Address { return Address(binary.BigEndian.Uint32(p[12:])) }

// Destination returns the receiver's address.
func (p Packet) Destination() Address { return Address(binary.BigEndian.Uint32(p[16:])) }

// Ports returns a UDP or TCP packet's ports, or zeros if it is too short to have any.
func (p Packet) Ports() (source, destination uint16) {
	at := int(p[0]&0xf) * 4
	if len(p) < at+4 {
		return 0, 0
	}
	return binary.BigEndian.Uint16(p[at:]), binary.BigEndian.Uint16(p[at+2:])
}

// LaterFragment reports whether p is a fragment other than its datagram's first. It has no ports.
func (p Packet) LaterFragment() bool { return binary.BigEndian.Uint16(p[6:])&0x1fff != 0 }

// FirstFragment reports whether p begins a datagram that has more fragments.
func (p Packet) FirstFragment() bool { return binary.BigEndian.Uint16(p[6:])&0x3fff == 0x2000 }

// payload returns what follows the IP header.
func (p Packet) payload() []byte { return p[min(int(p[0]&0xf)*4, len(p)):] }

// ClientOf returns the protocol and the port, in the low 16 bits, of the end of a datagram that faces a service: the source, or else the destination.
// A service replies only to that port. It is any end of TCP, or UDP at a system port (RFC 6335) or at that of SIP. For all else it returns zero.
func (p Packet) ClientOf(serviceIsSource bool) (socket uint32, nameServer bool) {
	client, service := p.Ports()
	if serviceIsSource {
		client, service = service, client
	}
	udpService := p[9] == udpProtocol && (service < firstUserPort || service == sipPort)
	if p[9] != tcpProtocol && !udpService {
		return 0, false
	}
	return uint32(p[9])<<16 | uint32(client), udpService && service == dnsPort
}

// Quoted returns the beginning of the packet that an ICMP error is about (RFC 792), or nil if p is anything else.
func (p Packet) Quoted() Packet {
	const unreachable, timeExceeded, parameterProblem = 3, 11, 12
	rest := p.payload()
	if p[9] != icmpProtocol || p.LaterFragment() || len(rest) < icmpHeaderBytes {
		return nil
	}
	quoted := Packet(rest[icmpHeaderBytes:])
	if rest[0] != unreachable && rest[0] != timeExceeded && rest[0] != parameterProblem || !quoted.Valid() {
		return nil
	}
	return quoted
}

// CallSignalling reports whether p is what it takes to set up a call: SIP, with or without TLS, or DNS.
// On an IMS session it is any packet: there SIP has ports of its own choosing, inside ESP (TS 33.203 7.1).
func (p Packet) CallSignalling() bool {
	if p.Tagged() {
		return true
	}
	if p.LaterFragment() || p[9] != udpProtocol && p[9] != tcpProtocol {
		return false
	}
	signals := func(port uint16) bool { return port == sipPort || port == sipTLSPort || port == dnsPort }
	from, to := p.Ports()
	return signals(from) || signals(to)
}

// Rebuff reports whether p is how a host says that nothing listens: a TCP reset, or ICMP other than an echo.
func (p Packet) Rebuff() bool {
	const echoReply, echoRequest, flagsAt, reset = 0, 8, 13, 0x04
	rest := p.payload()
	switch {
	case p.LaterFragment() || len(rest) == 0:
		return false
	case p[9] == icmpProtocol:
		return rest[0] != echoReply && rest[0] != echoRequest
	}
	return p[9] == tcpProtocol && len(rest) > flagsAt && rest[flagsAt]&reset != 0
}

// Automatic reports whether p shows no wish of its host's user: it is a Rebuff or the answer to a ping.
// Nor does a later fragment, for which its datagram's first speaks.
func (p Packet) Automatic() bool {
	const echoReply = 0
	at := int(p[0]&0xf) * 4
	return p.LaterFragment() || p.Rebuff() || p[9] == icmpProtocol && at < len(p) && p[at] == echoReply
}

// Unmark clears the mark of Expedited Forwarding from a packet that has it, and mends its header's checksum (RFC 1624).
func (p Packet) Unmark() {
	if p[1]>>2 != expeditedForwarding {
		return
	}
	const mark = expeditedForwarding << 2
	p[1] &^= mark
	sum := uint32(^binary.BigEndian.Uint16(p[10:])) + 0xffff - mark
	binary.BigEndian.PutUint16(p[10:], ^uint16(sum+sum>>16))
}
