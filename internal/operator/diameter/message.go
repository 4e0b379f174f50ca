// Package diameter is a server of the Diameter base protocol (RFC 6733), over TCP and TLS, for the peers that the federation file lists.
//
// It codes messages itself, with no dictionary. go-diameter's codec parses all of its dictionaries when a program starts, which would add
// 30 to 40 ms to every restart of an edge. That library names the AVPs here, and is the peer in the tests.
package diameter

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/fiorix/go-diameter/v4/diam/avp"
)

// MaxMessageBytes bounds a message. Those of Cx and Rx have a few thousand at most.
const MaxMessageBytes = 64 << 10

const (
	headerBytes = 20
	version     = 1

	requestFlag, proxiableFlag, errorFlag = 0x80, 0x40, 0x20
)

var be = binary.BigEndian

// Key names an AVP: its vendor, and in the low half its code.
type Key uint64

// The vendors whose AVPs a CSCF may demand to be understood. Add a code to one to make a Key.
const (
	TGPP Key = 10415 << 32
	etsi Key = 13019 << 32
)

func (k Key) vendor() uint32 { return uint32(k >> 32) }

// AVP is an attribute and its value.
type AVP struct {
	Key      Key
	Optional bool // its M bit is clear
	Data     []byte
}

// Bytes returns an AVP of a string type.
func Bytes[T string | []byte](k Key, data T) AVP { return AVP{Key: k, Data: []byte(data)} }

// Number returns one of type Unsigned32 or Enumerated.
func Number(k Key, n uint32) AVP { return AVP{Key: k, Data: be.AppendUint32(nil, n)} }

// Group returns one of type Grouped.
func Group(k Key, members ...AVP) AVP { return AVP{Key: k, Data: AVPs(members).append(nil)} }

func (a AVP) optional() AVP {
	a.Optional = true
	return a
}

// Number reads an AVP of type Unsigned32 or Enumerated.
func (a AVP) Number() (uint32, *Failure) {
	if len(a.Data) != 4 {
		return 0, badLength(a.Key)
	}
	return be.Uint32(a.Data), nil
}

// Members reads one of type Grouped.
func (a AVP) Members() (AVPs, *Failure) { return parse(a.Data) }

// AVPs is those of a message or a group.
type AVPs []AVP

// Find returns the first with a key.
func (l AVPs) Find(k Key) (AVP, bool) {
	if i := slices.IndexFunc(l, func(a AVP) bool { return a.Key == k }); i >= 0 {
		return l[i], true
	}
	return AVP{Key: k}, false
}

// All returns all with a key.
func (l AVPs) All(k Key) AVPs {
	return slices.DeleteFunc(slices.Clone(l), func(a AVP) bool { return a.Key != k })
}

// Need returns one that must be there.
func (l AVPs) Need(k Key) (AVP, *Failure) {
	a, found := l.Find(k)
	if !found {
		return a, &Failure{Code: MissingAVP, Text: fmt.Sprintf("AVP %d is missing", uint32(k)), Failed: &AVP{Key: k, Data: make([]byte, 4)}}
	}
	return a, nil
}

// NumberOr reads a number that may be left out.
func (l AVPs) NumberOr(k Key, otherwise uint32) (uint32, *Failure) {
	if a, found := l.Find(k); found {
		return a.Number()
	}
	return otherwise, nil
}

func (l AVPs) append(b []byte) []byte {
	for _, a := range l {
		flags, size := uint32(avp.Mbit), 8+len(a.Data)
		if a.Optional {
			flags = 0
		}
		if a.Key.vendor() != 0 {
			flags, size = flags|avp.Vbit, size+4
		}
		b = be.AppendUint32(be.AppendUint32(b, uint32(a.Key)), flags<<24|uint32(size))
		if a.Key.vendor() != 0 {
			b = be.AppendUint32(b, a.Key.vendor())
		}
		b = append(append(b, a.Data...), make([]byte, -size&3)...)
	}
	return b
}

// parse returns the AVPs that precede any fault.
func parse(b []byte) (l AVPs, _ *Failure) {
	for len(b) > 0 {
		var header [12]byte
		copy(header[:], b)
		flags, size, dataAt := header[4], int(be.Uint32(header[4:])&0xffffff), 8
		a := AVP{Key: Key(be.Uint32(header[:])), Optional: flags&avp.Mbit == 0}
		if flags&avp.Vbit != 0 {
			a.Key, dataAt = a.Key|Key(be.Uint32(header[8:]))<<32, 12
		}
		if size < dataAt || size > len(b) {
			return l, badLength(a.Key)
		}
		a.Data = b[dataAt:size]
		l, b = append(l, a), b[min((size+3)&^3, len(b)):]
	}
	return l, nil
}

// Message is a request or an answer.
type Message struct {
	Application, Command uint32
	AVPs

	flags              byte
	hopByHop, endToEnd uint32
}

func (m *Message) isRequest() bool { return m.flags&requestFlag != 0 }

func (m *Message) encode() []byte {
	b := make([]byte, 4, 512)
	for _, word := range []uint32{uint32(m.flags)<<24 | m.Command, m.Application, m.hopByHop, m.endToEnd} {
		b = be.AppendUint32(b, word)
	}
	b = m.append(b)
	be.PutUint32(b, version<<24|uint32(len(b)))
	return b
}

// read returns the next message, and what is wrong with it. With an error no other can follow, though this one may still need its answer.
func read(r io.Reader) (*Message, *Failure, error) {
	var h [headerBytes]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return nil, nil, err
	}
	m := &Message{flags: h[4], Command: be.Uint32(h[4:]) & 0xffffff, Application: be.Uint32(h[8:]), hopByHop: be.Uint32(h[12:]), endToEnd: be.Uint32(h[16:])}
	size := int(be.Uint32(h[:]) & 0xffffff)
	switch {
	case h[0] != version:
		f := &Failure{Code: unsupportedVersion, Text: "this is not Diameter of version 1"}
		return m, f, f
	case size < headerBytes || size%4 != 0:
		f := &Failure{Code: invalidMessageLength, Text: fmt.Sprintf("no message has %d bytes", size)}
		return m, f, f
	}
	body := make([]byte, min(size, MaxMessageBytes)-headerBytes)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, nil, err
	}
	var f *Failure
	m.AVPs, f = parse(body)
	if size > MaxMessageBytes {
		_, err := io.CopyN(io.Discard, r, int64(size-MaxMessageBytes))
		return m, &Failure{Code: invalidMessageLength, Text: fmt.Sprintf("the message has %d bytes; the most is %d", size, MaxMessageBytes)}, err
	}
	return m, f, nil
}
