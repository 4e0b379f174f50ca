package sctp

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/edge/sctp/assoc"
)

// Association is one that has been dialled. One goroutine may read while another writes.
type Association interface {
	// Streams returns how many streams may be written to.
	Streams() uint16
	// Read returns the next message, whose Data is the caller's. After an error the caller must call Abort.
	Read() (Message, error)
	// Write waits while the peer's window is full. It does not keep Data.
	Write(Message) error
	// Abort ends the association, tells the peer, and makes Read and Write return. It may be called again, from any goroutine.
	Abort()
}

// dialled runs an Endpoint with one association. One goroutine reads the link. Another sends, so that what is written meanwhile shares packets.
type dialled struct {
	link          *Link
	stopListening func()
	due           chan struct{}
	closed        sync.Once

	mu       sync.Mutex
	changed  sync.Cond
	endpoint *assoc.Endpoint
	state    *assoc.Association
}

// Dial makes an association from a local address, as a gNB does.
func Dial(ctx context.Context, from netip.Addr, to Address) (Association, error) {
	link, port, err := openAnyPort(from, to.UDPPort != 0)
	if err != nil {
		return nil, err
	}
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // it never fails
	d := &dialled{link: link, due: make(chan struct{}, 1), endpoint: assoc.NewEndpoint(mono.Now(), port, secret, assoc.Patience)}
	d.changed.L, d.state = &d.mu, d.endpoint.Dial(mono.Now(), to.AddrPort, to.UDPPort)
	if d.stopListening, err = Listen(link.sockets[0], func() { link.Read(math.MaxInt, d.take) }); err != nil {
		return nil, errors.Join(err, link.Close())
	}
	go d.send()
	keep := context.AfterFunc(ctx, d.Abort)
	d.mu.Lock()
	for d.state.IsDialling() {
		d.changed.Wait()
	}
	err = d.state.Err()
	d.mu.Unlock()
	if !keep() {
		err = fmt.Errorf("%v does not answer SCTP: %w", to.Addr(), ctx.Err())
	}
	if err != nil {
		d.Abort()
		return nil, err
	}
	return d, nil
}

// openAnyPort returns the SCTP port too. In UDP that is the UDP port, which no other association from the address can have.
func openAnyPort(from netip.Addr, inUDP bool) (*Link, uint16, error) {
	const firstDynamicPort = 49152
	if !inUDP {
		port := firstDynamicPort + mathrand.N[uint16](1<<14)
		link, err := Open(Address{AddrPort: netip.AddrPortFrom(from, port)})
		return link, port, err
	}
	var o opening
	at := Address{AddrPort: netip.AddrPortFrom(from, 0)}
	if o.udp(at, false); o.err == nil {
		var bound unix.Sockaddr
		if bound, o.err = unix.Getsockname(o.sockets[0]); o.err == nil {
			at.UDPPort = uint16(bound.(*unix.SockaddrInet4).Port)
		}
	}
	link, err := o.link(at)
	return link, at.UDPPort, err
}

func (d *dialled) take(way netip.AddrPort, packet []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.endpoint.Receive(mono.Now(), way, packet, nil)
	d.flushSoon()
}

func (d *dialled) flushSoon() {
	select {
	case d.due <- struct{}{}:
	default:
	}
}

// send runs until the association has ended.
func (d *dialled) send() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ended := false; !ended; {
		select {
		case <-d.due:
		case <-timer.C:
		}
		d.mu.Lock()
		timer.Reset(d.flush().Sub(mono.Now()))
		ended = d.state.Err() != nil
		d.mu.Unlock()
	}
}

// flush sends what is due, and wakes those that wait. It returns when more will be due.
func (d *dialled) flush() mono.Time {
	defer d.changed.Broadcast()
	return d.endpoint.Flush(mono.Now(), d.link.Send)
}

func (d *dialled) Streams() uint16 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.state.Streams()
}

func (d *dialled) Read() (Message, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		if m, ok := d.state.Read(); ok {
			if d.state.OwesSack() {
				d.flushSoon()
			}
			return m, nil
		}
		if err := d.state.Err(); err != nil {
			return Message{}, err
		}
		d.changed.Wait()
	}
}

func (d *dialled) Write(m Message) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.state.Unacknowledged() >= assoc.Window {
		d.changed.Wait()
	}
	err := d.state.Write(m)
	for ; errors.Is(err, assoc.ErrNotReady); err = d.state.Write(m) {
		d.changed.Wait()
	}
	d.flushSoon()
	return err
}

func (d *dialled) Abort() {
	d.closed.Do(func() {
		d.stopListening()
		d.mu.Lock()
		defer d.mu.Unlock()
		d.state.Abort()
		d.flush()
		d.flushSoon()
		_ = d.link.Close() // it has no other use
	})
}
