package federation

import (
	"net/netip"
	"slices"

	"go4.org/netipx"

	"baton/internal/model/session"
)

// Block is a run of addresses.
type Block struct {
	First session.Address
	Size  uint32
}

// Contains reports whether a is in the block.
func (b Block) Contains(a session.Address) bool { return uint32(a-b.First) < b.Size }

// part returns the stretch between from/whole and to/whole of the block.
func (b Block) part(from, to, whole uint64) Block {
	lo, hi := uint64(b.Size)*from/whole, uint64(b.Size)*to/whole
	return Block{b.First + session.Address(lo), uint32(hi - lo)}
}

// IPRange returns the addresses of a block that is not empty.
func (b Block) IPRange() netipx.IPRange {
	return netipx.IPRangeFrom(b.First.Addr(), (b.First + session.Address(b.Size-1)).Addr())
}

type route struct {
	prefix netip.Prefix
	nodes  []session.NodeID // of every gateway with this route, in file order
}

func (t *Topology) index(c *Core) {
	for replica := range t.Replicas(c.ID.Shard(0)) {
		id := c.ID.Shard(0).Node(replica)
		if c.Kind == Gateway && !t.Node(id).Retire {
			t.indexGateway(id, c.Routes)
		}
	}
	if c.Kind != Ground {
		return
	}
	t.Grounds = append(t.Grounds, c.ID)
	t.GroundShards = append(t.GroundShards, c.ShardIDs()...)
	if t.FirstShard(c.ID) != 0 {
		t.RunningGrounds = append(t.RunningGrounds, c.ID)
	}
}

func (t *Topology) indexGateway(id session.NodeID, routes []netip.Prefix) {
	t.gateways = append(t.gateways, id)
	for _, prefix := range routes {
		i := slices.IndexFunc(t.routes, func(r route) bool { return r.prefix == prefix.Masked() })
		if i < 0 {
			i, t.routes = len(t.routes), append(t.routes, route{prefix: prefix.Masked()})
		}
		t.routes[i].nodes = append(t.routes[i].nodes, id)
	}
}

// GatewaysInService returns the gateway nodes that are not retired, in file order. The caller must not change the list.
func (t *Topology) GatewaysInService() []session.NodeID { return t.gateways }

// stretch is the addresses from first up to the next stretch. They have one anchor, or none, and one longest route.
type stretch struct {
	first    session.Address
	anchor   session.ShardID
	second   session.ShardID
	gateways []session.NodeID
	route    Peer
}

// divide cuts the address space wherever a pool or a route begins or ends. The routes must be in order.
func (t *Topology) divide() {
	cuts := []session.Address{0}
	for _, r := range t.layout.Ranges {
		cuts = append(cuts, r.Block().First, r.Block().First+session.Address(r.Size))
	}
	for _, r := range t.routes {
		cuts = append(cuts, session.AddressOf(r.prefix.Addr()), session.AddressOf(netipx.PrefixLastIP(r.prefix))+1)
	}
	slices.Sort(cuts)
	for _, first := range slices.Compact(cuts) {
		s := stretch{first: first}
		pool := slices.IndexFunc(t.layout.Ranges, func(r Range) bool { return r.Block().Contains(first) })
		if pool >= 0 {
			s.anchor, s.second = t.layout.Ranges[pool].Anchor(), t.layout.Ranges[pool].Second.ID()
		}
		longest := slices.IndexFunc(t.routes, func(r route) bool { return r.prefix.Contains(first.Addr()) })
		if longest >= 0 {
			r := t.routes[longest]
			s.gateways, s.route = r.nodes, Peer(session.AddressOf(r.prefix.Addr()))<<8|Peer(r.prefix.Bits()+1)
		}
		t.stretches = append(t.stretches, s)
	}
}

// Rerouted returns the first address of each stretch, outside the pools, that has other gateway nodes in next.
func (t *Topology) Rerouted(next *Topology) (firsts []session.Address) {
	for _, s := range slices.Concat(t.stretches, next.stretches) {
		if s.anchor == 0 && !slices.Equal(t.GatewayNodes(s.first), next.GatewayNodes(s.first)) {
			firsts = append(firsts, s.first)
		}
	}
	return firsts
}

// stretchOf is asked for every packet, several times.
func (t *Topology) stretchOf(a session.Address) *stretch {
	s := t.stretches
	for len(s) > 1 {
		half := len(s) / 2
		if s[half].first <= a {
			s = s[half:]
		} else {
			s = s[:half]
		}
	}
	return &s[0]
}

// AnchorOf returns the shard that anchors an address, or zero if it is in no pool.
func (t *Topology) AnchorOf(a session.Address) session.ShardID { return t.stretchOf(a).anchor }

// WayTo returns AnchorOf an address, and its GatewayNodes.
func (t *Topology) WayTo(a session.Address) (session.ShardID, []session.NodeID) {
	s := t.stretchOf(a)
	return s.anchor, s.gateways
}

// PoolsOf returns the addresses that a shard anchors, oldest first.
func (t *Topology) PoolsOf(s session.ShardID) (blocks []Block) {
	for _, r := range t.layout.Ranges {
		if r.Anchor() == s {
			blocks = append(blocks, r.Block())
		}
	}
	return blocks
}

// GatewayNodes returns the nodes of the gateways with the longest route to a, in file order. The caller must not change the list.
func (t *Topology) GatewayNodes(a session.Address) []session.NodeID { return t.stretchOf(a).gateways }

// Serves reports whether a node is one of GatewayNodes(a).
func (t *Topology) Serves(node session.NodeID, a session.Address) bool {
	return slices.Contains(t.GatewayNodes(a), node)
}

// Peer stands for the addresses that have the same last receivers: one phone's, or all of a route's. Zero is those with no route.
type Peer uint64

// PhonePeer returns the Peer of an address in a pool.
func PhonePeer(a session.Address) Peer { return Peer(a)<<8 | 0xff }

// Phone reports whether p is an address in a pool.
func (p Peer) Phone() bool { return p&0xff == 0xff }

// PeerOf returns the Peer of any address.
func (t *Topology) PeerOf(a session.Address) Peer {
	s := t.stretchOf(a)
	if s.anchor != 0 {
		return PhonePeer(a)
	}
	return s.route
}

// GatewayPeers returns the gateway nodes that share a route with one, that one included.
func (t *Topology) GatewayPeers(id session.NodeID) []session.NodeID {
	var peers []session.NodeID
	for _, r := range t.routes {
		if slices.Contains(r.nodes, id) {
			peers = append(peers, r.nodes...)
		}
	}
	return peers
}

func (c *Core) weight() uint64 { return uint64(max(c.Weight, 1)) }

// MainRoute returns an address of the default route, or of the only route. It is zero if there is neither.
func (t *Topology) MainRoute() session.Address {
	if len(t.routes) == 0 {
		return 0
	}
	widest := t.routes[len(t.routes)-1].prefix
	last := session.AddressOf(netipx.PrefixLastIP(widest))
	if len(t.routes) > 1 && widest.Bits() > 0 || t.AnchorOf(last) != 0 {
		return 0
	}
	return last
}
