package mesh

import (
	"encoding/binary"
	"math/bits"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const (
	segmentHeader = 9
	maxSegment    = MaxFrame - segmentHeader
	// maxUnacked segments may be out on a lane. An ack's bitmap covers them all.
	maxUnacked = 8192

	// A message that would pass one of these limits is refused.
	maxLaneMessages = 1 << 16
	maxLaneBytes    = 32 << 20
	maxQueuedBytes  = 256 << 20 // over all peers; Urgent may use a quarter more

	// keepFor is how long a message waits for a peer that is lost.
	keepFor = 2 * time.Second
	// A segment is sent again once overtakenBy later ones have been acknowledged,
	// or when its own ack is resendMargin late. There is no backoff: a peer that
	// stays silent is soon lost, and is then sent nothing but probes.
	overtakenBy  = 3
	resendMargin = ackDelay + 10*time.Millisecond
)

// flushBudget bounds the bytes that one Flush sends on each lane, and so how long it takes.
var flushBudget = [lanes]int{Urgent: 128 << 10, Bulk: 256 << 10}

// Discarded says that the last Flush took so long that its datagrams were thrown away. If its messages were the cause, so would their
// repeats be, for ever. So for a while each Flush sends only a part of its budget.
func (m *Mesh) Discarded(now mono.Time) { m.discardedAt = now }

func (m *Mesh) nextBudget(now mono.Time) [lanes]int {
	const part, thriftyFor = 32, 2 * time.Second
	if within(now, m.discardedAt, thriftyFor) {
		return [lanes]int{Urgent: flushBudget[Urgent] / part, Bulk: flushBudget[Bulk] / part}
	}
	return flushBudget
}

// streams is the messages to and from one peer.
type streams struct {
	out [lanes]outbox
	in  [lanes]inbox
	pacer
}

// outbox is one lane's messages to a peer. They are cut into numbered segments,
// none of which spans two messages.
type outbox struct {
	stream   uint16 // rises when unacknowledged segments are given up
	waiting  queue[message]
	cut      int // bytes of the first of waiting that are in segments
	bytes    int // not yet acknowledged
	first    uint32
	segments queue[segment] // numbered from first

	flights    queue[flight] // in the order sent
	flown      uint64
	landed     uint64    // the latest flight known to have arrived
	landedLeft mono.Time // when that left
	guessedAt  mono.Time // when a segment was last taken for lost with no word from the peer
	lost       queue[uint32]
	inFlight   int                          // bytes
	confirmed  [maxUnacked/64 + 2]ackedWord // what acks have said so far
}

type message struct {
	data     []byte
	queuedAt mono.Time
}

type segment struct {
	data      []byte
	remaining int32 // bytes of the message from this segment on
	flying    bool
	acked     bool
	resent    bool
	flight    uint64
	sentAt    mono.Time
}

type flight struct {
	number uint32
	serial uint64
	at     mono.Time
}

type ackedWord struct {
	first uint32
	bits  uint64
}

func (s *segment) cost() int { return chunkHeader + segmentHeader + len(s.data) }

func (m *Mesh) needStreams(p *peer) *streams {
	if p.streams == nil {
		p.streams = &streams{pacer: newPacer(p.id.Core() == m.self.Core())}
	}
	return p.streams
}

// Send queues a message for another node, and keeps msg without changing it.
// Messages arrive at most once, and in order on each lane. One is refused and
// counted if it is longer than MaxMessage or its queue is full. The queue is
// dropped when the peer restarts, and ages out while the peer is unreachable.
func (m *Mesh) Send(now mono.Time, to session.NodeID, lane Lane, msg []byte) {
	m.enqueue(now, m.want(now, to, wantedFor), lane, msg)
}

func (m *Mesh) enqueue(now mono.Time, p *peer, lane Lane, msg []byte) {
	if p == nil || lane >= lanes || len(msg) > MaxMessage {
		m.count[messagesRefused]++
		return
	}
	o, limit := &m.needStreams(p).out[lane], maxQueuedBytes
	if lane == Urgent {
		limit += limit / 4
	}
	if o.waiting.len == maxLaneMessages || o.bytes+len(msg) > maxLaneBytes || m.queuedBytes+len(msg) > limit {
		m.count[messagesRefused]++
		return
	}
	m.count[messagesSent]++
	o.waiting.push(message{msg, now})
	o.bytes += len(msg)
	m.queuedBytes += len(msg)
	m.touch(p)
}

// Backlog returns how many bytes of messages on that lane the node has yet to
// acknowledge. A caller with much to send, or about to retry, can wait on it.
func (m *Mesh) Backlog(to session.NodeID, lane Lane) int {
	if p := m.peer(to); p != nil && p.streams != nil && lane < lanes {
		return p.streams.out[lane].bytes
	}
	return 0
}

// HasRoom reports whether the way to a node has room to spare for an urgent message: so much that it would make no queue. Urgent itself goes
// far beyond that. A caller that is told no must have a message waiting, since the mesh then looks for more room.
func (m *Mesh) HasRoom(now mono.Time, to session.NodeID) bool {
	p := m.peer(to)
	if p == nil || p.streams == nil || p.streams.out[Urgent].bytes < min(p.streams.allowed(), p.streams.spare.window) {
		return true
	}
	p.streams.limitedAt, p.streams.spare.limitedAt = now, now
	return false
}

// Unsent returns how many messages on that lane wait for their turn. Unlike Backlog, it does not grow with the round trip.
func (m *Mesh) Unsent(to session.NodeID, lane Lane) int {
	if p := m.peer(to); p != nil && p.streams != nil && lane < lanes {
		return p.streams.out[lane].waiting.len
	}
	return 0
}

// dropMessages gives up the messages under way, and those that were queued up to then.
func (m *Mesh) dropMessages(p *peer, upTo mono.Time) {
	if p.streams == nil {
		return
	}
	for lane := range p.streams.out {
		o := &p.streams.out[lane]
		m.queuedBytes -= o.bytes
		if o.segments.len > 0 || o.cut > 0 {
			for i := range o.segments.len {
				if s := o.segments.at(i); int(s.remaining) == len(s.data) {
					m.count[messagesDropped]++
				}
			}
			if o.cut > 0 {
				o.waiting.pop()
				m.count[messagesDropped]++
			}
			*o = outbox{stream: o.stream + 1, waiting: o.waiting}
			for i := range o.waiting.len {
				o.bytes += len(o.waiting.at(i).data)
			}
		}
		for o.waiting.len > 0 && o.waiting.at(0).queuedAt <= upTo {
			o.bytes -= len(o.waiting.pop().data)
			m.count[messagesDropped]++
		}
		m.queuedBytes += o.bytes
	}
}

// sendMessages adds acks and segments to the peer's bundles, and returns when there will be more.
func (m *Mesh) sendMessages(now mono.Time, p *peer) mono.Time {
	s, next := p.streams, mono.Never
	if p.table.messageRoute(now) != nil {
		s.rush(s.out[Urgent].bytes)
		s.urgentFloor, s.urgentInFlight = p.table.throttle.urgentWindow(), s.out[Urgent].inFlight
		s.routeLoses = p.table.primary.loses()
		s.window = min(s.window, p.table.throttle.bulkWindow(now, s.floor))
		s.refill(now, p.table.primary.roundTrip)
		for lane := range lanes {
			next = min(next, m.sendSegments(now, p, lane))
		}
		if !p.up {
			next = min(next, p.table.behindAt.Add(behindFor))
		}
	} else if now.Sub(p.table.troubleAt) < keepFor {
		next = p.table.troubleAt.Add(keepFor)
	} else {
		m.dropMessages(p, now.Add(-keepFor))
		if s.out[Urgent].waiting.len+s.out[Bulk].waiting.len > 0 {
			next = now.Add(probeTick)
		}
	}
	for lane := range lanes {
		next = min(next, m.sendAck(now, p, lane))
	}
	return next
}

func (m *Mesh) sendSegments(now mono.Time, p *peer, lane Lane) mono.Time {
	s, o, r := p.streams, &p.streams.out[lane], p.table.primary
	timeout := max(r.roundTrip, r.lastSample)*9/8 + resendMargin
	if r.loss.lately(outdated) {
		s.note(0, o.findLosses(now, timeout, r.echoed))
	} else { // the reports count every datagram, so a segment that seems lost is probably late, or has taken the last route
		timeout += p.table.lateness.Lately(now)
		o.findLosses(now, timeout, r.echoed)
	}
	next := mono.Never
	for o.lost.len > 0 || o.waiting.len > 0 && o.segments.len < maxUnacked {
		next = s.allowedAt(now, lane, s.out[Urgent].inFlight, s.out[Bulk].inFlight)
		if next > now {
			break
		}
		if m.budget[lane] <= 0 {
			return now
		}
		next = mono.Never
		number, seg := o.nextSegment()
		if seg == nil {
			continue
		}
		if seg.resent {
			m.count[segmentsResent]++
		}
		bundle := p.bundle([lanes]int{Urgent: forUrgent, Bulk: forBulk}[lane])
		b := m.chunk(now, p, bundle, chunkSegment+int(lane), segmentHeader+len(seg.data))
		binary.BigEndian.PutUint16(b, o.stream)
		binary.BigEndian.PutUint32(b[2:], number)
		b[6], b[7], b[8] = byte(seg.remaining>>16), byte(seg.remaining>>8), byte(seg.remaining)
		copy(b[segmentHeader:], seg.data)
		bundle.segments = true

		o.flown++
		seg.flying, seg.flight, seg.sentAt = true, o.flown, now
		o.flights.push(flight{number, o.flown, now})
		o.inFlight += seg.cost()
		m.budget[lane] -= seg.cost()
		s.spend(lane, seg.cost())
	}
	if o.flights.len > 0 {
		next = min(next, o.flights.at(0).lostAt(timeout, r.echoed, o.guessedAt))
	}
	return next
}

// segment returns the one with that number if it is not yet acknowledged, or else nil.
func (o *outbox) segment(number uint32) *segment {
	if i := number - o.first; i < uint32(o.segments.len) && !o.segments.at(int(i)).acked {
		return o.segments.at(int(i))
	}
	return nil
}

// nextSegment returns a lost segment, nil if that has arrived after all, or else a new one.
func (o *outbox) nextSegment() (uint32, *segment) {
	if o.lost.len > 0 {
		number := o.lost.pop()
		return number, o.segment(number)
	}
	rest := o.waiting.at(0).data[o.cut:]
	size := min(len(rest), maxSegment)
	o.cut += size
	if size == len(rest) {
		o.waiting.pop()
		o.cut = 0
	}
	o.segments.push(segment{data: rest[:size], remaining: int32(len(rest))})
	return o.first + uint32(o.segments.len-1), o.segments.at(o.segments.len - 1)
}

// lostAt returns when a flight counts as lost. A peer that has echoed nothing
// since may only be slow, so then just one segment is lost in each timeout.
func (f *flight) lostAt(timeout time.Duration, echoed, guessedAt mono.Time) mono.Time {
	if echoed < f.at {
		return max(f.at, guessedAt).Add(timeout)
	}
	return f.at.Add(timeout)
}

// findLosses queues the segments that were overtaken or have timed out, and returns how many of them the peer has missed.
func (o *outbox) findLosses(now mono.Time, timeout time.Duration, echoed mono.Time) (lost int) {
	for o.flights.len > 0 {
		f := o.flights.at(0)
		if s := o.segment(f.number); s != nil {
			if f.serial+overtakenBy <= o.landed {
				lost++
			} else if now < f.lostAt(timeout, echoed, o.guessedAt) {
				break
			} else if echoed < f.at {
				o.guessedAt = now
			} else {
				lost++
			}
			s.flying, s.resent = false, true
			o.inFlight -= s.cost()
			o.lost.push(f.number)
		}
		o.flights.pop()
	}
	return lost
}

func (m *Mesh) takeAck(now mono.Time, p *peer, lane Lane, value []byte) bool {
	if len(value) < ackHeader || (len(value)-ackHeader)%8 != 0 {
		return false
	}
	if p.streams == nil || binary.BigEndian.Uint16(value) != p.streams.out[lane].stream {
		return true
	}
	o := &p.streams.out[lane]
	next, before, flying, landed, acked := binary.BigEndian.Uint32(value[2:]), o.bytes, o.inFlight, o.landed, 0
	if int32(next-o.first) > int32(o.segments.len) {
		return false
	}
	for ; int32(next-o.first) > 0; o.first++ {
		acked += o.acknowledge(o.first)
		o.segments.pop()
	}
	for first, words := next&^63, value[ackHeader:]; len(words) > 0; first, words = first+64, words[8:] {
		known := &o.confirmed[int(first/64)%len(o.confirmed)]
		if known.first != first {
			*known = ackedWord{first: first}
		}
		news := binary.BigEndian.Uint64(words) &^ known.bits
		for known.bits |= news; news != 0; news &= news - 1 {
			acked += o.acknowledge(first + uint32(bits.TrailingZeros64(news)))
		}
	}
	m.queuedBytes -= before - o.bytes
	// An ack also waits for the stalls of both ends. A little Bulk has made no queue, so that must not slow a storm's Urgent.
	if lane == Bulk && o.landed > landed && flying >= p.streams.out[Urgent].bytes {
		p.streams.timeBulk(now, m.arrivedAt.Sub(o.landedLeft)-ackDelay)
	}
	if acked > 0 {
		p.streams.note(acked, 0)
		m.wake(p, now)
	}
	return true
}

// acknowledge returns 1 if it is news that the segment has arrived.
func (o *outbox) acknowledge(number uint32) int {
	s := o.segment(number)
	if s == nil {
		return 0
	}
	if s.flying {
		o.inFlight -= s.cost()
	}
	if !s.resent && s.flight > o.landed { // of one that was resent, it is unknown which flight arrived
		o.landed, o.landedLeft = s.flight, s.sentAt
	}
	o.bytes -= len(s.data)
	*s = segment{acked: true, remaining: -1}
	return 1
}
