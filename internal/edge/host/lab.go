package host

import (
	"net/netip"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/proxy"
)

// Lab is the lab's surroundings of an edge.
type Lab interface {
	// Bound returns what to bind, to be reached at an address.
	Bound(netip.AddrPort) netip.AddrPort
	// Shape puts the lab's links below the node's own socket, with a priority queue of their own.
	Shape(*udp.Conn) (Socket, error)
	// Watch is given the proxy before its first UE, and the N3 socket, on which it may send from the loop's goroutine.
	Watch(*proxy.Proxy, udp.Socket)
}

// Socket is the node's own socket: a udp.Conn, or one that the lab has shaped.
type Socket interface {
	udp.Socket
	udp.PriorityQueue
	ReadAt() mono.Time
	Counters(into map[string]uint64)
}

// noLab leaves an edge as it is.
type noLab struct{}

func (noLab) Bound(a netip.AddrPort) netip.AddrPort { return a }
func (noLab) Shape(conn *udp.Conn) (Socket, error)  { return conn, nil }
func (noLab) Watch(*proxy.Proxy, udp.Socket)        {}
