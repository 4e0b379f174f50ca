package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
)

// The mesh loses messages when either end restarts, or is out of reach for 2 s. So the messages of handovers are numbered, and each is a
// record until the other edge has acted on it. A receiver that sees a gap, or that has restarted, asks for all the rest again.
//
// Invariant: while both edges keep their records, each message is acted on once, and in order. So a successor needs only its
// own side of a handover, and no procedure repeats anything.

const (
	formatNumbered = 0x47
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
	// With maxUnansweredBytes kept for an edge, no handover to it begins, and nothing that a gNB forwards is passed on.
	maxUnansweredBytes = 16 << 20
	// A sender with no records begins at random. So a number that is this far behind the last is from such a sender, and is no repeat.
	repeatSpan = 1 << 32
)

// channel is the numbered messages to and from one other edge.
type channel struct {
	first      uint64 // the number of the oldest that is unanswered, or else of the next; zero before any
	unanswered []numbered
	bytes      int
	probeAt    mono.Time
	unkept     bool // its record is out of date

	taken   uint64    // the number of the last that has been acted on, or zero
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

// send has another edge act on a message once, whichever of the two restarts meanwhile.
func (p *Proxy) send(to session.NodeID, m message) {
	n := p.neighbour(to)
	if n.first == 0 {
		n.first = p.random.Uint64()>>2 + repeatSpan
		n.unkept = true
	}
	if len(n.unanswered) == 0 {
		n.probeAt = p.now.Add(probeAfter)
	}
	p.lastNumbered++
	p.message = messages.Append(append(p.message[:0], formatHandover), m)
	kept := numbered{p.lastNumbered, to, p.records.Clock().Keep(p.now), p.message}
	codec := wire.Writer(p.record[:0])
	kept.Code(&codec)
	p.record = codec.Buffer()
	p.records.Put(records.EdgeMessage, kept.id, p.record)
	kept.body = p.transmit(n, envelope{number: n.first + uint64(len(n.unanswered))}, kept.body)
	n.unanswered, n.bytes = append(n.unanswered, kept), n.bytes+len(kept.body)
}

// transmit gives the mesh an envelope and a copy of a message, and returns that copy.
func (p *Proxy) transmit(n *neighbour, h envelope, body []byte) []byte {
	h.taken, h.oldest, n.ackAt = n.taken, h.number == n.first, 0
	codec := wire.Writer(append(p.envelope[:0], formatNumbered))
	h.code(&codec)
	return p.mesh.sendCopy(p.now, n.edge, codec.Buffer(), body)
}

// repeatFrom sends the unanswered messages again, from an index on. A request for a handover that is over goes as an empty message,
// or it could displace a later one from a third edge.
func (p *Proxy) repeatFrom(n *neighbour, from int) {
	n.probeAt = p.now.Add(probeAfter)
	for i := from; i < len(n.unanswered); i++ {
		body := n.unanswered[i].body
		if m, asks := messages.Decode(body[1:]).(*prepare); asks {
			if u := p.withSession(m.Session); u == nil || u.move != m.move {
				body = nil
			}
		}
		p.transmit(n, envelope{number: n.first + uint64(i)}, body)
	}
}

// takeNumbered takes what follows formatNumbered.
func (p *Proxy) takeNumbered(from session.NodeID, cameAt mono.Time, msg []byte) {
	var h envelope
	codec := wire.Reader(msg)
	h.code(&codec)
	if codec.Err() != nil {
		p.figures[malformed]++
		return
	}
	n := p.neighbour(from)
	if answered := h.taken + 1 - n.first; answered > 0 && answered <= uint64(len(n.unanswered)) {
		p.dropOldest(n, int(answered))
	}
	if h.again {
		p.expressLastStates(n)
		p.repeatFrom(n, 0)
	}
	switch {
	case h.number == 0:
	case n.taken-h.number < repeatSpan:
		p.oweAck(n)
	case h.number == n.taken+1 || h.oldest:
		n.taken, n.askedAt = h.number, 0
		n.unkept = true
		p.oweAck(n)
		if codec.More() {
			p.fromEdge(from, codec.Buffer())
		}
	case n.askedAt == 0 || cameAt.Sub(n.askedAt) >= askAgainEvery:
		p.askAgain(n)
	}
}

func (p *Proxy) oweAck(n *neighbour) {
	if n.ackAt == 0 {
		n.ackAt = p.now.Add(ackAfter)
	}
}

func (p *Proxy) askAgain(n *neighbour) {
	n.askedAt = p.now
	p.transmit(n, envelope{again: true}, nil)
}

func (p *Proxy) dropOldest(n *neighbour, count int) {
	for _, m := range n.unanswered[:count] {
		p.records.Delete(records.EdgeMessage, m.id)
		n.bytes -= len(m.body)
	}
	clear(n.unanswered[:count])
	n.unanswered, n.first, n.probeAt = n.unanswered[count:], n.first+uint64(count), p.now.Add(probeAfter)
	n.unkept = true
}

func (p *Proxy) keepChannels() {
	for _, n := range p.neighbours {
		if n.unkept {
			n.unkept, p.record = false, wire.Append(p.record[:0], &n.channel)
			p.records.Put(records.EdgeChannel, uint64(n.edge), p.record)
		}
	}
}

// waited returns for how long the oldest message to an edge has been unanswered.
func (p *Proxy) waited(n *neighbour) time.Duration {
	if len(n.unanswered) == 0 {
		return 0
	}
	return p.now.Sub(p.records.Clock().Recall(n.unanswered[0].sentAt))
}

// takesMessages reports whether an edge may be sent more. They would only pile up for one that is away.
func (p *Proxy) takesMessages(edge session.NodeID) bool {
	n := p.neighbour(edge)
	return n.bytes < maxUnansweredBytes && (p.waited(n) < preparePatience || p.mesh.Reachable(edge))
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
	return p.takesMessages(edge) && (len(n.unanswered) < many || p.waited(n) < patience)
}

// tendChannels sends the acknowledgements and the probes that are due, and returns when to call it again.
func (p *Proxy) tendChannels() (next mono.Time) {
	next = mono.Never
	for _, n := range p.neighbours {
		for p.waited(n) >= unansweredFor {
			p.dropOldest(n, 1)
		}
		if len(n.unanswered) > 0 && p.mesh.Reachable(n.edge) {
			if p.now >= n.probeAt {
				p.repeatFrom(n, len(n.unanswered)-1)
			}
			next = min(next, n.probeAt)
		} else if len(n.unanswered) > 0 {
			p.mesh.Warm(p.now, n.edge.Shard())
		}
		if n.ackAt != 0 && p.now >= n.ackAt {
			p.transmit(n, envelope{}, nil)
		}
		if n.ackAt != 0 {
			next = min(next, n.ackAt)
		}
	}
	return next
}

// restoreChannels precedes the restoring of any UE.
func (p *Proxy) restoreChannels() {
	for edge, record := range p.records.All(records.EdgeChannel) {
		_ = wire.Decode(record, &p.neighbour(session.NodeID(edge)).channel) // this program has written it
	}
	for id, record := range p.records.All(records.EdgeMessage) {
		m := numbered{id: id}
		_ = wire.Decode(slices.Clone(record), &m)
		n := p.neighbour(m.to)
		n.unanswered, n.bytes, p.lastNumbered = append(n.unanswered, m), n.bytes+len(m.body), id
	}
}

// resumeChannels follows the restoring of the UEs that are in handovers.
func (p *Proxy) resumeChannels() {
	for _, n := range p.neighbours {
		p.askAgain(n)
		p.repeatFrom(n, 0)
	}
}
