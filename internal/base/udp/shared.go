package udp

import "net/netip"

// ListenFloating is Listen at an address that is not the machine's own. It needs CAP_NET_RAW, and a route that brings the datagrams in.
func ListenFloating(addr netip.AddrPort) (*Conn, error) { return newConn(addr, true) }

// Sockets returns the descriptors that another process needs for Adopt: the socket's, and its priority queue's if that is open.
func (c *Conn) Sockets() []int {
	if c.priorityFD < 0 {
		return []int{c.fd}
	}
	return []int{c.fd, c.priorityFD}
}

// Adopt makes a Conn of another's Sockets, and closes them in the end. Each datagram goes to whichever reads it first.
func Adopt(sockets []int) (*Conn, error) {
	c := &Conn{fd: sockets[0], priorityFD: -1, out: new(transmitter)}
	if len(sockets) > 1 {
		c.priorityFD = sockets[1]
	}
	return c, c.prepare()
}
