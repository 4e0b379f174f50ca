package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
)

const (
	ackHeader = 6
	// An ack waits up to ackDelay for a datagram to ride on, unless it covers ackEvery segments or a gap.
	ackDelay = 5 * time.Millisecond
	ackEvery = 4
	ackWords = 256 // a power of two that covers maxUnacked and a word more
)

// inbox puts one lane's segments back in order, and together into messages.
type inbox struct {
	stream  uint16
	next    uint32 // the first segment that is missing
	end     uint32 // one past the highest that has arrived
	early   map[uint32]earlySegment
	arrived *[ackWords]uint64 // the keys of early, as a ring of bits
	message []byte            // its capacity is its whole length

	unacked int
	ackAt   mono.Time
}

type earlySegment struct {
	remaining int
	data      []byte
}

func (m *Mesh) takeSegment(now mono.Time, p *peer, lane Lane, value []byte) bool {
	if len(value) < segmentHeader {
		return false
	}
	stream, number := binary.BigEndian.Uint16(value), binary.BigEndian.Uint32(value[2:])
	remaining, data := int(value[6])<<16|int(value[7])<<8|int(value[8]), value[segmentHeader:]
	in := &m.needStreams(p).in[lane]
	switch newer := int16(stream - in.stream); {
	case newer < 0:
		return true
	case newer > 0:
		*in = inbox{stream: stream}
	}
	ahead := int32(number - in.next)
	if remaining > MaxMessage || remaining < len(data) || ahead >= maxUnacked {
		return false
	}
	in.unacked++
	if in.unacked == 1 {
		in.ackAt = now.Add(ackDelay)
	}
	if ahead != 0 || len(in.early) > 0 || in.unacked >= ackEvery {
		in.ackAt = now
	}
	m.wake(p, in.ackAt)
	if ahead != 0 {
		if ahead > 0 {
			in.keep(number, earlySegment{remaining, slices.Clone(data)})
		}
		return true
	}
	for s, found := (earlySegment{remaining, data}), true; found; s, found = in.takeEarly() {
		in.next++
		if in.message == nil {
			in.message = make([]byte, 0, s.remaining)
		}
		if s.remaining != cap(in.message)-len(in.message) {
			in.message = nil
			return false
		}
		in.message = append(in.message, s.data...)
		if len(in.message) == cap(in.message) {
			msg := in.message
			in.message = nil
			m.count[messagesDelivered]++
			m.handler.Message(now, p.id, msg)
		}
	}
	return true
}

func (in *inbox) keep(number uint32, s earlySegment) {
	if in.early == nil {
		in.early, in.arrived = map[uint32]earlySegment{}, new([ackWords]uint64)
	}
	if len(in.early) == 0 || int32(number-in.end) >= 0 {
		in.end = number + 1
	}
	in.early[number] = s
	in.arrived[number/64%ackWords] |= 1 << (number % 64)
}

// takeEarly returns the next segment, if it has already arrived.
func (in *inbox) takeEarly() (earlySegment, bool) {
	s, found := in.early[in.next]
	if found {
		delete(in.early, in.next)
		in.arrived[in.next/64%ackWords] &^= 1 << (in.next % 64)
	}
	return s, found
}

// sendAck adds an ack to the bundle if one is due or can ride along, or else returns when one will be due.
func (m *Mesh) sendAck(now mono.Time, p *peer, lane Lane) mono.Time {
	in := &p.streams.in[lane]
	if in.unacked == 0 {
		return mono.Never
	}
	kind := forUrgent
	if !p.gathers(forUrgent) && p.gathers(forVoice) && !p.table.behind(now) { // among frames it has no priority
		kind = forVoice
	}
	if now < in.ackAt && !p.gathers(kind) {
		return in.ackAt
	}
	first, words := in.next&^63, 0
	if len(in.early) > 0 {
		words = int(in.end-first+63) / 64
	}
	b := m.chunk(now, p, p.bundle(kind), chunkAck+int(lane), ackHeader+8*words)
	binary.BigEndian.PutUint16(b, in.stream)
	binary.BigEndian.PutUint32(b[2:], in.next)
	for i := range words {
		binary.BigEndian.PutUint64(b[ackHeader+8*i:], in.arrived[(first/64+uint32(i))%ackWords])
	}
	in.unacked = 0
	return mono.Never
}
