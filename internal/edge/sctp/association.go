package sctp

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/logging"
	pion "github.com/pion/sctp"

	"baton/internal/base/mono"
)

const (
	// window is what each end may have on its way, and what Write lets wait.
	window = 1 << 20
	// sendMTU leaves room for UDP and IPsec in a path of 1,400 bytes.
	sendMTU = 1280
	// pionReads is the longest packet that pion takes whole.
	pionReads = 8192
	// queuedPackets wait for pion. Any more are lost, and the peer repeats them.
	queuedPackets = 4096
)

// association is an Association in user space. pion is given it already established, and sees only packets whose tag is right.
type association struct {
	endpoint    *endpoint
	peer        netip.AddrPort
	own, theirs offer
	since       mono.Time
	slot        []byte                         // in the endpoint's memory
	way         atomic.Pointer[netip.AddrPort] // of the last good packet, since a NAT may change the UDP port
	heardAt     atomic.Int64                   // mono.Time

	data     *pion.Association
	streams  []*pion.Stream
	packets  chan []byte // for pion
	messages chan Message
	drained  chan struct{} // some of what was written has been acknowledged

	ending sync.Once
	done   chan struct{}
	cause  error // set before done is closed
}

func (e *endpoint) establish(peer, way netip.AddrPort, own, theirs offer) (*association, error) {
	a := &association{
		endpoint: e, peer: peer, own: own, theirs: theirs, since: mono.Now(),
		packets: make(chan []byte, queuedPackets), messages: make(chan Message), drained: make(chan struct{}, 1), done: make(chan struct{}),
	}
	a.way.Store(&way)
	a.heardAt.Store(int64(a.since))
	var err error
	a.data, err = pion.ClientWithOptions(
		pion.WithNetConn(pipe{association: a}), pion.WithSNAP(own.init().append(nil), theirs.init().append(nil)),
		pion.WithLoggerFactory(&logging.DefaultLoggerFactory{Writer: io.Discard}), pion.WithEnableInterleaving(false),
		pion.WithMTU(sendMTU), pion.WithMaxReceiveBufferSize(window), pion.WithMaxMessageSize(MaxMessage),
		pion.WithRTOMin(float64(leastRTO.Milliseconds())), pion.WithRTOMax(float64(mostRTO.Milliseconds())))
	if err != nil {
		return nil, err
	}
	for id := range uint16(MaxStreams) {
		s, err := a.data.OpenStream(id, 0)
		if err != nil {
			return nil, errors.Join(err, a.data.Close())
		}
		s.SetBufferedAmountLowThreshold(window / MaxStreams / 2)
		s.OnBufferedAmountLow(a.noteDrained)
		a.streams = append(a.streams, s)
	}
	e.mu.Lock()
	e.associations[peer], a.slot = a, e.remember(a)
	e.mu.Unlock()
	go a.readStreams()
	go a.watch()
	return a, nil
}

func (a *association) Peer() netip.AddrPort { return a.peer }

func (a *association) Streams() uint16 { return min(a.own.outStreams, a.theirs.inStreams) }

func (a *association) header() header { return header{a.endpoint.port, a.peer.Port(), a.theirs.tag} }

func (a *association) send(c chunk) { a.endpoint.link.send(*a.way.Load(), a.header().packet(c)) }

func (a *association) Read() (Message, error) {
	m, ok := <-a.messages
	if !ok {
		<-a.done
		return m, a.cause
	}
	return m, nil
}

func (a *association) Write(m Message) error {
	if m.Stream >= a.Streams() {
		return fmt.Errorf("stream %d is not among the association's %d", m.Stream, a.Streams())
	}
	for a.data.BufferedAmount() >= window {
		select {
		case <-a.drained:
		case <-a.done:
			return a.cause
		}
	}
	_, err := a.streams[m.Stream].WriteSCTP(m.Data, pion.PayloadProtocolIdentifier(m.PPID))
	return err
}

func (a *association) noteDrained() {
	select {
	case a.drained <- struct{}{}:
	default:
	}
}

func (a *association) Abort() {
	a.abort(net.ErrClosed)
	for range a.messages { // lets the streams' goroutines end
	}
}

// abort ends the association, and tells the peer.
func (a *association) abort(cause error) {
	a.ending.Do(func() {
		a.send(chunk{kind: chunkAbort})
		a.close(cause)
	})
}

// end ends an association that the peer has left already.
func (a *association) end(cause error) { a.ending.Do(func() { a.close(cause) }) }

func (a *association) close(cause error) {
	a.cause = cause
	a.endpoint.forget(a)
	close(a.done)
}

// take checks a packet's tag (RFC 9260 clause 8.5), and passes on the chunks that pion is to act on.
func (a *association) take(in *arrival) {
	first, want := in.chunks[0], a.own.tag
	reflected := (first.kind == chunkAbort || first.kind == chunkShutdownComplete) && first.flags&flagReflected != 0
	if reflected {
		want, in.chunks = a.theirs.tag, in.chunks[:1]
	}
	if in.tag != want {
		return
	}
	a.way.Store(&in.from)
	a.heardAt.Store(int64(mono.Now()))
	var passed []chunk
	size := headerBytes
	defer func() { a.pass(passed) }()
	for _, c := range in.chunks {
		switch c.kind {
		case chunkAbort:
			a.end(ErrAborted)
			return
		case chunkData:
			// pion would hold the SACK for 200 ms, and a gNB with Nagle's algorithm its next message.
			c.flags |= flagSackNow
		case chunkSack, chunkHeartbeat, chunkShutdown, chunkShutdownAck, chunkShutdownComplete:
		case chunkHeartbeatAck, chunkCookieEcho, chunkCookieAck, chunkError:
			continue
		default:
			if c.kind&skipIfUnknown == 0 {
				return
			}
			continue
		}
		if headerBytes+c.size() > pionReads {
			a.abort(fmt.Errorf("%w for one packet; give the peer's path an MTU of %d at most", ErrTooLong, pionReads))
			return
		}
		if size+c.size() > pionReads {
			a.pass(passed)
			passed, size = nil, headerBytes
		}
		passed, size = append(passed, c), size+c.size()
	}
}

func (a *association) pass(chunks []chunk) {
	if len(chunks) == 0 {
		return
	}
	select {
	case a.packets <- a.header().reply(a.own.tag).packet(chunks...):
	default:
	}
}

// readStreams gathers the streams' messages until pion has stopped, and has given up all that it had.
func (a *association) readStreams() {
	var readers sync.WaitGroup
	for _, s := range a.streams {
		readers.Go(func() { a.readStream(s) })
	}
	if s, err := a.data.AcceptStream(); err == nil { // every stream that was offered is open already
		a.abort(fmt.Errorf("the peer sent on stream %d, and was offered %d", s.StreamIdentifier(), MaxStreams))
	}
	a.end(io.EOF)
	_ = a.data.Close() // stops its timers; a pipe's Close cannot fail
	readers.Wait()
	close(a.messages)
}

func (a *association) readStream(s *pion.Stream) {
	buffer := make([]byte, sendMTU)
	for {
		n, ppid, err := s.ReadSCTP(buffer)
		switch {
		case errors.Is(err, io.ErrShortBuffer) && len(buffer) < MaxMessage:
			buffer = make([]byte, MaxMessage)
		case errors.Is(err, io.ErrShortBuffer):
			a.abort(ErrTooLong)
			return
		case err != nil:
			return
		default:
			a.messages <- Message{s.StreamIdentifier(), uint32(ppid), slices.Clone(buffer[:n])}
		}
	}
}

// watch gives a silent peer up. It counts its own unanswered turns, so that a stall of this process is not taken for the peer's silence.
func (a *association) watch() {
	const turns = int(silentFor / heartbeatEvery)
	tick := time.NewTicker(a.endpoint.patience / time.Duration(turns))
	defer tick.Stop()
	for last, silent := int64(0), 0; silent < turns; {
		select {
		case <-a.done:
			return
		case <-tick.C:
		}
		if heard := a.heardAt.Load(); heard != last {
			last, silent = heard, 0
			continue
		}
		silent++
		a.send(chunk{kind: chunkHeartbeat, value: parameter(parameterHeartbeat, be.AppendUint32(nil, uint32(silent)))})
	}
	a.abort(ErrSilent)
}

// pipe is the association as pion's connection. It needs no deadlines, since Write never waits and Close ends a Read.
type pipe struct{ association *association }

func (pipe) LocalAddr() net.Addr              { return nil }
func (pipe) RemoteAddr() net.Addr             { return nil }
func (pipe) SetDeadline(time.Time) error      { return nil }
func (pipe) SetReadDeadline(time.Time) error  { return nil }
func (pipe) SetWriteDeadline(time.Time) error { return nil }

func (p pipe) Read(into []byte) (int, error) {
	select {
	case packet := <-p.association.packets:
		return copy(into, packet), nil
	case <-p.association.done:
		return 0, io.EOF
	}
}

// Write puts the real ports in place of pion's, which are WebRTC's. It drops pion's HEARTBEATs:
// they lack their mandatory parameter, and Linux aborts an association for that.
func (p pipe) Write(packet []byte) (int, error) {
	if packet[headerBytes] == chunkHeartbeat {
		return len(packet), nil
	}
	a := p.association
	a.header().stamp(packet)
	a.endpoint.link.send(*a.way.Load(), packet)
	return len(packet), nil
}

func (p pipe) Close() error {
	p.association.end(io.EOF)
	return nil
}
