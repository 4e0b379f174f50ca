package gateway

import "baton/internal/model/session"

// A gateway is where the IMS's hosts and the emergency centres meet the addresses that are derived for them: see federation.IMS.

// enters gives a packet from the data network the form that it has in the federation, and reports whether it may come in.
// Only an edge speaks for a derived address.
func (g *Gateway) enters(ip session.Packet) bool {
	t := g.links.Topology
	if _, from := t.Allocated(ip.Source()); from != session.Internet {
		return false
	}
	_, ok := t.Enter(ip)
	return ok
}

// networkOf returns the network of a phone's packet, and reports whether that may go out. One that may not is not counted.
func (g *Gateway) networkOf(ip session.Packet) (session.Network, bool) {
	t := g.links.Topology
	if ip.Tagged() {
		return t.NetworkFacing(ip.Destination())
	}
	_, to := t.Allocated(ip.Destination())
	return session.Internet, to == session.Internet
}
