// Package sctp carries N2. It uses the kernel's SCTP where there is one, with one address at each end. Elsewhere it runs
// package assoc on a socket, in IP or in UDP (RFC 6951).
package sctp

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/edge/sctp/assoc"
)

// Limits of an association.
const (
	MaxStreams = assoc.MaxStreams
	MaxMessage = assoc.MaxMessage
)

// A peer that is silent is asked every heartbeatEvery, and given up after silentFor. That is long beside any stall of a host,
// because all of a gNB's calls end with its association.
const (
	heartbeatEvery = time.Second
	silentFor      = 10 * time.Second
)

// backlog is how many associations may wait for Accept.
const backlog = 64

// Why an association has ended. One that the peer shut down in order ends with io.EOF, and one aborted here with net.ErrClosed.
var (
	ErrAborted = assoc.ErrAborted
	ErrSilent  = assoc.ErrSilent
	ErrTooLong = assoc.ErrTooLong
)

// Message is one SCTP user message.
type Message = assoc.Message

// Association is an established association. One goroutine may read while another writes.
type Association interface {
	Peer() netip.AddrPort
	// Streams returns how many streams may be written to.
	Streams() uint16
	// Read returns the next message, whose Data is the caller's. After an error the caller must call Abort.
	Read() (Message, error)
	// Write waits while the peer's window is full. It does not keep Data.
	Write(Message) error
	// Abort ends the association, tells the peer, and makes Read and Write return. It may be called again, from any goroutine.
	Abort()
}

// Listener accepts associations.
type Listener interface {
	// Accept fails only once the Listener is of no more use.
	Accept() (Association, error)
	// Transport names the SCTP in use, for a log.
	Transport() string
	// Close stops listening. It may abort the associations, so the caller should end them first. It leaves the memory alone afterwards.
	Close() error
}

// Address is an SCTP endpoint. If UDPPort is not zero, its packets travel in UDP, to that port of the same IP address.
type Address struct {
	netip.AddrPort
	UDPPort uint16
}

// Listen takes associations from the addresses that admit passes, and aborts the rest. It calls admit from a goroutine of its own.
// memory is nil, or MemoryBytes that outlive the process: a Listener aborts the associations that a killed one has left there.
func Listen(at Address, admit func(netip.Addr) bool, memory []byte) (Listener, error) {
	if at.UDPPort == 0 {
		l, err := listenKernel(at.AddrPort, admit)
		if !kernelLacksSCTP(err) {
			return l, err
		}
	}
	return listenUser(at, admit, memory, silentFor)
}

// Dial makes an association from a local address, as a gNB does.
func Dial(ctx context.Context, from netip.Addr, to Address) (Association, error) {
	if to.UDPPort == 0 {
		a, err := dialKernel(ctx, from, to.AddrPort)
		if !kernelLacksSCTP(err) {
			return a, err
		}
	}
	return dialUser(ctx, from, to)
}

func kernelLacksSCTP(err error) bool {
	return errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.ESOCKTNOSUPPORT)
}
