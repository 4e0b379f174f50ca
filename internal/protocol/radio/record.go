// Package radio is the access protocol between phones and cores: its datagrams,
// records, protection and messages. It holds no protocol state.
//
// A datagram bundles the records of many phones:
//
//	datagram: format(1) handling(1) load(1) node(4) stream(8) record... zeros
//	clear:    length(2) kind(1) message
//	sealed:   length(2) kind(1) replicas(1) session(8) epoch(4) version(4) counter(4) body tag(16)
//	body:     a signal; or uplink, a packet; or downlink, its origin and a packet (package frame)
//
// A record's kind also has its Place. A core that is spread says so in its load, and is then sent
// datagrams of one slice each, whose handling (see package udp) takes them to that slice's socket.
//
// A body is sealed under the epoch's key (see Cipher), and the nonce is the
// stream and the counter. Uplink, the stream is zero and the phone counts.
// Downlink, each process draws its stream at random, so no replica or restart
// repeats a nonce. The tag also covers the node, which binds an uplink record
// to one replica's replay window. Restarted and Live rebuild that after a restart.
package radio

import (
	"encoding/binary"
	"time"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	format         = udp.ProtocolRadio | 5
	datagramHeader = streamAt + 8
	loadAt         = 2
	nodeAt         = 3
	streamAt       = nodeAt + 4
	clearHeader    = 2 + 1
	sealedHeader   = clearHeader + 1 + 8 + 4 + 4 + 4
	tagBytes       = 16
	hearsBit       = 0x80 // in the kind
	placeShift     = 4
	noteBit        = 1 << 3 // with KindPacket
	kindMask       = noteBit - 1
	loadSpread     = 0x80
)

// Kind says what a record holds.
type Kind uint8

// The kinds of record.
const (
	KindClear  Kind = iota // a message of a phone that has no key for this core
	KindSignal             // a sealed message
	KindPacket             // a sealed packet
	KindRepeat             // like KindPacket, for one that the phone has sent before
)

// Place is the slice of a record's session. A phone learns it from its core's records, and until then has the zero Place.
type Place uint8

// PlaceOf returns the Place of a slice.
func PlaceOf(s session.Slice) Place { return Place(1 + s) }

// Slice returns the slice that a Place names, if it names one.
func (p Place) Slice() (s session.Slice, placed bool) {
	return session.Slice(p-1) % session.Slices, p != 0
}

// Load is what a core says of itself in each datagram.
type Load struct {
	Spread bool
	Level  uint8 // see package triage
}

func (l Load) coded() byte {
	if l.Spread {
		return l.Level | loadSpread
	}
	return l.Level
}

// RepeatsFor is how long after a packet a phone may send it again.
const RepeatsFor = 400 * time.Millisecond

// Header is the readable part of a record. A clear record has only its Kind.
type Header struct {
	Kind Kind
	// Hears, in the downlink, says that the sender has heard the phone in the last 100 ms.
	Hears bool
	// Replicas, in the uplink, are those that the phone uses for its two legs.
	Replicas session.Replicas
	Session  session.ID
	Epoch    session.Epoch
	Version  session.Version // downlink, the profile served under; uplink, the highest seen
	Counter  uint32
}

// scratch holds a record's key, nonce and associated data, so that none is allocated.
type scratch struct {
	key   [32]byte // of a signal
	nonce [12]byte
	data  [2 + 4 + sealedHeader]byte
}

func (s *scratch) fill(datagram, record []byte) {
	*(*[8]byte)(s.nonce[:]) = [8]byte(datagram[streamAt:])
	*(*[4]byte)(s.nonce[8:]) = [4]byte(record[sealedHeader-4:])
	*(*[6]byte)(s.data[:]) = [6]byte(datagram[1:])
	*(*[sealedHeader]byte)(s.data[6:]) = [sealedHeader]byte(record)
}

// Reader walks the records of a datagram. Keep one and Reset it.
type Reader struct {
	Node   session.NodeID // the core's end: sender or addressee
	Stream uint64
	Load   Load  // of the sender
	Place  Place // of the current record
	Header       // of the current record

	datagram, record, rest []byte
	scratch                scratch
}

// Reset starts on a datagram, and reports whether its format is known.
func (r *Reader) Reset(datagram []byte) bool {
	if len(datagram) < datagramHeader || datagram[0] != format {
		r.rest = nil
		return false
	}
	r.Node = session.NodeID(binary.BigEndian.Uint32(datagram[nodeAt:]))
	r.Stream = binary.BigEndian.Uint64(datagram[streamAt:])
	r.Load = Load{datagram[loadAt]&loadSpread != 0, datagram[loadAt] &^ loadSpread}
	r.datagram, r.rest = datagram, datagram[datagramHeader:]
	return true
}

// Next moves to the next record, and reports whether there is a whole one.
func (r *Reader) Next() bool {
	if len(r.rest) < clearHeader {
		return false
	}
	size, kind := int(binary.BigEndian.Uint16(r.rest)), Kind(r.rest[2]&kindMask)
	if size < clearHeader || size > len(r.rest) || kind > KindRepeat || kind != KindClear && size < sealedHeader+tagBytes {
		return false
	}
	r.record, r.rest = r.rest[:size], r.rest[size:]
	r.Header, r.Place = Header{Kind: kind}, Place(r.record[2]&^hearsBit>>placeShift)
	if kind != KindClear {
		r.Hears, r.Replicas = r.record[2]&hearsBit != 0, session.Replicas(r.record[3])
		r.Session = session.ID(binary.BigEndian.Uint64(r.record[4:]))
		r.Epoch = session.Epoch(binary.BigEndian.Uint32(r.record[12:]))
		r.Version = session.Version(binary.BigEndian.Uint32(r.record[16:]))
		r.Counter = binary.BigEndian.Uint32(r.record[20:])
	}
	return true
}

// Sheddable reports whether the current record is a packet, and not a signal or a note. It need not be opened.
func (r *Reader) Sheddable() bool { return r.Kind >= KindPacket && r.record[2]&noteBit == 0 }

// Clear returns the message of a clear record, or nil if it is malformed.
func (r *Reader) Clear() wire.Coder { return clearMessages.Decode(r.record[clearHeader:]) }

// Open authenticates a sealed record and decrypts it in place.
func (r *Reader) Open(c Cipher) (body []byte, ok bool) {
	r.scratch.fill(r.datagram, r.record)
	sealed := r.record[sealedHeader:]
	body, err := c.open(r.Kind, sealed[:0], sealed, &r.scratch)
	return body, err == nil
}

// SignalOf returns the message in the body of a KindSignal record, or nil if it is malformed.
func SignalOf(body []byte) wire.Coder { return signals.Decode(body) }
