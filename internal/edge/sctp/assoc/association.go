package assoc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"baton/internal/base/mono"
)

// Limits of an association.
const (
	// MaxStreams is offered in each direction. NGAP needs two.
	MaxStreams = 16
	// MaxMessage is the longest message, either way. A longer one ends the association.
	MaxMessage = 1 << 16
	// Window is how much may wait for Read.
	Window = 1 << 20
	// MaxUnacknowledged is how much Write lets wait for the peer: a few messages for every UE of a footprint.
	MaxUnacknowledged = 16 * Window

	// mtu is the longest packet that is sent. It leaves room for UDP and IPsec in a path of 1,400 bytes.
	mtu = 1280
	// chunkCost is what a chunk takes of a window beside its data, so that tiny ones cannot fill the memory.
	chunkCost = 32
)

// Why an association has ended. One that the peer shut down in order ends with io.EOF, and one ended here with net.ErrClosed.
var (
	ErrAborted  = errors.New("the peer aborted the association")
	ErrSilent   = errors.New("the peer has stopped answering")
	ErrTooLong  = errors.New("a message is too long")
	ErrProtocol = errors.New("the peer sent a DATA chunk that is empty, or out of place in its message")
)

// Why a message was not taken by an association that goes on.
var (
	ErrFull     = errors.New("the peer does not read what it is sent")
	ErrNotReady = errors.New("the association is being set up or shut down")
)

// Message is one SCTP user message.
type Message struct {
	Stream uint16
	PPID   uint32
	Data   []byte
}

// Received is a message that has come. Its record stays until Done.
type Received struct {
	Message
	tsn        uint32 // of its last fragment
	kept, done bool
}

// Number names an association. An Endpoint never uses one twice, and nor do its successors.
type Number uint32

// phase is a state of clause 4.
type phase uint8

const (
	cookieWait phase = iota
	cookieEchoed
	established
	shutdownPending
	shutdownSent
	shutdownReceived
	shutdownAckSent
	ended
)

// Association is part of its Endpoint.
type Association struct {
	endpoint    *Endpoint
	number      Number
	peer        netip.AddrPort // the address and SCTP port with which it was made
	own, theirs offer
	since       time.Duration // when it was established, by the Endpoint's age
	phase       phase
	cookie      []byte    // the peer's, while it is being echoed
	repeatAt    mono.Time // of the INIT, COOKIE ECHO, SHUTDOWN or SHUTDOWN ACK

	// See paths.go.
	paths   []netip.AddrPort // a way for each of the peer's addresses
	primary int
	probes  uint8 // a bit for each path that is due a HEARTBEAT
	watchAt mono.Time
	heard   bool // since the last watch
	silent  int  // watches since it was heard

	in  receiver
	out sender

	cause     error
	owesAbort bool

	touched          bool
	dueAt            mono.Time
	keptFrom, keptTo uint32 // the written chunks after the one TSN, up to the other, have records
}

// touch has the next Flush see to it.
func (a *Association) touch() {
	if !a.touched {
		a.touched, a.endpoint.touched = true, append(a.endpoint.touched, a)
	}
}

// Number returns its name.
func (a *Association) Number() Number { return a.number }

// Peer returns the address and port with which the association was made.
func (a *Association) Peer() netip.AddrPort { return a.peer }

// Way returns where its packets go.
func (a *Association) Way() netip.AddrPort { return a.paths[a.primary] }

// Streams returns how many streams may be written to.
func (a *Association) Streams() uint16 { return min(a.own.outStreams, a.theirs.inStreams) }

// IsDialling reports whether its handshake is under way.
func (a *Association) IsDialling() bool { return a.phase < established }

// IsOpen reports whether it is established, and neither end has begun to shut it down.
func (a *Association) IsOpen() bool { return a.phase == established }

// Unacknowledged returns how much of what was written waits for the peer.
func (a *Association) Unacknowledged() int { return a.out.queued }

// Err returns why it has ended, or nil. Read still gives the messages that came before that.
func (a *Association) Err() error { return a.cause }

// Read returns the next message, if one has come. Its Data is the caller's.
func (a *Association) Read() (Message, bool) {
	m := a.Borrow()
	if m == nil {
		return Message{}, false
	}
	a.Done(m)
	return m.Message, true
}

// Next returns the message that Borrow would, and leaves it where it is.
func (a *Association) Next() *Received {
	if len(a.in.inbox) == 0 {
		return nil
	}
	return a.in.inbox[0]
}

// Borrow is Read for a user that acts on messages later, in any order. It returns nil if none has come.
// A successor reads the message again, unless Done has been called for it.
func (a *Association) Borrow() *Received {
	m := a.in.read()
	if a.in.sackDue {
		a.touch()
	}
	return m
}

// OwesSack reports whether the next Flush has a SACK to send, as it may after Read has opened the window.
func (a *Association) OwesSack() bool { return a.in.sackDue }

// Write queues a copy of a message for Flush.
func (a *Association) Write(m Message) error {
	switch {
	case a.phase == ended:
		return a.cause
	case a.phase != established:
		return ErrNotReady
	case m.Stream >= a.Streams():
		return fmt.Errorf("stream %d is not among the association's %d", m.Stream, a.Streams())
	case len(m.Data) > MaxMessage:
		return ErrTooLong
	case len(m.Data) == 0:
		return errors.New("SCTP cannot carry an empty message")
	case a.out.queued >= MaxUnacknowledged:
		return ErrFull
	}
	a.out.write(m)
	a.touch()
	return nil
}

// Shutdown ends the association in order, once the peer has all that was written (clause 9.2). Real gNBs outlive that, and some
// crash at an ABORT. A peer that does not finish within the Endpoint's patience is aborted.
func (a *Association) Shutdown() {
	switch {
	case a.IsDialling():
		a.Abort()
	case a.phase == established:
		a.phase, a.silent, a.in.discards = shutdownPending, 0, true
		a.touch()
	}
}

// Abort ends the association. The next Flush tells the peer.
func (a *Association) Abort() { a.abort(net.ErrClosed) }

func (a *Association) abort(cause error) {
	if a.phase != ended {
		a.owesAbort = a.phase != cookieWait
		a.end(cause)
	}
}

func (a *Association) end(cause error) {
	a.phase, a.cause, a.out = ended, cause, sender{}
	a.touch()
}

func (a *Association) isLeaving() bool { return a.phase == shutdownPending || a.phase == shutdownSent }

// receive checks a packet's tag (clause 8.5), and acts on its chunks.
func (a *Association) receive(now mono.Time, in *arrival) {
	first, want := in.chunks[0], a.own.tag
	if (first.kind == chunkAbort || first.kind == chunkShutdownComplete) && first.flags&flagReflected != 0 {
		// Any machine reflects the tag of a packet that it does not know, and another than the peer may have an address that is only listed.
		if a.pathTo(in.way.Addr()) != a.primary {
			return
		}
		want, in.chunks = a.theirs.tag, in.chunks[:1]
	}
	if in.tag != want || want == 0 {
		return
	}
	path := a.heardBy(in.way)
	a.touch()
	for _, c := range in.chunks {
		if !a.take(now, in, path, c) || a.phase == ended {
			return
		}
	}
}

// take reports whether to go on to the packet's next chunk.
func (a *Association) take(now mono.Time, in *arrival, path int, c chunk) bool {
	switch {
	case c.kind == chunkAbort:
		a.end(ErrAborted)
		return false
	case a.IsDialling():
		a.takeHandshake(now, c)
		return true
	}
	switch c.kind {
	case chunkData:
		a.follow(path)
		a.takeData(in, c)
	case chunkSack:
		a.follow(path)
		a.out.takeSack(now, c.value)
	case chunkHeartbeat:
		a.endpoint.answer(in, a.theirs.tag, chunk{kind: chunkHeartbeatAck, value: c.value})
	case chunkHeartbeatAck:
		a.takeHeartbeatAck(c.value)
	case chunkShutdown:
		if len(c.value) >= 4 {
			a.out.takeShutdown(now, be.Uint32(c.value))
			a.phase, a.repeatAt = max(a.phase, shutdownReceived), 0
		}
	case chunkShutdownAck:
		if a.phase == shutdownSent || a.phase == shutdownAckSent {
			a.endpoint.answer(in, a.theirs.tag, chunk{kind: chunkShutdownComplete})
			a.end(net.ErrClosed)
		}
	case chunkShutdownComplete:
		if a.phase == shutdownAckSent {
			a.end(io.EOF)
		}
	case chunkInit, chunkInitAck, chunkCookieEcho, chunkCookieAck, chunkError:
	default:
		return c.kind&skipIfUnknown != 0
	}
	return true
}

func (a *Association) takeData(in *arrival, c chunk) {
	f, ok := parseFragment(c)
	if !ok {
		a.abort(ErrProtocol)
		return
	}
	if f.stream >= min(a.own.inStreams, a.theirs.outStreams) { // it is acknowledged and dropped (clause 6.5)
		f.data = nil
		a.endpoint.answer(in, a.theirs.tag, chunk{kind: chunkError, value: parameter(causeInvalidStream, be.AppendUint32(nil, uint32(f.stream)<<16))})
	}
	if err := a.in.take(f); err != nil {
		a.abort(err)
	}
}

func (a *Association) header() header { return header{a.endpoint.port, a.peer.Port(), a.theirs.tag} }

// flush returns when its next timer is due.
func (a *Association) flush(now mono.Time, send Send) mono.Time {
	switch a.phase {
	case cookieWait:
		return a.repeat(now, send, a.own.init())
	case cookieEchoed:
		return a.repeat(now, send, chunk{kind: chunkCookieEcho, value: a.cookie})
	}
	if a.phase != ended {
		a.watch(now)
	}
	if a.phase == ended {
		if a.owesAbort {
			send(a.Way(), a.header().packet(chunk{kind: chunkAbort}))
		}
		return mono.Never
	}
	if timedOut := a.out.expire(now); timedOut {
		a.probeOthers()
	}
	a.sendProbes(send)
	a.sendData(now, send)
	next := min(a.watchAt, a.out.dueAt())
	switch {
	case a.phase == established || len(a.out.chunks) > 0:
	case a.isLeaving():
		a.phase = shutdownSent
		next = min(next, a.repeat(now, send, chunk{kind: chunkShutdown, value: be.AppendUint32(nil, a.in.cumulative)}))
	default:
		a.phase = shutdownAckSent
		next = min(next, a.repeat(now, send, chunk{kind: chunkShutdownAck}))
	}
	return next
}

// repeat sends a chunk every LeastRTO.
func (a *Association) repeat(now mono.Time, send Send, c chunk) mono.Time {
	if now >= a.repeatAt {
		a.repeatAt = now.Add(LeastRTO)
		send(a.Way(), a.header().packet(c))
	}
	return a.repeatAt
}

// sendData bundles a SACK that is due with all the DATA that the windows allow. No SACK is held: a gNB with Nagle's
// algorithm would hold its next message too.
func (a *Association) sendData(now mono.Time, send Send) {
	for {
		p := append(a.endpoint.packet[:0], make([]byte, headerBytes)...)
		if a.in.sackDue {
			p = a.in.appendSack(p)
		}
		p = a.out.fill(now, p)
		if a.endpoint.packet = p; len(p) == headerBytes {
			return
		}
		a.header().stamp(p)
		send(a.Way(), p)
	}
}
