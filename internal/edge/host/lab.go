package host

import (
	"net/netip"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
)

// Lab is the lab's surroundings of an edge.
type Lab interface {
	// Bound returns what to bind, to be reached at an address.
	Bound(netip.AddrPort) netip.AddrPort
	// Shape puts the lab's links below the node's own socket, with a priority queue of their own.
	Shape(*udp.Conn) (Socket, error)
	// Watch is given each lane's proxy and records each time that the process begins to serve, and N3, on which it may send within a turn.
	Watch(records.Lane, *proxy.Proxy, *records.Store, udp.Sender)
	// Cut reports whether a member of a pair is to hear nobody, and be heard by nobody. Any goroutine may call it.
	Cut() bool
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

func (noLab) Bound(a netip.AddrPort) netip.AddrPort                        { return a }
func (noLab) Shape(conn *udp.Conn) (Socket, error)                         { return conn, nil }
func (noLab) Watch(records.Lane, *proxy.Proxy, *records.Store, udp.Sender) {}
func (noLab) Cut() bool                                                    { return false }
