package federation

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// Addresses returns the IPv4 addresses at which a node is reached, or listens.
func (n *Node) Addresses() []netip.Addr {
	api, _ := ParseEndpoint(n.API)          // a node need have none
	apiHost, _ := netip.ParseAddr(api.Host) // and it may be a name
	return slices.DeleteFunc([]netip.Addr{n.Address.Addr(), n.Listen, apiHost}, func(a netip.Addr) bool { return !a.Is4() })
}

// CheckOutsidePools fails if one of the nodes has an address that a phone could be given.
// It is no part of loading a file, since a pool cannot shrink once its federation has run.
func (t *Topology) CheckOutsidePools(nodes []session.NodeID) error {
	for _, id := range nodes {
		for _, address := range append(t.Node(id).Addresses(), t.MeshAddress(id).Addr()) {
			if c := t.Core(t.AnchorOf(session.AddressOf(address)).Core()); c != nil {
				return fmt.Errorf("the pool of %s holds %v, which is an address of %s; phones need addresses that no machine has", c.Name, address, t.NodeName(id))
			}
		}
	}
	return nil
}

// unroutable has the addresses that no router forwards to a host: "this network", loopback, link-local and multicast.
var unroutable = []Pool{
	{First: netip.MustParseAddr("0.0.0.1"), Size: 1<<24 - 1},
	{First: netip.MustParseAddr("127.0.0.0"), Size: 1 << 24},
	{First: netip.MustParseAddr("169.254.0.0"), Size: 1 << 16},
	{First: netip.MustParseAddr("224.0.0.0"), Size: 1 << 28},
}

// CheckRoutable fails if a range has an address at which no phone could be reached.
func CheckRoutable(ranges []Range) error {
	for _, r := range ranges {
		if slices.ContainsFunc(unroutable, Pool{r.First, r.Size}.Overlaps) {
			return fmt.Errorf("the %d addresses from %v include some that cannot be routed to a phone: those of 0.0.0.0/8, 127.0.0.0/8, 169.254.0.0/16 or 224.0.0.0/4", r.Size, r.First)
		}
	}
	return nil
}

// Block returns the pool's addresses.
func (p Pool) Block() Block { return Block{session.AddressOf(p.First), p.Size} }

func (p Pool) valid() bool {
	return p.First.Is4() && !p.First.IsUnspecified() && p.Size > 0 && uint64(session.AddressOf(p.First))+uint64(p.Size) <= math.MaxUint32
}

// Overlaps reports whether two pools share an address.
func (p Pool) Overlaps(other Pool) bool {
	return p.valid() && other.valid() && p.Block().IPRange().Overlaps(other.Block().IPRange())
}

// Pools returns all of a core's pools: none, unless it is on the ground.
func (c *Core) Pools() []Pool {
	if c.Kind != Ground {
		return nil
	}
	return append([]Pool{c.Pool}, c.MorePools...)
}

// Addresses returns a new set of the addresses in a core's pools.
func (c *Core) Addresses() *netipx.IPSetBuilder {
	var set netipx.IPSetBuilder
	for _, pool := range c.Pools() {
		set.AddRange(pool.Block().IPRange())
	}
	return &set
}

// validatePools checks a ground core's pools, against each other and against those of the ground cores before it.
func (c *Core) validatePools(before []*Core) error {
	pools := c.Pools()
	for i, pool := range pools {
		var err error
		other := slices.IndexFunc(before, func(other *Core) bool { return slices.ContainsFunc(other.Pools(), pool.Overlaps) })
		switch {
		case !pool.valid():
			err = errors.New("a ground core needs a pool: a first IPv4 address and a size that fits after it")
		case other >= 0:
			err = fmt.Errorf("its pool overlaps that of %q", before[other].Name)
		case slices.ContainsFunc(pools[:i], pool.Overlaps):
			err = errors.New("two of its pools overlap")
		default:
			continue
		}
		if i == 0 {
			return yamlfile.At(err, "pool")
		}
		return yamlfile.At(err, "more_pools", i-1)
	}
	return nil
}
