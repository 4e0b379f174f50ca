package leg

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"

	"baton/internal/model/session"
)

// Parity protects the voice frames between two nodes. One frame in four is the exclusive or of the
// others, and takes the alternate route. A group's members lie in different datagrams.
//
//	parity: mark(1) (checksum(4) length(1))... sum
const (
	ParityMark    = 7
	groupFrames   = 4
	interleave    = 24
	longestFrame  = 255
	parityHeader  = 1 + 5*groupFrames
	rememberSlots = 1 << 16
)

type group struct {
	bytes           [parityHeader + longestFrame]byte
	frames, longest int
}

type remembered struct {
	checksum uint32
	bytes    []byte
}

// Parity is both ends' state.
type Parity struct {
	out  map[session.NodeID]*sender
	seen []remembered
}

type sender struct {
	groups [interleave]group
	next   int
}

// add returns a parity frame when a group is full.
func (p *Parity) add(to session.NodeID, frame []byte) []byte {
	if p.out == nil {
		p.out = map[session.NodeID]*sender{}
	}
	if p.out[to] == nil {
		p.out[to] = &sender{}
	}
	s := p.out[to]
	s.next = (s.next + 1) % interleave
	g := &s.groups[s.next]
	if g.frames == groupFrames {
		*g = group{}
	}
	g.bytes[0] = ParityMark
	binary.BigEndian.PutUint32(g.bytes[1+5*g.frames:], crc32.ChecksumIEEE(frame))
	g.bytes[5+5*g.frames] = byte(len(frame))
	subtle.XORBytes(g.bytes[parityHeader:], g.bytes[parityHeader:], frame)
	g.frames, g.longest = g.frames+1, max(g.longest, len(frame))
	if g.frames < groupFrames {
		return nil
	}
	return g.bytes[:parityHeader+g.longest]
}

// Take returns the frame to act on: b itself, or what a parity frame rebuilds, or nil.
func (p *Parity) Take(b []byte) []byte {
	if p.seen == nil {
		p.seen = make([]remembered, rememberSlots)
	}
	if len(b) < parityHeader || b[0] != ParityMark {
		sum := crc32.ChecksumIEEE(b)
		slot := &p.seen[sum%rememberSlots]
		slot.checksum, slot.bytes = sum, append(slot.bytes[:0], b...)
		return b
	}
	rebuilt, missing, length := b[parityHeader:], 0, 0
	for i := range groupFrames {
		sum := binary.BigEndian.Uint32(b[1+5*i:])
		if slot := &p.seen[sum%rememberSlots]; slot.checksum == sum {
			subtle.XORBytes(rebuilt, rebuilt, slot.bytes)
		} else {
			missing, length = missing+1, int(b[5+5*i])
		}
	}
	if missing != 1 {
		return nil
	}
	return rebuilt[:length]
}
