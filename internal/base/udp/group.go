package udp

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Group is a Socket that can share its port with others, each for a goroutine of its own.
// They send from the same address, so peers and firewalls see one socket.
type Group interface {
	Socket
	// Split opens that many more sockets. Call it once, before anything else.
	Split(others int) ([]Socket, error)
	// Steer has the kernel put each datagram in the socket that its Slot picks, or else all in this one, as it does at first.
	// A network card may join datagrams of different slots, so a reader can get any. Call it from the goroutine that reads this socket.
	Steer(on bool) error
}

// Split implements Group. The first socket was bound without SO_REUSEPORT, so no other process has the port.
func (c *Conn) Split(others int) ([]Socket, error) {
	var sockets []Socket
	err := unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	for err == nil && len(sockets) < others {
		var other *Conn
		if other, err = openOn(c.local, true); err == nil {
			sockets, err = append(sockets, other), c.attach(0)
		}
	}
	if err != nil {
		for _, s := range sockets {
			err = errors.Join(err, s.Close())
		}
		return nil, fmt.Errorf("share UDP %v among %d sockets: %w", c.local, 1+others, err)
	}
	c.others = others
	return sockets, nil
}

// Steer implements Group.
func (c *Conn) Steer(on bool) error {
	steered := 0
	if on {
		steered = c.others
	}
	if err := c.attach(steered); err != nil {
		return fmt.Errorf("steer datagrams among the sockets of UDP %v: %w", c.local, err)
	}
	open.Add(int64(steered - c.steered))
	c.steered = steered
	return nil
}

// attach gives the kernel Slot.Among in classic BPF, which needs no privilege. Sockets are numbered as they were bound.
func (c *Conn) attach(others int) error {
	const alu = unix.BPF_ALU | unix.BPF_K
	program := []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}}
	if others > 0 {
		program = []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 1},
			{Code: alu | unix.BPF_AND, K: slotMask},
			{Code: alu | unix.BPF_RSH, K: slotShift},
			{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jt: 3}, // slot zero
			{Code: alu | unix.BPF_SUB, K: 1},
			{Code: alu | unix.BPF_MOD, K: uint32(others)},
			{Code: alu | unix.BPF_ADD, K: 1},
			{Code: unix.BPF_RET | unix.BPF_A},
		}
	}
	return unix.SetsockoptSockFprog(c.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
