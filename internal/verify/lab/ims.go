package lab

import (
	"fmt"
	"net/netip"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/scenario"
)

// diameterNodes returns the nodes that take Rx, each at a port of its own: those of the first shard, if any group has `ims: true`.
func diameterNodes(p *scenario.Plan, t *federation.Topology) (nodes []session.NodeID) {
	first := session.CoreID(1).Shard(0)
	for replica := 0; p.HasIMS() && replica < t.Replicas(first); replica++ {
		nodes = append(nodes, first.Node(replica))
	}
	return nodes
}

// describeIMS returns the IMS of a plan, once every node has an address. Each crowd is a P-CSCF, and its far ends are media relays.
func describeIMS(p *scenario.Plan, t *federation.Topology, phones links.Phones, firstPort int) (ims federation.IMS) {
	if !p.HasIMS() {
		return ims
	}
	ims.PCSCF = []netip.Addr{(scenario.EmergencyCentre(p.Crowds[0].FarEnds) + 1).Addr()}
	pools := session.AddressOf(firstPool) - 1
	ims.Addresses = new(netip.PrefixFrom((pools ^ scenario.IMSBits).Addr(), 6))
	ims.EmergencyAddresses = new(netip.PrefixFrom((pools ^ scenario.IMSBits<<1).Addr(), 6))
	for i, id := range diameterNodes(p, t) {
		at := netip.AddrPortFrom(t.Node(id).Address.Addr(), uint16(firstPort+i))
		ims.Diameter.Listen = append(ims.Diameter.Listen, federation.DiameterListener{Node: t.NodeName(id), At: at})
	}
	for i, crowd := range p.Crowds {
		from := phones.RadioAddress(t, crowd.Gateway.Shard(0).Node(0)).Addr()
		ims.Hosts = append(ims.Hosts, crowd.FarEnds)
		ims.Diameter.Peers = append(ims.Diameter.Peers, federation.DiameterPeer{Host: fmt.Sprint("crowd-", i), Role: federation.PCSCF, Address: from, TrustedLink: true})
	}
	return ims
}
