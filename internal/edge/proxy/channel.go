package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// The mesh loses messages when either end restarts, or is out of reach for 2 s. So the messages of handovers are numbered, and each is a
// record until the other edge has acted on it. A receiver that sees a gap, or that has restarted, asks for all the rest again.
//
// Invariant: while both edges keep their records, each message is acted on once, and in order. So a successor needs only its
// own side of a handover, and no procedure repeats anything.
//
// What a gNB had buffered for a UE can be megabytes, and is billed. It has a second channel, which holds up no message of the first.

const (
	formatNumbered, formatBuffered = 0x47, 0x49
	// An acknowledgement waits ackAfter for a message to ride on.
	ackAfter = 50 * time.Millisecond
	// After probeAfter with no acknowledgement the newest message is sent again. That costs little if its receiver is only behind.
	probeAfter = 200 * time.Millisecond
	// A receiver asks only once in askAgainEvery, since all the messages that were on their way, or in its inbox, show the same gap.
	askAgainEvery = 500 * time.Millisecond
	// Once messages have waited callsFirstAfter beyond their round trip, only calls are handed over.
	callsFirstAfter = 500 * time.Millisecond
	// unansweredFor is how long a message is kept. No session outlasts that at an edge which is cut off.
	unansweredFor = session.AddressLifetime
	// With maxUnansweredBytes kept for an edge, no handover to it begins, and only the messages that end one are sent.
	maxUnansweredBytes = 16 << 20
	// A phone's state of more than maxStateBytes is not sent, since every other handover would wait for it.
	maxStateBytes = 1 << 20
	// A sender with no records begins at random. So a number that is this far behind the last is from such a sender, and is no repeat.
	repeatSpan = 1 << 32
)

// channelKind is what differs between an edge's two channels.
type channelKind struct {
	lane            mesh.Lane
	format          byte
	record, message records.Kind
	window, most    int // how many bytes the mesh is given at a time, and how many may be kept
}

var (
	signalling = &channelKind{urgent, formatNumbered, records.EdgeChannel, records.EdgeMessage, maxUnansweredBytes, maxUnansweredBytes}
	buffers    = &channelKind{mesh.Bulk, formatBuffered, records.BufferChannel, records.BufferMessage, 1 << 20, 64 << 20}
)

// channel is the numbered messages to and from one other edge.
type channel struct {
	to   session.NodeID
	kind *channelKind

	first      uint64 // the number of the oldest that is unanswered, or else of the next; zero before any
	unanswered []numbered
	bytes      int
	// The mesh has been given the first sent of those, which have sentBytes.
	sent, sentBytes int
	probeAt         mono.Time
	unkept          bool // its record is out of date

	taken   uint64    // the number of the last that has been acted on, or zero
	takenAt mono.Time // when, or zero
	ackAt   mono.Time // zero unless the other edge has yet to hear that
	askedAt mono.Time // when it was last asked for those after it, or zero
}

// Code implements wire.Coder, for the channel's own record.
func (ch *channel) Code(c *wire.Codec) {
	wire.Int(c, &ch.first)
	wire.Int(c, &ch.taken)
}

// numbered is a message that has not been acknowledged.
type numbered struct {
	id     uint64 // of its record. They rise in the order of sending.
	to     session.NodeID
	sentAt records.Time
	body   []byte
}

func (m *numbered) Code(c *wire.Codec) {
	wire.Int(c, &m.to)
	wire.Int(c, &m.sentAt)
	c.Bytes(&m.body)
}

// envelope precedes a message. With no number it only acknowledges.
type envelope struct {
	number, taken uint64
	oldest        bool // no earlier message will be sent again
	again         bool // those after taken are to be sent again
}

func (h *envelope) code(c *wire.Codec) {
	wire.Int(c, &h.number)
	wire.Int(c, &h.taken)
	c.Flags(&h.oldest, &h.again)
}

// envelopeBytes is the longest, with its format.
const envelopeBytes = 22

func (n *neighbour) channels() [2]*channel { return [...]*channel{&n.channel, &n.buffered} }

func (ch *channel) hasRoom() bool { return ch.bytes < ch.kind.most }

// unlessTooBig returns a phone's state, or nil. A target does without a later state as it does when that is late.
func (p *Proxy) unlessTooBig(state []byte) []byte {
	if len(state) > maxStateBytes {
		p.figures[forwardsDropped]++
		return nil
	}
	return state
}

// send has another edge act on a message once, whichever of the two restarts meanwhile.
func (p *Proxy) send(to session.NodeID, m message) { p.sendOn(&p.neighbour(to).channel, m) }

// sendIfRoom is send for a message that a handover can end without. It reports whether that is on its way.
func (p *Proxy) sendIfRoom(to session.NodeID, lane mesh.Lane, m message) bool {
	ch := p.neighbour(to).channels()[lane]
	if !ch.hasRoom() {
		p.figures[forwardsDropped]++
		return false
	}
	p.sendOn(ch, m)
	return true
}

func (p *Proxy) sendOn(ch *channel, m message) {
	if ch.first == 0 {
		ch.first = p.random.Uint64()>>2 + repeatSpan
		ch.unkept = true
	}
	if len(ch.unanswered) == 0 {
		ch.probeAt = p.now.Add(probeAfter)
	}
	p.lastNumbered++
	p.message = messages.Append(append(p.message[:0], formatHandover), m)
	kept := numbered{p.lastNumbered, ch.to, p.records.Clock().Keep(p.now), p.message}
	codec := wire.Writer(p.record[:0])
	kept.Code(&codec)
	p.record = codec.Buffer()
	p.records.Put(ch.kind.message, kept.id, p.record)
	if ch.sent == len(ch.unanswered) && ch.sentBytes < ch.kind.window {
		kept.body = p.transmit(ch, envelope{number: ch.first + uint64(ch.sent)}, kept.body)
		ch.sent, ch.sentBytes = ch.sent+1, ch.sentBytes+len(kept.body)
	} else {
		kept.body = slices.Clone(kept.body)
	}
	ch.unanswered, ch.bytes = append(ch.unanswered, kept), ch.bytes+len(kept.body)
}

// transmit gives the mesh an envelope and a copy of a message, and returns that copy.
func (p *Proxy) transmit(ch *channel, h envelope, body []byte) []byte {
	h.taken, h.oldest, ch.ackAt = ch.taken, h.number == ch.first, 0
	codec := wire.Writer(append(p.envelope[:0], ch.kind.format))
	h.code(&codec)
	return p.mesh.sendCopyOn(p.now, ch.to, ch.kind.lane, codec.Buffer(), body)
}

// transmitKept sends an unanswered message. A request for a handover that is over goes as an empty message, or it could displace
// a later one from a third edge. So does one that the mesh would refuse for ever, which release 0.8.0 may have left.
func (p *Proxy) transmitKept(ch *channel, i int) {
	body := ch.unanswered[i].body
	if m, asks := messages.Decode(body[1:]).(*prepare); asks {
		if u := p.withSession(m.Session); u == nil || u.move != m.move {
			body = nil
		}
	}
	if len(body) >= mesh.MaxMessage-envelopeBytes {
		body = nil
	}
	p.transmit(ch, envelope{number: ch.first + uint64(i)}, body)
}

// fillWindow sends the messages that have waited for room.
func (p *Proxy) fillWindow(ch *channel) {
	for ch.sent < len(ch.unanswered) && ch.sentBytes < ch.kind.window {
		next := ch.sent
		ch.sent, ch.sentBytes = next+1, ch.sentBytes+len(ch.unanswered[next].body)
		p.transmitKept(ch, next)
	}
}

// repeatAll sends the unanswered messages again.
func (p *Proxy) repeatAll(ch *channel) {
	ch.sent, ch.sentBytes, ch.probeAt = 0, 0, p.now.Add(probeAfter)
	p.fillWindow(ch)
}

// takeNumbered takes what follows a channel's format.
func (p *Proxy) takeNumbered(ch *channel, cameAt mono.Time, msg []byte) {
	var h envelope
	codec := wire.Reader(msg)
	h.code(&codec)
	if codec.Err() != nil {
		p.figures[malformed]++
		return
	}
	if answered := h.taken + 1 - ch.first; answered > 0 && answered <= uint64(len(ch.unanswered)) {
		p.dropOldest(ch, int(answered))
	}
	if h.again {
		p.expressLastStates(ch)
		p.repeatAll(ch)
	}
	switch {
	case h.number == 0:
	case ch.taken-h.number < repeatSpan:
		p.oweAck(ch)
	case h.number == ch.taken+1 || h.oldest:
		ch.taken, ch.takenAt, ch.askedAt = h.number, p.now, 0
		ch.unkept = true
		p.oweAck(ch)
		if codec.More() {
			p.fromEdge(ch.to, codec.Buffer())
		}
	case ch.askedAt == 0 || cameAt.Sub(ch.askedAt) >= askAgainEvery:
		p.askAgain(ch)
	}
}

func (p *Proxy) oweAck(ch *channel) {
	if ch.ackAt == 0 {
		ch.ackAt = p.now.Add(ackAfter)
	}
}

func (p *Proxy) askAgain(ch *channel) {
	ch.askedAt = p.now
	p.transmit(ch, envelope{again: true}, nil)
}

func (p *Proxy) dropOldest(ch *channel, count int) {
	for _, m := range ch.unanswered[:count] {
		p.records.Delete(ch.kind.message, m.id)
		if ch.bytes -= len(m.body); ch.sent > 0 {
			ch.sent, ch.sentBytes = ch.sent-1, ch.sentBytes-len(m.body)
		}
	}
	clear(ch.unanswered[:count])
	ch.unanswered, ch.first, ch.probeAt = ch.unanswered[count:], ch.first+uint64(count), p.now.Add(probeAfter)
	ch.unkept = true
}

func (p *Proxy) keepChannels() {
	for _, n := range p.neighbours {
		for _, ch := range n.channels() {
			if ch.unkept {
				ch.unkept, p.record = false, wire.Append(p.record[:0], ch)
				p.records.Put(ch.kind.record, uint64(ch.to), p.record)
			}
		}
	}
}

// waited returns for how long the oldest message to an edge has been unanswered.
func (p *Proxy) waited(ch *channel) time.Duration {
	if len(ch.unanswered) == 0 {
		return 0
	}
	return p.now.Sub(p.records.Clock().Recall(ch.unanswered[0].sentAt))
}

// takesMessages reports whether an edge may be sent more. They would only pile up for one that is away.
func (p *Proxy) takesMessages(edge session.NodeID) bool {
	n := p.neighbour(edge)
	return n.hasRoom() && (p.waited(&n.channel) < preparePatience || p.mesh.Reachable(edge))
}

// TakesRequests reports whether an edge may be asked for a handover. One that is far behind would spend its time on those that have been given up.
// UEs in no call are turned away sooner, so that they keep no call's handover waiting for long.
func (p *Proxy) TakesRequests(edge session.NodeID, ofCall bool) bool {
	n := p.neighbour(edge)
	many := shortQueue
	if p.lane != 0 { // each has a channel of its own
		many /= records.Lanes
	}
	patience := preparePatience / 2
	if !ofCall {
		patience = min(patience, callsFirstAfter+p.mesh.Confirmations(edge).RoundTrip)
	}
	return p.takesMessages(edge) && (len(n.unanswered) < many || p.waited(&n.channel) < patience)
}

// tendChannels sends the acknowledgements and the probes that are due, and returns when to call it again.
func (p *Proxy) tendChannels() (next mono.Time) {
	next = mono.Never
	for _, n := range p.neighbours {
		for _, ch := range n.channels() {
			next = min(next, p.tendChannel(ch))
		}
	}
	return next
}

func (p *Proxy) tendChannel(ch *channel) (next mono.Time) {
	next = mono.Never
	for p.waited(ch) >= unansweredFor {
		p.dropOldest(ch, 1)
	}
	if p.fillWindow(ch); len(ch.unanswered) > 0 && p.mesh.Reachable(ch.to) {
		if p.now >= ch.probeAt {
			ch.probeAt = p.now.Add(probeAfter)
			p.transmitKept(ch, ch.sent-1)
		}
		next = ch.probeAt
	} else if len(ch.unanswered) > 0 {
		p.mesh.Warm(p.now, ch.to.Shard())
	}
	if ch.ackAt != 0 && p.now >= ch.ackAt {
		p.transmit(ch, envelope{}, nil)
	}
	if ch.ackAt != 0 {
		next = min(next, ch.ackAt)
	}
	return next
}

// restoreChannels precedes the restoring of any UE.
func (p *Proxy) restoreChannels() {
	for _, kind := range [...]*channelKind{signalling, buffers} {
		for edge, record := range p.records.All(kind.record) {
			_ = wire.Decode(record, p.neighbour(session.NodeID(edge)).channels()[kind.lane]) // this program has written it
		}
		for id, record := range p.records.All(kind.message) {
			m := numbered{id: id}
			_ = wire.Decode(slices.Clone(record), &m)
			ch := p.neighbour(m.to).channels()[kind.lane]
			ch.unanswered, ch.bytes, p.lastNumbered = append(ch.unanswered, m), ch.bytes+len(m.body), max(p.lastNumbered, id)
		}
	}
}

// resumeChannels follows the restoring of the UEs that are in handovers.
func (p *Proxy) resumeChannels() {
	for _, n := range p.neighbours {
		for _, ch := range n.channels() {
			if ch.kind == signalling || ch.first != 0 || ch.taken != 0 { // an edge below level 7 knows only the first
				p.askAgain(ch)
				p.repeatAll(ch)
			}
		}
	}
}
