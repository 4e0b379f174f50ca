package tunnel

import (
	"net"
	"net/netip"
	"time"

	"baton/internal/model/federation"
)

// A core sends to the address that it last heard the phone from. So a phone on a real network speaks
// at once when its own address changes, and often enough for a NAT to remember it, or for the core to learn its new mapping.
//
// keepAlive is half of the 30 s for which Linux and many routers keep a UDP mapping.
const keepAlive = 15 * time.Second

// sourceFor returns the address that this machine would send to a node from, or an invalid one if it has no route. It sends nothing.
func sourceFor(node netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(node))
	if err != nil {
		return netip.Addr{}
	}
	defer func() { _ = conn.Close() }() // nothing was written
	local, _ := conn.LocalAddr().(*net.UDPAddr)
	return local.AddrPort().Addr().Unmap()
}

// lookAtAddress notes a change in this machine's address towards the node that last served the phone.
func (h *handset) lookAtAddress() {
	way := h.way.Load()
	if way == nil {
		return
	}
	source := sourceFor(way.node)
	if h.device.Has(source) { // that is no way
		source = netip.Addr{}
	}
	if source != way.source && h.way.CompareAndSwap(way, &underlay{way.node, source}) && source.IsValid() {
		h.Log.Printf("this machine now reaches the core from %v", source)
		h.readdressed.Store(true)
		h.loop.Socket.Wake()
	}
}

// keepWays keeps the phone's own datagrams out of its interface.
func (h *handset) keepWays() {
	err := h.device.Bypass(*h.covered.Load())
	if err != nil && err.Error() != h.wayTrouble {
		h.wayTrouble = err.Error()
		h.Log.Printf("the routes of %s swallow the way to a node, and it cannot make another: %v", h.Place.Name, err)
	}
}

// underlay is the two ends of the phone's way to its core.
type underlay struct {
	node   netip.AddrPort
	source netip.Addr
}

func underlayTo(node *federation.Node) *underlay {
	return &underlay{node.Address, sourceFor(node.Address)}
}
