package smpp

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// The commands (SMPP 3.4, 5.1.2.1). An answer has its request's, with the top bit set.
const (
	answerBit       = 0x80000000
	genericNack     = answerBit
	bindReceiver    = 0x01
	bindTransmitter = 0x02
	submitSM        = 0x04
	deliverSM       = 0x05
	unbind          = 0x06
	bindTransceiver = 0x09
	enquireLink     = 0x15
)

// status is a command_status (5.1.3).
type status uint32

const (
	statusOK          status = 0x00
	badMessageLength  status = 0x01
	badCommandLength  status = 0x02
	badCommand        status = 0x03
	wrongBind         status = 0x04
	alreadyBound      status = 0x05
	systemError       status = 0x08
	badSource         status = 0x0a
	badDestination    status = 0x0b
	bindFailed        status = 0x0d
	queueFull         status = 0x14
	badClass          status = 0x43
	submitFailed      status = 0x45
	badSourceTON      status = 0x48
	badDestinationTON status = 0x50
	throttled         status = 0x58
	badSchedule       status = 0x61
	badExpiry         status = 0x62
	temporaryAppError status = 0x64
	permanentAppError status = 0x65
	rejectedByApp     status = 0x66
	unknownError      status = 0xff
)

// isTemporary reports whether a refusal is about the client's state, and not about the message.
func (s status) isTemporary() bool {
	return slices.Contains([]status{statusOK, badCommand, wrongBind, systemError, queueFull, throttled, temporaryAppError, unknownError}, s)
}

// The optional parameters (5.3.2).
const (
	tagSubunit     = 0x0005
	tagReceiptedID = 0x001e
	tagGroup       = 0x020c
	tagCount       = 0x020e
	tagNumber      = 0x020f
	tagVersion     = 0x0210
	tagPayload     = 0x0424
	tagState       = 0x0427
)

// version34 is the first interface_version that has optional parameters (5.2.4).
const version34 = 0x34

// subunitDisplay is the dest_addr_subunit of a flash SMS (5.3.2.1).
const subunitDisplay = 1

// The bits of registered_delivery (5.2.17).
const (
	receiptAlways    = 0x01
	receiptOnFailure = 0x02
)

// The bits of esm_class (5.2.12).
const (
	classMode    = 0x03
	classForward = 0x02 // the mode in which the answer says that the text has been delivered
	classType    = 0x3c // zero for a text, and else some acknowledgement
	classReceipt = 0x04
	classHeader  = 0x40
)

const (
	headerBytes = 16
	maxPDUBytes = 72 << 10 // the longest message_payload fits
)

type pdu struct {
	command  uint32
	status   status
	sequence uint32
	body     []byte
}

func readPDU(r io.Reader) (*pdu, error) {
	var header [4]uint32
	if err := binary.Read(r, binary.BigEndian, &header); err != nil {
		return nil, err
	}
	if header[0] < headerBytes || header[0] > maxPDUBytes {
		return nil, fmt.Errorf("it is not speaking SMPP: a command_length is %d", header[0])
	}
	p := &pdu{header[1], status(header[2]), header[3], make([]byte, header[0]-headerBytes)}
	_, err := io.ReadFull(r, p.body)
	return p, err
}

func (p *pdu) append(b []byte) []byte {
	for _, word := range [...]uint32{uint32(headerBytes + len(p.body)), p.command, uint32(p.status), p.sequence} {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return append(b, p.body...)
}

func (p *pdu) answer(s status, body []byte) *pdu {
	return &pdu{p.command | answerBit, s, p.sequence, body}
}

func appendString(b []byte, s string) []byte { return append(append(b, s...), 0) }

func readString(in *cryptobyte.String, s *string) bool {
	value, rest, ended := bytes.Cut(*in, []byte{0})
	*s, *in = string(value), rest
	return ended
}

type option struct {
	tag   uint16
	value []byte
}

func (o option) append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, o.tag), uint16(len(o.value))), o.value...)
}

type address struct {
	kind, plan uint8
	text       string
}

func (a *address) read(in *cryptobyte.String) bool {
	return in.ReadUint8(&a.kind) && in.ReadUint8(&a.plan) && readString(in, &a.text)
}

func (a *address) append(b []byte) []byte { return appendString(append(b, a.kind, a.plan), a.text) }

// message is the body of a submit_sm or a deliver_sm (4.4.1, 4.6.1), less the fields that mean nothing here.
type message struct {
	source, destination address
	class, protocol     uint8
	schedule, validity  string
	registered, coding  uint8
	data                []byte
	options             []option
}

func (m *message) read(in cryptobyte.String) bool {
	var service string
	ok := readString(&in, &service) && m.source.read(&in) && m.destination.read(&in) && in.ReadUint8(&m.class) && in.ReadUint8(&m.protocol) && in.Skip(1) &&
		readString(&in, &m.schedule) && readString(&in, &m.validity) && in.ReadUint8(&m.registered) && in.Skip(1) &&
		in.ReadUint8(&m.coding) && in.Skip(1) && in.ReadUint8LengthPrefixed((*cryptobyte.String)(&m.data))
	for ok && !in.Empty() {
		var o option
		ok = in.ReadUint16(&o.tag) && in.ReadUint16LengthPrefixed((*cryptobyte.String)(&o.value))
		m.options = append(m.options, o)
	}
	return ok
}

func (m *message) bytes() []byte {
	b := append(m.destination.append(m.source.append(appendString(nil, ""))), m.class, m.protocol, 0)
	b = append(appendString(appendString(b, m.schedule), m.validity), m.registered, 0, m.coding, 0, uint8(len(m.data)))
	b = append(b, m.data...)
	for _, o := range m.options {
		b = o.append(b)
	}
	return b
}

// option returns a parameter's value, or nil.
func (m *message) option(tag uint16) []byte {
	for _, o := range m.options {
		if o.tag == tag {
			return o.value
		}
	}
	return nil
}
