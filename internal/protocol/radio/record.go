// Package radio is the access protocol between phones and cores: its datagrams,
// records, protection and messages. It holds no protocol state.
//
// A datagram bundles the records of many phones:
//
//	datagram: format(1) priority(1) level(1) node(4) stream(8) record... zeros
//	clear:    length(2) kind(1) message
//	sealed:   length(2) kind(1) replicas(1) session(8) epoch(4) version(4) counter(4) body tag(16)
//	          downlink, the byte of the replicas is a Serial
//	body:     a signal; or uplink, a packet; or downlink, its origin and a packet (package frame)
//
// A body is sealed under the epoch's key (see Cipher), and the nonce is the
// stream and the counter. Uplink, the stream is zero and the phone counts.
// Downlink, each process draws its stream at random, so no replica or restart
// repeats a nonce. The tag also covers the node, which binds an uplink record
// to one replica's replay window. Restarted and Live rebuild that after a restart.
package radio

import (
	"crypto/cipher"
	"encoding/binary"
	"time"

	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	format         = udp.ProtocolRadio | 6
	datagramHeader = streamAt + 8
	levelAt        = 2
	nodeAt         = 3
	streamAt       = nodeAt + 4
	clearHeader    = 2 + 1
	sealedHeader   = clearHeader + 1 + 8 + 4 + 4 + 4
	tagBytes       = 16
	hearsBit       = 0x80   // in the kind
	noteBit        = 1 << 3 // with KindPacket
	kindMask       = noteBit - 1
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
	data  [32]byte // the record's header, then the datagram's up to its stream. Whole blocks are authenticated sooner.
}

func (s *scratch) fill(datagram *[datagramHeader]byte, header *[sealedHeader]byte) {
	*(*[8]byte)(s.nonce[:]) = [8]byte(datagram[streamAt:])
	*(*[4]byte)(s.nonce[8:]) = [4]byte(header[sealedHeader-4:])
	*(*[8]byte)(s.data[:]) = [8]byte(header[:])
	*(*[8]byte)(s.data[8:]) = [8]byte(header[8:])
	*(*[8]byte)(s.data[16:]) = [8]byte(header[16:])
	*(*[8]byte)(s.data[sealedHeader:]) = [8]byte(datagram[:])
}

// Record is one record, where it lies in its datagram. Only the goroutine of the Reader that found it may use it.
type Record struct {
	Header
	bytes    []byte
	datagram *[datagramHeader]byte
	scratch  *scratch
}

// Reader walks the records of a datagram. Keep one and Reset it.
type Reader struct {
	Node   session.NodeID // the core's end: sender or addressee
	Stream uint64
	Level  uint8 // of the sender: see package triage
	Record       // the current one

	rest []byte
	room scratch
}

// Reset starts on a datagram, and reports whether its format is known.
func (r *Reader) Reset(datagram []byte) bool {
	if len(datagram) < datagramHeader || datagram[0] != format {
		r.rest = nil
		return false
	}
	r.Node = session.NodeID(binary.BigEndian.Uint32(datagram[nodeAt:]))
	r.Stream = binary.BigEndian.Uint64(datagram[streamAt:])
	r.Level = datagram[levelAt]
	r.datagram, r.scratch, r.rest = (*[datagramHeader]byte)(datagram), &r.room, datagram[datagramHeader:]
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
	r.bytes, r.rest = r.rest[:size], r.rest[size:]
	if kind == KindClear {
		r.Header = Header{}
		return true
	}
	h := (*[sealedHeader]byte)(r.bytes)
	r.Kind, r.Hears, r.Replicas = kind, h[2]&hearsBit != 0, session.Replicas(h[3])
	r.Session = session.ID(binary.BigEndian.Uint64(h[4:]))
	r.Epoch = session.Epoch(binary.BigEndian.Uint32(h[12:]))
	r.Version = session.Version(binary.BigEndian.Uint32(h[16:]))
	r.Counter = binary.BigEndian.Uint32(h[20:])
	return true
}

// Head returns the part of the datagram before its records.
func (r *Reader) Head() []byte { return r.datagram[:] }

// Bytes returns the whole record. It is as good in any datagram that has the same head.
func (r *Record) Bytes() []byte { return r.bytes }

// Sheddable reports whether the record is a packet, and not a signal or a note. It need not be opened.
func (r *Record) Sheddable() bool { return r.Kind >= KindPacket && r.bytes[2]&noteBit == 0 }

// Serial is the end of a voice frame's number, which its two copies share. It is zero for any other record, and from an earlier release.
type Serial uint8

// Serial returns that of a record in the downlink. It need not be opened.
func (r *Record) Serial() Serial {
	if r.Kind != KindPacket {
		return 0
	}
	return Serial(r.Replicas)
}

// Clear returns the message of a clear record, or nil if it is malformed.
func (r *Record) Clear() wire.Coder { return clearMessages.Decode(r.bytes[clearHeader:]) }

// Open authenticates a sealed record and decrypts it in place.
func (r *Record) Open(c Cipher) (body []byte, ok bool) { return r.OpenWith(c.aead(r.Kind, r.scratch)) }

// OpenWith is Open under the cipher for the record's kind.
func (r *Record) OpenWith(c cipher.AEAD) (body []byte, ok bool) {
	s, sealed := r.scratch, r.bytes[sealedHeader:]
	s.fill(r.datagram, (*[sealedHeader]byte)(r.bytes))
	body, err := c.Open(sealed[:0], s.nonce[:], sealed, s.data[:])
	return body, err == nil
}

// SignalOf returns the message in the body of a KindSignal record, or nil if it is malformed.
func SignalOf(body []byte) wire.Coder { return signals.Decode(body) }
