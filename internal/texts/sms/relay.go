// Package sms turns texts into what standard phones and SMPP clients use, and back: the TPDUs of TS 23.040, and around them the CP and RP messages of TS 24.011.
package sms

import "errors"

// Kind is the type of a CP message, or of the RP message that a CP-DATA holds.
type Kind uint8

// The kinds. The first four are in the order of the RP message types (TS 24.011 8.2.2).
const (
	Data       Kind = iota // RP-DATA
	Accepted               // RP-ACK
	Rejected               // RP-ERROR
	MemoryFree             // RP-SMMA
	Heard                  // CP-ACK, which answers each of those
	Failed                 // CP-ERROR
)

// The RP causes that the network gives (TS 24.011 table 8.4).
const (
	CauseUnassignedNumber = 1
	CauseBarred           = 10
	CauseRejected         = 21
	CauseTemporaryFailure = 41
	CauseCongestion       = 42
	CauseNotSubscribed    = 50
	CauseNotImplemented   = 69
	CauseInvalid          = 95
)

// IsTemporary reports whether the cause of an RP-ERROR leaves hope for the same SMS: no memory, a temporary failure, congestion, or no resources.
func IsTemporary(cause uint8) bool {
	return cause == CauseMemoryFull || cause == CauseTemporaryFailure || cause == CauseCongestion || cause == causeNoResources
}

// Further RP causes, which a UE gives.
const (
	CauseMemoryFull    = 22
	causeNoResources   = 47
	CauseProtocolError = 111
)

// Message is what a NAS transport's container holds.
type Message struct {
	Kind        Kind
	Transaction uint8 // 0 to 6
	ToOpener    bool  // it goes to the side that began the transaction
	Reference   uint8 // the RP message's
	Cause       uint8
	TPDU        []byte
}

const (
	discriminator = 0x09
	cpData        = 0x01
	cpAck         = 0x04
	cpError       = 0x10
)

// centre is the address that the network gives its SMS centre. It takes any that a UE's SIM names.
var centre = []byte{0x91, 0x00, 0x00}

// Answer returns a message of the same transaction that goes the other way.
func (m *Message) Answer(kind Kind, cause uint8) *Message {
	return &Message{Kind: kind, Transaction: m.Transaction, ToOpener: !m.ToOpener, Reference: m.Reference, Cause: cause}
}

// Encode codes a message from a UE, or to one.
func (m *Message) Encode(fromUE bool) []byte {
	header := m.Transaction<<4 | discriminator
	if m.ToOpener {
		header |= 0x80
	}
	rp, origin, destination := []byte{2*byte(m.Kind) + 1, m.Reference}, centre, []byte(nil)
	if fromUE {
		rp[0], origin, destination = 2*byte(m.Kind), nil, centre
	}
	switch m.Kind {
	case Heard:
		return []byte{header, cpAck}
	case Failed:
		return []byte{header, cpError, m.Cause}
	case Data:
		rp = appendValue(appendValue(appendValue(rp, origin), destination), m.TPDU)
	case Rejected:
		rp = appendValue(rp, []byte{m.Cause})
	case Accepted, MemoryFree:
	}
	return appendValue([]byte{header, cpData}, rp)
}

func appendValue(b, value []byte) []byte { return append(append(b, byte(len(value))), value...) }

// cutValue reads a length and that many octets. Both results are nil if b lacks them.
func cutValue(b []byte) (value, rest []byte) {
	if len(b) == 0 || int(b[0]) >= len(b) {
		return nil, nil
	}
	return b[1 : 1+int(b[0])], b[1+int(b[0]):]
}

var errMalformed = errors.New("malformed SMS message")

// Decode is the inverse of Encode. The TPDU aliases b.
func Decode(b []byte, fromUE bool) (*Message, error) {
	if len(b) < 2 || b[0]&0x0f != discriminator {
		return nil, errMalformed
	}
	m := &Message{Transaction: b[0] >> 4 & 7, ToOpener: b[0]&0x80 != 0}
	rp, _ := cutValue(b[2:])
	switch {
	case b[1] == cpAck:
		m.Kind = Heard
		return m, nil
	case b[1] == cpError && len(b) > 2:
		m.Kind, m.Cause = Failed, b[2]
		return m, nil
	case b[1] != cpData || len(rp) < 2 || (rp[0]&1 == 0) != fromUE:
		return nil, errMalformed
	}
	m.Kind, m.Reference = Kind(rp[0]&7/2), rp[1]
	first, rest := cutValue(rp[2:])
	if m.Kind == Rejected && len(first) > 0 {
		m.Cause = first[0] & 0x7f
	}
	if m.Kind == Data {
		_, rest = cutValue(rest)
		m.TPDU, _ = cutValue(rest)
	}
	return m, nil
}
