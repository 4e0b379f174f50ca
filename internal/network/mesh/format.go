package mesh

import (
	"crypto/hmac"
	"encoding/binary"
	"slices"

	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Every datagram starts with version and a kind. Integers are big-endian.
//
// Between two peers:
//
//	hello, welcome  from:4 keys:8 noise-message mac:8
//	sealed          from:4 keys:8 nonce:8 AES-GCM( flags:1 stamp:4 echo:4 held:2 chunk... )
//	chunk           type:4bits length:12bits value
//
// Envelopes, which carry one of those through relays:
//
//	relay     part:1 origin:4 target:4 path inner mac:8
//	search    turn:1 origin:4 target:4 path id:8 roll-call:1 length:1 unreached scout... mac:8
//	present   0      origin:4 target:4 path id:8 mac:8
//	scout     target:4 length:2 inner
//	path      count:1 node:4...
//
// A mac is HMAC-SHA-256 under the member key, cut short.
const version = udp.ProtocolMesh | 2

const (
	kindSealed = iota
	kindHello
	kindWelcome
	kindRelay
	kindSearch
	kindPresent
)

const (
	macSize       = 8
	tagSize       = 16
	linkHeader    = 14
	sealedHeader  = linkHeader + 8
	stampsSize    = 11
	reachedHeader = 6
	chunkHeader   = 2
	envelopeFixed = 12 + macSize

	// roomyPath is how many relays leave room for a full datagram. On a longer path it goes in two parts.
	roomyPath = 4
	maxPath   = 64
	maxInner  = udp.MaxPayload - envelopeFixed - 4*roomyPath
	maxBody   = maxInner - sealedHeader - stampsSize - tagSize
)

// The flags of a sealed datagram.
const (
	flagReady  = 1 << iota // the sender may be given frames
	flagAnswer             // the sender expects to hear an echo of this stamp
	flagPing               // ... without delay
	flagDoubt              // the sender misses its echoes, so the receiver should test its own route
	flagStray              // sent off the sender's route, so its arrival says nothing about that route
	flagScout              // the sender wants to know by which path this came
)

// The types of chunk. Segments and acks have one type per lane.
const (
	chunkFrame   = 0                         // the frame
	chunkReached = 1                         // stamp:4 held:2 path
	chunkSegment = 2                         // stream:2 number:4 remaining:3 data
	chunkAck     = chunkSegment + int(lanes) // stream:2 next:4 bitmap:8...
	chunkPadding = chunkAck + int(lanes)     // zeros
	chunkTypes   = chunkPadding + 1
)

func appendChunkHeader(b []byte, kind, size int) []byte {
	return binary.BigEndian.AppendUint16(b, uint16(kind<<12|size))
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

// mac is valid until the next call.
func (m *Mesh) mac(data []byte) []byte {
	m.member.Reset()
	m.member.Write(data)
	return m.member.Sum(m.sum[:0])[:macSize]
}

// sign appends the mac that shows b to be a member's.
func (m *Mesh) sign(b []byte) []byte { return append(b, m.mac(b)...) }

// verify checks and strips what sign appended to at least that many bytes.
func (m *Mesh) verify(data []byte, least int) ([]byte, bool) {
	end := len(data) - macSize
	if end < least || !hmac.Equal(m.mac(data[:end]), data[end:]) {
		m.count[forged]++
		return nil, false
	}
	return data[:end], true
}

func (m *Mesh) appendLinkHeader(b []byte, kind byte, id keysID) []byte {
	b = binary.BigEndian.AppendUint32(append(b, version, kind), uint32(m.self))
	return binary.BigEndian.AppendUint64(b, uint64(id))
}
