// Package assoc is SCTP (RFC 9260) as a value. It has no socket, clock or goroutine, and keeps itself in records, so
// another process can go on with its associations unseen by their peers.
//
// Its user takes turns: Receive for each packet that has come, Read and Write, and then Flush. Only Flush makes packets, and it
// brings the records up to date. If they are committed before its packets leave, they have all that any peer has been told.
//
// An Endpoint has one IPv4 address, and its peers may have several. Messages are delivered in the order in which they were
// sent, whatever their streams.
package assoc

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
)

const (
	// MaxAssociations is the most that one Endpoint has.
	MaxAssociations = 1024
	// Patience is how long N2 waits for a silent peer. It is long beside any stall of a host, because all of a gNB's calls end with its association.
	Patience = 10 * time.Second
	// maxAnswers bounds the answers to single packets that wait for Flush. Past it they are lost, and the peer asks again.
	maxAnswers = 256
)

// Endpoint is one SCTP port.
//
// A way is where a packet comes from or goes: the peer's IP address, with its UDP port if SCTP travels in UDP (RFC 6951).
type Endpoint struct {
	// IgnoresStrays is for while another Endpoint may have the same address: an ABORT would end an association of that one.
	IgnoresStrays bool

	port           uint16
	secret         [32]byte      // from which tags and cookies are made
	born           mono.Time     // cookies are dated from it, so that they mean the same on another machine's clock
	heartbeatEvery time.Duration // see silentTurns
	lastNumber     Number
	associations   []*Association
	store          *records.Store // or nil

	byTag   map[uint32]*Association // by its own tag. Where two have the same, it has one of them.
	touched []*Association          // since the last Flush
	ended   []*Association          // at the last Flush
	dueAt   mono.Time               // no association's timer is due earlier
	answers []answer
	packet  []byte     // room in which Flush makes each
	codec   wire.Codec // and each record
}

type answer struct {
	way    netip.AddrPort
	packet []byte
}

// Send takes a packet, which it must not keep.
type Send func(way netip.AddrPort, packet []byte)

// arrival is a packet whose checksum and port are right.
type arrival struct {
	header
	chunks []chunk
	way    netip.AddrPort
}

// peer returns the sender's address and SCTP port.
func (in *arrival) peer() netip.AddrPort { return netip.AddrPortFrom(in.way.Addr(), in.source) }

// NewEndpoint takes a random secret. An association ends when its peer has been silent for patience.
func NewEndpoint(now mono.Time, port uint16, secret [32]byte, patience time.Duration) *Endpoint {
	return &Endpoint{port: port, secret: secret, born: now, heartbeatEvery: patience / silentTurns, byTag: map[uint32]*Association{}}
}

// Port returns its SCTP port.
func (e *Endpoint) Port() uint16 { return e.port }

// Associations returns those that had not ended at the last Flush, and any made since. The caller must not change the list.
func (e *Endpoint) Associations() []*Association { return e.associations }

// Touched returns those that have been used, or have had a packet, since the last Flush. No other has a new message.
func (e *Endpoint) Touched() []*Association { return e.touched }

// Ended returns those that the last Flush has removed.
func (e *Endpoint) Ended() []*Association { return e.ended }

// Receive takes a packet, which it does not keep. It returns the association that this has made, if any.
// admit says whether an address may make one. If it is nil the Endpoint only dials, and ignores strangers.
func (e *Endpoint) Receive(now mono.Time, way netip.AddrPort, packet []byte, admit func(netip.Addr) bool) (accepted *Association) {
	if len(packet) < headerBytes || be.Uint16(packet[2:]) != e.port {
		return nil
	}
	h, chunks, ok := parse(packet)
	if !ok {
		return nil
	}
	in := &arrival{h, chunks, way}
	a := e.find(in)
	switch {
	case admit != nil && chunks[0].kind == chunkInit:
		e.answerInit(now, in, admit)
	case admit != nil && chunks[0].kind == chunkCookieEcho:
		made := e.takeCookie(now, in, a, admit)
		if made != nil {
			made.receive(now, in)
		}
		if made != a {
			return made
		}
	case a != nil:
		a.receive(now, in)
	case admit != nil && !e.IgnoresStrays:
		e.answerStray(in)
	}
	return nil
}

// find returns a packet's association. Two gNBs may list one private address, and then the tag decides.
func (e *Endpoint) find(in *arrival) (found *Association) {
	if a := e.byTag[in.tag]; a != nil && a.mayHaveSent(in) {
		return a
	}
	for _, a := range e.associations {
		switch {
		case !a.mayHaveSent(in):
		case in.tag == a.own.tag || in.tag == a.theirs.tag:
			return a
		case a.peer == in.peer():
			found = a
		}
	}
	return found
}

func (a *Association) mayHaveSent(in *arrival) bool {
	return a.phase != ended && a.peer.Port() == in.source && a.pathTo(in.way.Addr()) >= 0
}

func (e *Endpoint) answer(in *arrival, tag uint32, c chunk) {
	if len(e.answers) < maxAnswers {
		e.answers = append(e.answers, answer{in.way, in.reply(tag).packet(c)})
	}
}

// answerStray answers a packet of no association (clause 8.4). It is how a gNB learns that its association is lost.
func (e *Endpoint) answerStray(in *arrival) {
	answer := chunk{kind: chunkAbort, flags: flagReflected}
	for _, c := range in.chunks {
		switch c.kind {
		case chunkAbort, chunkShutdownComplete, chunkCookieAck, chunkError:
			return
		case chunkShutdownAck:
			answer.kind = chunkShutdownComplete
		}
	}
	e.answer(in, in.tag, answer)
}

// Flush acts on the timers that are due, and sends all that may be sent. It returns when to call it again at the latest.
// An association that is idle costs it nothing.
func (e *Endpoint) Flush(now mono.Time, send Send) (next mono.Time) {
	for _, a := range e.answers {
		send(a.way, a.packet)
	}
	clear(e.answers)
	e.answers, e.ended = e.answers[:0], nil
	if now >= e.dueAt {
		e.touchDue(now)
	}
	for _, a := range e.touched {
		a.dueAt, a.touched = a.flush(now, send), false
		e.dueAt = min(e.dueAt, a.dueAt)
		a.keep()
		if a.phase == ended {
			e.remove(a)
		}
	}
	clear(e.touched)
	e.touched = e.touched[:0]
	return e.dueAt
}

func (e *Endpoint) touchDue(now mono.Time) {
	e.dueAt = mono.Never
	for _, a := range e.associations {
		if now >= a.dueAt {
			a.touch()
		} else {
			e.dueAt = min(e.dueAt, a.dueAt)
		}
	}
}

func (e *Endpoint) insert(a *Association) {
	e.associations, e.byTag[a.own.tag] = append(e.associations, a), a
	a.touch()
}

func (e *Endpoint) remove(a *Association) {
	e.associations = slices.DeleteFunc(e.associations, func(other *Association) bool { return other == a })
	if e.byTag[a.own.tag] == a {
		delete(e.byTag, a.own.tag)
	}
	e.ended, a.touched = append(e.ended, a), true // for good, so that it joins no later Flush
}
