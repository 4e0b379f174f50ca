package assoc

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
)

const (
	maxFragment = mtu - headerBytes - chunkHeaderBytes - dataBytes
	// A chunk is lost once a packet that was sent reorderPackets after it has arrived, or any later packet and a quarter of a round trip,
	// but at least leastReorderWait. Clause 7.2.4 counts three SACKs instead, which sparse signalling would seldom draw before its timeout.
	reorderPackets   = 3
	leastReorderWait = 5 * time.Millisecond
)

// fate is what is known of a chunk that has been sent.
type fate uint8

const (
	inFlight fate = iota
	arrived       // by a gap block, which the peer may take back
	lost          // and to be sent again
)

type outgoing struct {
	fragment
	fate     fate
	packet   uint64 // the number of the last that had it
	repeated bool
}

// sender is an association's outward half (clauses 6.1 to 6.3). Its timers are zero while they are stopped.
type sender struct {
	acked  uint32     // the peer has every TSN up to this
	chunks []outgoing // those after it, in order
	sent   int        // how many of them have been sent
	ssns   [MaxStreams]uint16

	queued  int // the cost of chunks
	flight  int // and of those that are inFlight
	losses  int // how many are lost
	hasGaps bool

	peerWindow int  // as it was last advertised
	overran    bool // a chunk was sent though that had no room for it
	congestion congestion

	packets   uint64 // with DATA, so far
	delivered uint64 // the latest of those that is known to have arrived
	timed     uint64 // the one whose round trip is being measured, or zero
	timedAt   mono.Time
	timeoutAt mono.Time // T3-rtx
	reorderAt mono.Time
	sentAt    mono.Time
}

func (s *sender) write(m Message) {
	flags := byte(flagFirst)
	for part := range slices.Chunk(slices.Clone(m.Data), maxFragment) {
		tsn := s.acked + uint32(len(s.chunks)) + 1
		s.chunks = append(s.chunks, outgoing{fragment: fragment{tsn, flags, m.Stream, s.ssns[m.Stream], m.PPID, part}})
		s.queued, flags = s.queued+cost(part), 0
	}
	s.chunks[len(s.chunks)-1].flags |= flagLast
	s.ssns[m.Stream]++
}

// fill adds to a packet the chunks that fit it and the windows: first those that were lost, and then new ones.
func (s *sender) fill(now mono.Time, p []byte) []byte {
	if s.losses == 0 && s.sent == len(s.chunks) {
		return p
	}
	if s.sent == 0 {
		s.congestion.rested(now.Sub(s.sentAt))
	}
	if !s.congestion.allowsPacket(s.flight) {
		return p
	}
	before := len(p)
	put := func(c *outgoing) {
		p, c.fate, c.packet, s.flight = c.append(p), inFlight, s.packets+1, s.flight+cost(c.data)
	}
	for i := 0; s.losses > 0; i++ {
		if c := &s.chunks[i]; c.fate == lost {
			if len(p)+c.size() > mtu {
				break
			}
			put(c)
			c.repeated, s.losses = true, s.losses-1
		}
	}
	for ; s.losses == 0 && s.sent < len(s.chunks); s.sent++ {
		c := &s.chunks[s.sent]
		fits := s.flight+cost(c.data) <= s.peerWindow
		if len(p)+c.size() > mtu || !fits && s.sent > 0 { // one chunk may always try a closed window
			break
		}
		put(c)
		s.overran = !fits
	}
	if len(p) == before {
		return p
	}
	s.packets++
	s.congestion.sentPacket()
	s.sentAt, s.timeoutAt = now, cmp.Or(s.timeoutAt, now.Add(s.congestion.rto))
	if s.timed == 0 {
		s.timed, s.timedAt = s.packets, now
	}
	return p
}

// takeShutdown takes the cumulative TSN of a SHUTDOWN, which says nothing of gaps.
func (s *sender) takeShutdown(now mono.Time, cumulative uint32) {
	if n := cumulative - s.acked; n <= uint32(s.sent) {
		s.acknowledge(now, int(n))
	}
}

// takeSack ignores one that is outdated, or names what was never sent.
func (s *sender) takeSack(now mono.Time, v []byte) {
	if len(v) < sackBytes || len(v) < sackBytes+4*int(be.Uint16(v[8:])) || be.Uint32(v)-s.acked > uint32(s.sent) {
		return
	}
	blocks, wasFull := v[sackBytes:][:4*int(be.Uint16(v[8:]))], s.flight+mtu > s.congestion.window
	progress := s.acknowledge(now, int(be.Uint32(v)-s.acked))
	if len(blocks) > 0 || s.hasGaps {
		s.takeGaps(now, blocks)
	}
	s.congestion.acknowledged(progress, wasFull, s.acked)
	s.peerWindow = int(be.Uint32(v[4:]))
	if s.overran && s.sent > 0 && s.peerWindow >= s.flight { // the window has opened
		s.overran = false
		s.loseAll()
	}
	s.findLosses(now, reorderPackets)
}

// acknowledge drops the first chunks, and returns their cost.
func (s *sender) acknowledge(now mono.Time, n int) (progress int) {
	if n == 0 {
		return 0
	}
	for i := range n {
		s.noteArrival(now, &s.chunks[i])
		progress += cost(s.chunks[i].data)
	}
	clear(s.chunks[:n])
	s.chunks, s.sent, s.acked, s.queued, s.timeoutAt = s.chunks[n:], s.sent-n, s.acked+uint32(n), s.queued-progress, 0
	if s.sent > 0 {
		s.timeoutAt = now.Add(s.congestion.rto)
	}
	return progress
}

func (s *sender) takeGaps(now mono.Time, blocks []byte) {
	s.hasGaps = len(blocks) > 0
	for i := range s.sent {
		for len(blocks) > 0 && int(be.Uint16(blocks[2:])) <= i {
			blocks = blocks[4:]
		}
		switch c := &s.chunks[i]; {
		case len(blocks) > 0 && int(be.Uint16(blocks)) <= i+1:
			s.noteArrival(now, c)
		case c.fate == arrived:
			c.fate, s.flight = inFlight, s.flight+cost(c.data)
		}
	}
}

func (s *sender) noteArrival(now mono.Time, c *outgoing) {
	switch c.fate {
	case arrived:
		return
	case inFlight:
		s.flight -= cost(c.data)
	case lost:
		s.losses--
	}
	c.fate = arrived
	if c.repeated { // which of its copies has arrived is not known
		return
	}
	s.delivered = max(s.delivered, c.packet)
	if s.timed != 0 && c.packet >= s.timed {
		if c.packet == s.timed {
			s.congestion.measured(now.Sub(s.timedAt))
		}
		s.timed = 0
	}
}

// findLosses marks the chunks that have been passed by so many packets.
func (s *sender) findLosses(now mono.Time, passedBy uint64) {
	waitsUntil := cmp.Or(s.reorderAt, now.Add(max(s.congestion.srtt/4, leastReorderWait)))
	s.reorderAt = 0
	for i := 0; s.hasGaps && i < s.sent; i++ {
		switch c := &s.chunks[i]; {
		case c.fate != inFlight || c.packet >= s.delivered:
		case c.packet+passedBy <= s.delivered:
			s.lose(c)
			s.congestion.lostOne(s.acked + uint32(s.sent))
		default:
			s.reorderAt = waitsUntil
		}
	}
}

func (s *sender) lose(c *outgoing) {
	c.fate, s.losses, s.flight = lost, s.losses+1, s.flight-cost(c.data)
}

// loseAll trusts no gap block for the first chunk: a peer that had it would have acknowledged it in order.
func (s *sender) loseAll() {
	for i := range s.sent {
		switch c := &s.chunks[i]; {
		case c.fate == inFlight:
			s.lose(c)
		case c.fate == arrived && i == 0:
			c.fate, s.losses = lost, s.losses+1
		}
	}
	s.timeoutAt, s.reorderAt, s.timed = 0, 0, 0
}

// expire acts on the timers, and reports whether the peer has failed to acknowledge in time.
func (s *sender) expire(now mono.Time) bool {
	if s.reorderAt != 0 && now >= s.reorderAt {
		s.findLosses(now, 1)
	}
	if s.timeoutAt == 0 || now < s.timeoutAt {
		return false
	}
	s.loseAll()
	s.congestion.timedOut()
	return true
}

func (s *sender) dueAt() mono.Time {
	return min(cmp.Or(s.timeoutAt, mono.Never), cmp.Or(s.reorderAt, mono.Never))
}
