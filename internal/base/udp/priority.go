package udp

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
)

// Priority is the bit of a datagram's second byte that asks its receiver to read it ahead of users' packets. Unlike a Mark, it means
// nothing to routers. It is only a hint: a receiver must take any datagram from either of its queues.
const Priority = 1 << priorityShift

const priorityShift = 5

// HasPriority reports whether a datagram has that bit.
func HasPriority(datagram []byte) bool { return len(datagram) > 1 && datagram[1]&Priority != 0 }

// PriorityQueue is where a socket keeps the datagrams that have Priority. An arrival there ends the wait of the socket's Read.
type PriorityQueue interface {
	// ReadPriority returns a bounded batch, which is valid until the next call. It never waits.
	ReadPriority() []Datagram
}

// Steering is a classic BPF program. It is given the payload of a datagram, or those of a whole run, and returns 1 for the priority queue or else 0.
type Steering []unix.SockFilter

var byPriorityBit = Steering{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: Priority},
	{Code: unix.BPF_ALU | unix.BPF_RSH | unix.BPF_K, K: priorityShift},
	{Code: unix.BPF_RET | unix.BPF_A},
}

// OpenPriorityQueue gives the datagrams that have Priority a kernel buffer of their own, so that no flood of others delays or displaces them.
func (c *Conn) OpenPriorityQueue() error { return c.OpenQueueFor(byPriorityBit) }

// OpenQueueFor is OpenPriorityQueue for another protocol's datagrams.
//
// The queue is a second socket at the same address. Listen binds without SO_REUSEPORT, so it still fails in any other process.
func (c *Conn) OpenQueueFor(steering Steering) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a priority queue at UDP %v: %w", c.local, err)
	}
	err = errors.Join(
		unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		c.bind(fd, c.local),
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(steering)), Filter: &steering[0]}),
	)
	if err != nil {
		return fmt.Errorf("open a priority queue at UDP %v: %w", c.local, errors.Join(err, unix.Close(fd)))
	}
	c.priorityFD = fd
	return nil
}

// ReadPriority implements PriorityQueue. Until OpenPriorityQueue it returns nothing, and Read returns all.
func (c *Conn) ReadPriority() []Datagram {
	if c.priorityFD < 0 {
		return nil
	}
	return c.priority.receive(c.priorityFD)
}

// PriorityReadAt is ReadAt for ReadPriority.
func (c *Conn) PriorityReadAt() mono.Time { return c.priority.readAt }

// PriorityOverflows counts the times that the kernel has had no room in that queue, before the latest datagram that has been read there. It wraps.
func (c *Conn) PriorityOverflows() uint32 { return c.priority.overflows }
