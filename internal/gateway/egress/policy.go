package egress

import (
	"net/netip"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Policy says where phones may send. They may reach any public address beyond the machine, and nothing else unless it is named.
type Policy struct {
	Topology *federation.Topology
	Routes   []netip.Prefix // of the gateway's core
	Reach    []netip.Prefix // that its operator has opened besides
}

var (
	// private are the networks of RFC 1918, RFC 6598 and RFC 3927. A cloud's metadata service is in the last.
	private = prefixes("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "169.254.0.0/16")
	// martian are the addresses that no router forwards to.
	martian    = prefixes("0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/3")
	everywhere = netip.MustParsePrefix("0.0.0.0/0")
)

// narrowEnough is the length of the widest prefix that names an address on loopback. Wider ones stand for the whole internet.
const narrowEnough = 8

func prefixes(texts ...string) (list []netip.Prefix) {
	for _, text := range texts {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}

// holding returns the length of the narrowest of some prefixes that has an address, or -1.
func holding(list []netip.Prefix, a netip.Addr) int {
	bits := -1
	for _, p := range list {
		if p.Contains(a) {
			bits = max(bits, p.Bits())
		}
	}
	return bits
}

// opened returns what has been opened for a packet. The IMS's hosts are only for IMS and emergency sessions, unless they are emergency destinations.
func (p *Policy) opened(ofIMS bool, to netip.Addr) []netip.Prefix {
	if !ofIMS && p.Topology.ExemptionOf(session.AddressOf(to)) != session.Emergency {
		return p.Reach
	}
	return slices.Concat(p.Reach, p.Topology.Access.IMS.AllHosts())
}

// isOfIMS reports whether a phone's address is that of an IMS or an emergency session.
func (p *Policy) isOfIMS(from session.Address) bool {
	_, n := p.Topology.Allocated(from)
	return n != session.Internet
}

// allowsBeyond reports whether phones may send to an address that is not the machine's. A route names a private one only if it lies within that private network.
func (p *Policy) allowsBeyond(ofIMS bool, a netip.Addr) bool {
	return holding(martian, a) < 0 && (holding(p.Routes, a) >= holding(private, a) || holding(p.opened(ofIMS, a), a) >= 0)
}

// allowsOwn reports whether phones may send to an address of the machine. One that is on a link is the machine's place in that
// network, so it must be named alone. One that is on loopback, or on the gateway's interface, is a service, and may be named with its network.
func (p *Policy) allowsOwn(ofIMS bool, a netip.Addr, service bool) bool {
	named := holding(slices.Concat(p.Routes, p.opened(ofIMS, a)), a)
	return holding(martian, a) < 0 && (named == a.BitLen() || service && named >= narrowEnough)
}
