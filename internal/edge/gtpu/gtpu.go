// Package gtpu reads and writes GTP-U, the tunnels of N3 (TS 29.281), with the PDU session container of TS 38.415.
package gtpu

import (
	"encoding/binary"
	"net/netip"
)

// Port is where GTP-U is received (4.4.2).
const Port = 2152

// Type is a message's type (6.1).
type Type uint8

// The types.
const (
	EchoRequest     Type = 1
	EchoResponse    Type = 2
	ErrorIndication Type = 26
	// SupportedExtensions answers a message that has an extension header which must be understood, and is not (7.2.3).
	SupportedExtensions Type = 31
	EndMarker           Type = 254
	GPDU                Type = 255 // a user's packet
)

const (
	headerLen   = 8
	optionalLen = 4 // the sequence number, the N-PDU number and the first extension's type

	version1      = 0x30 // with the protocol type: GTP, not GTP'
	versionMask   = 0xf0
	flagExtension = 0x04
	flagSequence  = 0x02
	flagsOptional = 0x07

	// The types of extension header (5.2.1).
	extNewLongPDCPNumber = 0x03
	extUDPPort           = 0x40
	extLongPDCPNumber    = 0x82 // as sent before Release 15
	extSessionContainer  = 0x85
	extPDCPNumber        = 0xc0
	extMustUnderstand    = 0x80

	// The types of information element (8.1). Those from 128 have a length.
	ieRecovery       = 14
	ieTEID           = 16
	iePeerAddress    = 133
	ieExtensionTypes = 141
)

// Message is a GTP-U message. Its Payload is part of the datagram that it was read from.
type Message struct {
	Type     Type
	TEID     uint32
	Sequence uint16
	QFI      uint8 // 0 if it has no PDU session container
	// Unsupported is set if it has an extension header that its receiver must understand, and this package does not.
	Unsupported bool
	Numbered    bool // by PDCP, at the gNB that has forwarded it
	Payload     []byte
}

// Parse reads a datagram. It reports false if that is not GTP-U.
func Parse(b []byte) (m Message, ok bool) {
	if len(b) < headerLen || b[0]&versionMask != version1 {
		return m, false
	}
	flags, end := b[0], headerLen+int(binary.BigEndian.Uint16(b[2:]))
	if end > len(b) {
		return m, false
	}
	m.Type, m.TEID, m.Payload = Type(b[1]), binary.BigEndian.Uint32(b[4:]), b[headerLen:end]
	if flags&flagsOptional == 0 {
		return m, true
	}
	if len(m.Payload) < optionalLen {
		return m, false
	}
	if flags&flagSequence != 0 {
		m.Sequence = binary.BigEndian.Uint16(m.Payload)
	}
	next, rest := m.Payload[optionalLen-1], m.Payload[optionalLen:]
	for flags&flagExtension != 0 && next != 0 {
		if len(rest) == 0 || rest[0] == 0 || 4*int(rest[0]) > len(rest) {
			return m, false
		}
		size := 4 * int(rest[0])
		switch next {
		case extSessionContainer:
			m.QFI = rest[2] & 0x3f
		case extPDCPNumber, extLongPDCPNumber, extNewLongPDCPNumber:
			m.Numbered = true
		default:
			m.Unsupported = m.Unsupported || next&extMustUnderstand != 0
		}
		next, rest = rest[size-1], rest[size:]
	}
	m.Payload = rest
	return m, true
}

// TEIDOf returns the tunnel that a datagram names, if it is GTP-U. It checks nothing.
func TEIDOf(b []byte) uint32 {
	if len(b) < headerLen {
		return 0
	}
	return binary.BigEndian.Uint32(b[4:])
}

func appendHeader(b []byte, flags byte, t Type, teid uint32, length int) []byte {
	b = append(b, version1|flags, byte(t))
	b = binary.BigEndian.AppendUint16(b, uint16(length))
	return binary.BigEndian.AppendUint32(b, teid)
}

// AppendDownlink appends a G-PDU that carries a packet towards a UE, on a QoS flow (TS 38.415 5.5.2.1).
func AppendDownlink(b []byte, teid uint32, qfi uint8, packet []byte) []byte {
	b = appendHeader(b, flagExtension, GPDU, teid, optionalLen+4+len(packet))
	b = append(b, 0, 0, 0, extSessionContainer, 1, 0, qfi, 0)
	return append(b, packet...)
}

// AppendEndMarker appends the message that says a tunnel has carried its last packet (7.3.2).
func AppendEndMarker(b []byte, teid uint32) []byte { return appendHeader(b, 0, EndMarker, teid, 0) }

// AppendRelayed appends a datagram that Parse has taken, changed only to go on another tunnel.
func AppendRelayed(b []byte, teid uint32, datagram []byte) []byte {
	b = append(b, datagram[:4]...)
	b = binary.BigEndian.AppendUint32(b, teid)
	return append(b, datagram[headerLen:]...)
}

// appendSignal appends the header of a message that is about no tunnel. Those all have a sequence number (5.1).
func appendSignal(b []byte, t Type, sequence uint16, length int) []byte {
	b = appendHeader(b, flagSequence, t, 0, optionalLen+length)
	b = binary.BigEndian.AppendUint16(b, sequence)
	return append(b, 0, 0)
}

// AppendEchoRequest appends the message that asks whether a peer is there (7.2.1).
func AppendEchoRequest(b []byte, sequence uint16) []byte {
	return appendSignal(b, EchoRequest, sequence, 0)
}

// AppendEchoResponse appends the answer to an Echo Request (7.2.2).
func AppendEchoResponse(b []byte, sequence uint16) []byte {
	return append(appendSignal(b, EchoResponse, sequence, 2), ieRecovery, 0)
}

// AppendSupportedExtensions appends the list of the extension headers that Parse understands (7.2.3).
func AppendSupportedExtensions(b []byte) []byte {
	list := []byte{ieExtensionTypes, 4, extUDPPort, extLongPDCPNumber, extSessionContainer, extPDCPNumber}
	return append(appendSignal(b, SupportedExtensions, 0, len(list)), list...)
}

// AppendErrorIndication appends the message that says there is no tunnel teid at self (7.3.1).
func AppendErrorIndication(b []byte, teid uint32, self netip.Addr) []byte {
	address := self.AsSlice()
	b = append(appendSignal(b, ErrorIndication, 0, 5+3+len(address)), ieTEID)
	b = binary.BigEndian.AppendUint32(b, teid)
	b = append(b, iePeerAddress, 0, byte(len(address)))
	return append(b, address...)
}

// LostTunnel returns the tunnel that an Error Indication says its sender does not have.
func (m Message) LostTunnel() (teid uint32, ok bool) {
	if len(m.Payload) < 5 || m.Payload[0] != ieTEID {
		return 0, false
	}
	return binary.BigEndian.Uint32(m.Payload[1:]), true
}

// IsForTunnel reports whether a datagram, which may be malformed, says that it is a G-PDU or an End Marker.
func IsForTunnel(datagram []byte) bool {
	return len(datagram) > 1 && (Type(datagram[1]) == GPDU || Type(datagram[1]) == EndMarker)
}
