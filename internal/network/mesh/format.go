package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Every datagram starts with version, and a byte with its mark, its priority (see package udp) and its kind. Integers are big-endian.
//
// Between two peers:
//
//	hello, welcome  from:4 keys:4 noise-message
//	sealed          from:4 keys:4 nonce:4 AES-GCM( flags:1 stamp:4 number:2 chunk... )
//	chunk           0:1bit length:7bits frame, or 1:1bit type:3bits length:12bits value
//
// Envelopes, which carry those and show that a member sent them:
//
//	hop       target:4 pass:4 sealed
//	traced    part:1 origin:4 target:4 path inner mac:8
//	search    turn:1 origin:4 target:4 path id:8 roll-call:1 length:1 unreached scout... mac:8
//	present   0      origin:4 target:4 path id:8 mac:8
//	card      ends:1 origin:4 target:4 path cookie:8 echo:8 certificate mac:8
//	hearsay   what:1 origin:4 target:4 path node:4 [certificate] mac:8
//	relayed   4      origin:4 target:4 path id:8 turn:7bits onward:1bit cookie:8 echo:8 certificate mac:8 mac:8
//	scout     target:4 length:2 inner
//	path      count:1 node:4...
//
// A hello or a welcome is always in an envelope. envelopekey.go explains pass and mac, and cards.go the card.
const version = udp.ProtocolMesh | 5

const (
	kindSealed = iota
	kindHello
	kindWelcome
	kindHop
	kindTraced
	kindSearch
	kindPresent
	kindCard
)

func kindOf(datagram []byte) byte { return datagram[1] &^ classMask }

const (
	macSize       = 8
	tagSize       = 16
	linkHeader    = 10
	sealedHeader  = linkHeader + 4
	plainHeader   = 7
	chunkHeader   = 2
	hopHeader     = 10
	envelopeFixed = 12 + macSize

	maxPath  = 64
	maxInner = udp.MaxPayload - hopHeader
	maxBody  = maxInner - sealedHeader - plainHeader - tagSize
)

// The flags of a sealed datagram. The two bits above them say which of the sender's routes it took.
const (
	flagReady  = 1 << iota // the sender may be given frames
	flagAnswer             // the sender expects a report of this datagram
	flagPing               // ... without delay
	flagDoubt              // the sender misses its reports, so the receiver should test its own route
	flagStray              // sent by none of the sender's routes
	flagScout              // the sender wants to know by which path this came

	routeShift = 6
)

// The types of chunk. Segments and acks have one type per lane.
const (
	chunkFrame   = 0                         // the frame
	chunkReport  = 1                         // ( route:1 stamp:4 held:2 number:2 count:2 )... [level:1]
	chunkReached = 2                         // stamp:4 held:2 path
	chunkSegment = 3                         // stream:2 number:4 remaining:3 data
	chunkAck     = chunkSegment + int(lanes) // stream:2 next:4 bitmap:8...
	chunkPadding = chunkAck + int(lanes)     // anything
	chunkTypes   = chunkPadding + 1

	longChunk = 0x80
)

// chunkSize returns the room that a chunk takes with a value of that size.
func chunkSize(kind, size int) int {
	if kind == chunkFrame && size < longChunk {
		return 1 + size
	}
	return chunkHeader + size
}

func appendChunkHeader(b []byte, kind, size int) []byte {
	if kind == chunkFrame && size < longChunk {
		return append(b, byte(size))
	}
	return binary.BigEndian.AppendUint16(b, uint16(longChunk<<8|kind<<12|size))
}

// readChunk splits the first chunk off a body that is not empty.
func readChunk(body []byte) (kind int, value, rest []byte, ok bool) {
	start, end := 1, 1+int(body[0])
	if body[0] >= longChunk {
		if len(body) < chunkHeader {
			return 0, nil, nil, false
		}
		header := int(binary.BigEndian.Uint16(body))
		kind, start, end = header>>12&7, chunkHeader, chunkHeader+header&0xfff
	}
	if kind >= chunkTypes || end > len(body) {
		return 0, nil, nil, false
	}
	return kind, body[start:end:end], body[end:], true
}

func appendLinkHeader(b []byte, kind byte, from session.NodeID, id keysID) []byte {
	b = binary.BigEndian.AppendUint32(append(b, version, kind), uint32(from))
	return binary.BigEndian.AppendUint32(b, uint32(id))
}

// stamp is a reading of some node's clock, in microseconds. It wraps, so only differences mean anything.
type stamp uint32

const (
	stampUnit = time.Microsecond
	heldUnit  = 64 * time.Microsecond // for how long a node held a stamp before it sent it back
)

func stampOf(t mono.Time) stamp { return stamp(t / mono.Time(stampUnit)) }

func (s stamp) sub(earlier stamp) time.Duration { return time.Duration(int32(s-earlier)) * stampUnit }

func (s stamp) add(d time.Duration) stamp { return s + stamp(d/stampUnit) }

// time returns the end of the moment that one of this node's past stamps names.
func (s stamp) time(now mono.Time) mono.Time {
	unit := mono.Time(stampUnit)
	return min((now/unit-mono.Time(stampOf(now)-s)+1)*unit-1, now)
}

// path lists the relays between two nodes, in order. Empty is the direct link.
type path []session.NodeID

func (p path) appendTo(b []byte) []byte {
	b = append(b, byte(len(p)))
	for _, n := range p {
		b = binary.BigEndian.AppendUint32(b, uint32(n))
	}
	return b
}

// readPath decodes a path into the space of into, and returns what follows it.
func readPath(into path, b []byte) (p path, rest []byte, ok bool) {
	if len(b) == 0 || b[0] > maxPath || len(b) < 1+4*int(b[0]) {
		return nil, nil, false
	}
	for p, rest = into[:0], b[1:]; len(p) < int(b[0]); rest = rest[4:] {
		p = append(p, session.NodeID(binary.BigEndian.Uint32(rest)))
	}
	return p, rest, true
}

func (p path) reversed() path {
	back := slices.Clone(p)
	slices.Reverse(back)
	return back
}

func (p path) crosses(core session.CoreID) bool {
	return slices.ContainsFunc(p, func(n session.NodeID) bool { return n.Core() == core })
}
