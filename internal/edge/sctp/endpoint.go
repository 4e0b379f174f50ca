package sctp

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	maxAssociations = 1024
	backlog         = 64
)

// endpoint is one SCTP port in user space. It listens, or else it has the one association that it dialled.
// One goroutine reads the link, checks each packet, and hands it to its association.
type endpoint struct {
	link      link
	transport string
	port      uint16
	secret    [32]byte // of cookies
	patience  time.Duration
	admit     func(netip.Addr) bool // nil unless it listens
	accepted  chan *association
	answers   chan *arrival // to the handshake of an endpoint that dials
	done      chan struct{}
	failure   error // of the link; set before done is closed

	mu           sync.Mutex
	associations map[netip.AddrPort]*association // by the peer's IP address and SCTP port
	memory       []byte                          // see leftovers.go
}

// arrival is a packet whose checksum and port are right.
type arrival struct {
	header
	chunks     []chunk
	peer, from netip.AddrPort // with the SCTP port, and with the link's
}

func openEndpoint(at Address, overUDP bool, patience time.Duration) (*endpoint, error) {
	e := &endpoint{port: at.Port(), patience: patience, done: make(chan struct{}), associations: map[netip.AddrPort]*association{}}
	_, _ = rand.Read(e.secret[:]) // it never fails
	var err error
	if overUDP {
		e.transport = "SCTP in UDP"
		e.link, err = openUDP(netip.AddrPortFrom(at.Addr(), at.UDPPort))
	} else {
		e.transport = "SCTP in user space"
		e.link, err = openIP(at.Addr())
	}
	return e, err
}

func listenUser(at Address, admit func(netip.Addr) bool, memory []byte, patience time.Duration) (Listener, error) {
	e, err := openEndpoint(at, at.UDPPort != 0, patience)
	if err != nil {
		return nil, err
	}
	e.admit, e.accepted, e.memory = admit, make(chan *association, backlog), memory
	e.abortLeftovers()
	go e.run()
	return e, nil
}

func dialUser(ctx context.Context, from netip.Addr, to Address) (Association, error) {
	const firstDynamicPort = 49152
	e, err := openEndpoint(Address{AddrPort: netip.AddrPortFrom(from, firstDynamicPort+mathrand.N[uint16](1<<14))}, to.UDPPort != 0, silentFor)
	if err != nil {
		return nil, err
	}
	if udp, ok := e.link.(udpLink); ok { // no other association from this address can have the same
		e.port = udp.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	}
	e.answers = make(chan *arrival, 1)
	go e.run()
	a, err := e.connect(ctx, to)
	if err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return a, nil
}

func (e *endpoint) Transport() string { return e.transport }

func (e *endpoint) Accept() (Association, error) {
	select {
	case a := <-e.accepted:
		return a, nil
	case <-e.done:
		return nil, e.failure
	}
}

func (e *endpoint) Close() error {
	for _, a := range e.all() {
		a.Abort()
	}
	err := e.link.Close()
	<-e.done
	return err
}

func (e *endpoint) all() []*association {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Values(e.associations))
}

func (e *endpoint) find(peer netip.AddrPort) *association {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.associations[peer]
}

func (e *endpoint) admits(peer netip.Addr) bool {
	e.mu.Lock()
	full := len(e.associations) >= maxAssociations
	e.mu.Unlock()
	return !full && e.admit(peer)
}

func (e *endpoint) forget(a *association) {
	e.mu.Lock()
	delete(e.associations, a.peer)
	clear(a.slot)
	e.mu.Unlock()
	if e.admit == nil {
		_ = e.link.Close() // it has no other use
	}
}

func (e *endpoint) run() {
	buffer := make([]byte, 1<<16)
	for {
		n, from, err := e.link.receive(buffer)
		if err != nil {
			e.failure = err
			break
		}
		if n >= headerBytes && be.Uint16(buffer[2:]) == e.port {
			e.take(slices.Clone(buffer[:n]), from)
		}
	}
	for _, a := range e.all() {
		a.end(e.failure)
	}
	close(e.done)
}

func (e *endpoint) take(packet []byte, from netip.AddrPort) {
	h, chunks, ok := parse(packet)
	if !ok {
		return
	}
	in := &arrival{h, chunks, netip.AddrPortFrom(from.Addr(), h.source), from}
	a, listens := e.find(in.peer), e.admit != nil
	switch {
	case listens && chunks[0].kind == chunkInit:
		e.answerInit(in)
	case listens && chunks[0].kind == chunkCookieEcho:
		if a := e.takeCookie(in, a); a != nil {
			a.take(in)
		}
	case a != nil:
		a.take(in)
	case listens:
		e.answerStray(in)
	default:
		select {
		case e.answers <- in:
		default:
		}
	}
}

// answerStray answers a packet of no association (RFC 9260 clause 8.4). It is how a gNB learns that the edge has restarted.
func (e *endpoint) answerStray(in *arrival) {
	answer := chunk{kind: chunkAbort, flags: flagReflected}
	for _, c := range in.chunks {
		switch c.kind {
		case chunkAbort, chunkShutdownComplete, chunkCookieAck, chunkError:
			return
		case chunkShutdownAck:
			answer.kind = chunkShutdownComplete
		}
	}
	e.link.send(in.from, in.reply(in.tag).packet(answer))
}
