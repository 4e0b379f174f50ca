package sctp

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp/assoc"
)

// endpoint runs an assoc.Endpoint on a link. It listens, or else it has the one association that it dialled.
// One goroutine reads the link. Another sends, so that what is written meanwhile shares packets.
type endpoint struct {
	link      link
	transport string
	port      uint16
	admit     func(netip.Addr) bool // nil unless it listens
	accepted  chan *association
	due       chan struct{}
	done      chan struct{}
	failure   error // of the link; set before done is closed

	mu           sync.Mutex
	state        *assoc.Endpoint
	associations []*association
	memory       []byte // see leftovers.go
}

// openEndpoint takes a port of zero for any.
func openEndpoint(at Address, overUDP bool, patience time.Duration) (*endpoint, error) {
	const firstDynamicPort = 49152
	e := &endpoint{port: at.Port(), due: make(chan struct{}, 1), done: make(chan struct{})}
	var err error
	if overUDP {
		e.transport = "SCTP in UDP"
		e.link, err = openUDP(netip.AddrPortFrom(at.Addr(), at.UDPPort))
	} else {
		e.transport = "SCTP in user space"
		e.link, err = openIP(at.Addr())
	}
	switch {
	case err != nil:
		return nil, err
	case e.port != 0:
	case overUDP: // no other association from this address can have the same
		e.port = e.link.(udpLink).LocalAddr().(*net.UDPAddr).AddrPort().Port()
	default:
		e.port = firstDynamicPort + mathrand.N[uint16](1<<14)
	}
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // it never fails
	e.state = assoc.NewEndpoint(mono.Now(), e.port, secret, patience)
	return e, nil
}

func listenUser(at Address, admit func(netip.Addr) bool, memory []byte, patience time.Duration) (Listener, error) {
	e, err := openEndpoint(at, at.UDPPort != 0, patience)
	if err != nil {
		return nil, err
	}
	e.admit, e.accepted, e.memory = admit, make(chan *association, backlog), memory
	e.abortLeftovers()
	e.start()
	return e, nil
}

func dialUser(ctx context.Context, from netip.Addr, to Address) (Association, error) {
	e, err := openEndpoint(Address{AddrPort: netip.AddrPortFrom(from, 0)}, to.UDPPort != 0, silentFor)
	if err != nil {
		return nil, err
	}
	a := e.add(e.state.Dial(mono.Now(), to.AddrPort, to.UDPPort))
	e.start()
	keep := context.AfterFunc(ctx, a.Abort)
	e.mu.Lock()
	for a.state.IsDialling() {
		a.changed.Wait()
	}
	err = a.state.Err()
	e.mu.Unlock()
	if !keep() {
		err = fmt.Errorf("%v does not answer SCTP: %w", to.Addr(), ctx.Err())
	}
	if err != nil {
		a.Abort()
		return nil, err
	}
	return a, nil
}

func (e *endpoint) add(state *assoc.Association) *association {
	a := &association{endpoint: e, state: state, changed: sync.Cond{L: &e.mu}, slot: e.remember(state)}
	e.associations = append(e.associations, a)
	return a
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
	e.abortAll()
	err := e.link.Close()
	<-e.done
	return err
}

func (e *endpoint) abortAll() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, a := range e.associations {
		a.state.Abort()
	}
	e.flush()
}

func (e *endpoint) start() {
	go e.receive()
	go e.send()
}

func (e *endpoint) receive() {
	buffer := make([]byte, 1<<16)
	for {
		n, way, err := e.link.receive(buffer)
		if err != nil {
			e.failure = err
			e.abortAll()
			close(e.done)
			return
		}
		e.take(way, buffer[:n])
	}
}

func (e *endpoint) take(way netip.AddrPort, packet []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if made := e.state.Receive(mono.Now(), way, packet, e.admit); made != nil {
		select {
		case e.accepted <- e.add(made):
		default:
			made.Abort()
		}
	}
	e.flushSoon()
}

func (e *endpoint) flushSoon() {
	select {
	case e.due <- struct{}{}:
	default:
	}
}

func (e *endpoint) send() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-e.done:
			return
		case <-e.due:
		case <-timer.C:
		}
		e.mu.Lock()
		next := e.flush()
		e.mu.Unlock()
		timer.Reset(next.Sub(mono.Now()))
	}
}

// flush sends what is due, and wakes those that wait for an association. It returns when more will be due.
func (e *endpoint) flush() mono.Time {
	next := e.state.Flush(mono.Now(), e.link.send)
	e.associations = slices.DeleteFunc(e.associations, func(a *association) bool {
		a.changed.Broadcast()
		ended := a.state.Err() != nil
		if ended {
			clear(a.slot)
		}
		return ended
	})
	return next
}
