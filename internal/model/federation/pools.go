package federation

import (
	"fmt"
	"net/netip"
	"slices"

	"baton/internal/model/session"
)

// Addresses returns the IPv4 addresses at which a node is reached, or listens.
func (n *Node) Addresses() []netip.Addr {
	api, _ := ParseEndpoint(n.API)          // a node need have none
	apiHost, _ := netip.ParseAddr(api.Host) // and it may be a name
	return slices.DeleteFunc([]netip.Addr{n.Address.Addr(), n.Listen, apiHost}, func(a netip.Addr) bool { return !a.Is4() })
}

// CheckOutsidePools fails if one of the nodes has an address that a phone could be given.
// It is no part of loading a file, since a pool cannot change once its federation has run.
func (t *Topology) CheckOutsidePools(nodes []session.NodeID) error {
	for _, id := range nodes {
		for _, address := range t.Node(id).Addresses() {
			for _, ground := range t.Grounds {
				if c := t.Core(ground); c.Pool.block().Contains(session.AddressOf(address)) {
					return fmt.Errorf("the pool of %s holds %v, which is an address of %s; phones need addresses that no machine has", c.Name, address, t.NodeName(id))
				}
			}
		}
	}
	return nil
}
