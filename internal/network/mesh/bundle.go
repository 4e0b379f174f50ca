package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Bundles wait for a handshake up to these limits. Then the oldest are dropped.
const (
	maxHeld = 32
	heldFor = 400 * time.Millisecond
)

// bundle is the datagram that is being filled for a peer.
type bundle struct {
	size     int
	frames   int
	segments bool
	held     []heldBundle
	plain    [stampsSize + maxBody]byte
}

type heldBundle struct {
	at     mono.Time
	frames int
	body   []byte
}

// Frame returns room for one unreliable frame to another node, to be filled
// before the next call to the Mesh. A frame longer than MaxFrame, or for a node
// that does not exist, is dropped and counted.
func (m *Mesh) Frame(now mono.Time, to session.NodeID, _ session.Leg, size int) []byte {
	p := m.peer(to)
	if p == nil || p.frames == 0 {
		p = m.want(now, to, wantedFor)
	}
	if p == nil || size > MaxFrame {
		m.count[framesDropped]++
		return slices.Grow(m.spare[:0], size)[:size]
	}
	room := m.chunk(now, p, chunkFrame, size)
	p.frames++
	return room
}

// chunk adds a chunk to the peer's bundle and returns the room for its value.
func (m *Mesh) chunk(now mono.Time, p *peer, kind, size int) []byte {
	if room := maxBody - p.size - chunkHeader; size > room {
		if room >= 0 && room < udp.MaxPadding {
			clear(m.chunk(now, p, chunkPadding, room))
		}
		m.emit(now, p)
	}
	if p.size == 0 {
		m.touch(p)
	}
	start := stampsSize + p.size + chunkHeader
	appendChunkHeader(p.plain[:start-chunkHeader], kind, size)
	p.size += chunkHeader + size
	return p.plain[start : start+size : start+size]
}

// emit sends the peer's bundle, even an empty one, along its route.
func (m *Mesh) emit(now mono.Time, p *peer) {
	plain := p.plain[:stampsSize+p.size]
	if p.current != nil {
		m.sendBundle(now, p, plain, p.frames, p.segments)
	} else if p.frames > 0 {
		if len(p.held) == maxHeld {
			m.count[framesDropped] += uint64(p.held[0].frames)
			p.held = p.held[1:]
		}
		p.held = append(p.held, heldBundle{now, p.frames, slices.Clone(plain)})
		m.touch(p)
	}
	p.size, p.frames, p.segments = 0, 0, false
}

func (m *Mesh) sendBundle(now mono.Time, p *peer, plain []byte, frames int, segments bool) {
	var flags byte
	switch {
	case p.pingDue:
		flags = flagAnswer | flagPing
	case frames > 0 || segments:
		flags = flagAnswer
	}
	p.sent(now, flags)
	sealed := m.seal(now, p, flags, plain)
	m.transmit(p, p.route.via, sealed)
	if frames > 0 {
		m.count[framesSent] += uint64(frames)
		m.count[frameDatagramsSent]++
		p.route.busyUntil = now.Add(busyFor)
		if p.route.active {
			p.route.remember(now, p, sealed)
			m.hedge(now, p, sealed)
		}
	}
}

// sendHeld sends the bundles that waited for keys, or returns when the oldest will have waited too long.
func (m *Mesh) sendHeld(now mono.Time, p *peer) mono.Time {
	if len(p.held) == 0 {
		return mono.Never
	}
	m.dropHeld(p, now.Add(-heldFor))
	if p.current == nil && len(p.held) > 0 {
		return p.held[0].at.Add(heldFor)
	}
	for _, b := range p.held {
		m.sendBundle(now, p, b.body, b.frames, false)
	}
	p.held = nil
	return mono.Never
}

func (m *Mesh) dropHeld(p *peer, upTo mono.Time) {
	for len(p.held) > 0 && p.held[0].at <= upTo {
		m.count[framesDropped] += uint64(p.held[0].frames)
		p.held = p.held[1:]
	}
}

// unbundle acts on an authentic datagram that has not been seen before.
func (m *Mesh) unbundle(now mono.Time, p *peer, plain []byte, via path) {
	flags, stamp := plain[0], binary.BigEndian.Uint32(plain[1:])
	if !m.hear(now, p, flags, stamp) {
		m.count[replayed]++
		return
	}
	m.takeEcho(now, p, binary.BigEndian.Uint32(plain[5:]), binary.BigEndian.Uint16(plain[9:]))
	for body := plain[stampsSize:]; len(body) > 0; {
		if len(body) < chunkHeader {
			m.count[malformed]++
			return
		}
		header := int(binary.BigEndian.Uint16(body))
		kind, end := header>>12, chunkHeader+header&0xfff
		if kind >= chunkTypes || end > len(body) || !m.takeChunk(now, p, kind, body[chunkHeader:end:end]) {
			m.count[malformed]++
			return
		}
		body = body[end:]
	}
	if len(via) > 0 {
		m.followBack(now, p, via)
	} else {
		p.directAt = now
	}
	if flags&flagScout != 0 {
		m.answerScout(now, p, stamp, via)
	}
}

// takeChunk reports whether the chunk was well formed.
func (m *Mesh) takeChunk(now mono.Time, p *peer, kind int, value []byte) bool {
	switch {
	case kind == chunkFrame:
		m.handler.Frame(now, p.id, value)
		return true
	case kind == chunkPadding:
		return true
	case kind == chunkReached:
		return m.takeReached(now, p, value)
	case kind < chunkAck:
		return m.takeSegment(now, p, Lane(kind-chunkSegment), value)
	default:
		return m.takeAck(now, p, Lane(kind-chunkAck), value)
	}
}
