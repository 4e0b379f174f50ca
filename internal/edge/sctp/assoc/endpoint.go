// Package assoc is SCTP (RFC 9260) as a value. It has no socket, clock or goroutine, so all of an Endpoint can be coded, and
// another process can go on with its associations unseen by their peers.
//
// Its user takes turns: Receive for each packet that has come, Read and Write, and then Flush. Only Flush makes packets.
// A copy that is coded after a Flush, and before its packets leave, therefore has all that any peer has been told.
//
// An Endpoint has one IPv4 address, and its peers may have several. Messages are delivered in the order in which they were
// sent, whatever their streams.
package assoc

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
)

const (
	// MaxAssociations is the most that one Endpoint has.
	MaxAssociations = 1024
	// maxAnswers bounds the answers to single packets that wait for Flush. Past it they are lost, and the peer asks again.
	maxAnswers = 256
)

// Endpoint is one SCTP port.
//
// A way is where a packet comes from or goes: the peer's IP address, with its UDP port if SCTP travels in UDP (RFC 6951).
type Endpoint struct {
	port           uint16
	secret         [32]byte      // from which tags and cookies are made
	born           mono.Time     // cookies are dated from it, so that they mean the same on another machine's clock
	heartbeatEvery time.Duration // see silentTurns
	associations   []*Association

	answers []answer
	packet  []byte // room in which Flush makes each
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
	return &Endpoint{port: port, secret: secret, born: now, heartbeatEvery: patience / silentTurns}
}

// Associations returns those that had not ended at the last Flush, and any made since. The caller must not change the list.
func (e *Endpoint) Associations() []*Association { return e.associations }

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
	case admit != nil:
		e.answerStray(in)
	}
	return nil
}

// find returns a packet's association. Two gNBs may list one private address, and then the tag decides.
func (e *Endpoint) find(in *arrival) (found *Association) {
	for _, a := range e.associations {
		switch {
		case a.phase == ended || a.peer.Port() != in.source || a.pathTo(in.way.Addr()) < 0:
		case in.tag == a.own.tag || in.tag == a.theirs.tag:
			return a
		case a.peer == in.peer():
			found = a
		}
	}
	return found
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
func (e *Endpoint) Flush(now mono.Time, send Send) (next mono.Time) {
	for _, a := range e.answers {
		send(a.way, a.packet)
	}
	clear(e.answers)
	e.answers, next = e.answers[:0], mono.Never
	for _, a := range e.associations {
		next = min(next, a.flush(now, send))
	}
	e.associations = slices.DeleteFunc(e.associations, func(a *Association) bool { return a.phase == ended })
	return next
}

// AbortPacket returns the ABORT for an association of which only the ports and the peer's tag are left.
func AbortPacket(ownPort, peerPort uint16, peerTag uint32) []byte {
	return header{ownPort, peerPort, peerTag}.packet(chunk{kind: chunkAbort})
}
