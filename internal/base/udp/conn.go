package udp

import (
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// bufferBytes is the kernel buffer asked for in each direction. The kernel
// grants at most net.core.rmem_max and wmem_max.
const bufferBytes = 16 << 20

// Conn is the real Socket, for Linux and IPv4. It bypasses Go's network poller,
// which would wake a thread for every datagram that arrives.
type Conn struct {
	fd      int
	local   netip.AddrPort
	floats  bool // see ListenFloating
	in      receiver
	out     *transmitter
	courier *Courier // or nil
	held    held     // for that

	priorityFD int // or -1: see OpenPriorityQueue
	priority   receiver

	watched, polled []unix.PollFd
	stirred         bool // see Stirred

	waits     bool // it has waited, and counts among the waiters
	usualWait time.Duration
	stayedAt  time.Duration // see cpu.Stay
	parking   *parking      // nil until it is needed
	woken     atomic.Bool   // a Wake that no Read has answered yet
	polling   atomic.Bool   // Wake must ring the bell to be noticed
	bell      int           // an eventfd
	closing   sync.RWMutex
	closed    bool
}

// message is the kernel's struct mmsghdr.
type message struct {
	unix.Msghdr
	length uint32
}

// Listen opens a socket on addr. Port zero picks a free port.
func Listen(addr netip.AddrPort) (*Conn, error) { return newConn(addr, false) }

func newConn(addr netip.AddrPort, floats bool) (*Conn, error) {
	if !addr.Addr().Is4() {
		return nil, fmt.Errorf("listen on UDP %v: not an IPv4 address", addr)
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("listen on UDP %v: %w", addr, err)
	}
	c := &Conn{fd: fd, floats: floats, priorityFD: -1, out: new(transmitter)}
	if err := c.open(addr); err != nil {
		return nil, fmt.Errorf("listen on UDP %v: %w", addr, errors.Join(err, unix.Close(fd)))
	}
	return c, nil
}

func (c *Conn) bind(fd int, addr netip.AddrPort) error {
	if c.floats {
		if err := unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1); err != nil {
			return err
		}
	}
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1),
		unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1),
		// A router before a still narrower path then fragments, where it would drop and perhaps not say so.
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT),
		unix.Bind(fd, &unix.SockaddrInet4{Addr: addr.Addr().As4(), Port: int(addr.Port())}),
	)
}

func (c *Conn) open(addr netip.AddrPort) error {
	if err := c.bind(c.fd, addr); err != nil {
		return err
	}
	return c.prepare()
}

// prepare follows the binding of the socket.
func (c *Conn) prepare() error {
	bound, err := unix.Getsockname(c.fd)
	if err != nil {
		return err
	}
	at := bound.(*unix.SockaddrInet4)
	c.local = netip.AddrPortFrom(netip.AddrFrom4(at.Addr), uint16(at.Port))
	c.bell, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	return err
}

// LocalAddr returns the address that the socket is bound to.
func (c *Conn) LocalAddr() netip.AddrPort { return c.local }

// Close releases the socket. Afterwards Send, Flush and Wake do nothing, and Read returns nothing.
func (c *Conn) Close() error {
	c.closing.Lock()
	defer c.closing.Unlock()
	if c.closed {
		return nil
	}
	err := errors.Join(unix.Close(c.fd), unix.Close(c.bell))
	if c.priorityFD >= 0 {
		err = errors.Join(err, unix.Close(c.priorityFD))
	}
	if c.parking != nil {
		err, c.parking = errors.Join(err, c.parking.close()), nil
	}
	if c.waits {
		waiters.Add(-1)
	}
	c.closed, c.fd, c.priorityFD, c.bell = true, -1, -1, -1
	return err
}

// Counters adds the socket's counters. Call it from the goroutine that drives the socket.
func (c *Conn) Counters(into map[string]uint64) {
	defer c.courier.exclude()()
	into["udp_datagrams_sent"] += c.out.sent
	into["udp_datagrams_refused"] += c.out.refused
	into["udp_datagrams_received"] += c.in.received + c.priority.received
	into["udp_receive_overflows"] += uint64(c.in.overflows)
	into["udp_priority_overflows"] += uint64(c.priority.overflows)
}

// swapPort converts a port between host and network byte order.
func swapPort(port uint16) uint16 {
	if one := uint16(1); *(*byte)(unsafe.Pointer(&one)) == 0 {
		return port
	}
	return bits.ReverseBytes16(port)
}
