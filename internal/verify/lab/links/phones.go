package links

import (
	"net/netip"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Phones has the host of each crowd whose gateway runs on other hosts, by that gateway's core. Any other crowd is where its gateway is.
type Phones map[session.CoreID]netip.Addr

// RadioAddress returns where a crowd's phones are: on its host, at the port after the last of its gateway's nodes.
func (p Phones) RadioAddress(t *federation.Topology, gateway session.NodeID) netip.AddrPort {
	last := t.Node(gateway.Shard().Node(t.Replicas(gateway.Shard()) - 1)).Address
	host, apart := p[gateway.Core()]
	if !apart {
		host = last.Addr()
	}
	return netip.AddrPortFrom(host, last.Port()+1)
}

// HasMachine is federation.Topology.HasMachine for the crowd of a gateway node.
func (p Phones) HasMachine(t *federation.Topology, gateway session.NodeID) bool {
	host, apart := p[gateway.Core()]
	if !apart {
		return t.HasMachine(gateway)
	}
	for core, other := range p {
		if other == host && core != gateway.Core() {
			return false
		}
	}
	return !host.IsLoopback() && !slices.ContainsFunc(t.Nodes(), func(n session.NodeID) bool { return t.Node(n).Address.Addr() == host })
}
