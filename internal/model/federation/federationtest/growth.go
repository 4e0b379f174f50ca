package federationtest

import (
	"fmt"
	"net/netip"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// These edit a Clone of a file, as an operator would before `baton apply`.

// AddShard appends a shard to a core.
func AddShard(f *federation.File, core session.CoreID, replicas int) {
	c := &f.Cores[core-1]
	var shard federation.Shard
	for r := range replicas {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(core), byte(len(c.Shards)), byte(r)}), 1)
		shard.Nodes = append(shard.Nodes, federation.Node{Address: address})
	}
	c.Shards = append(c.Shards, shard)
}

// AddPool gives a ground core another pool, of up to 255 addresses.
func AddPool(f *federation.File, core session.CoreID, size uint32) {
	c := &f.Cores[core-1]
	pool := federation.Pool{First: netip.AddrFrom4([4]byte{101, byte(core), byte(len(c.MorePools)), 1}), Size: size}
	c.MorePools = append(slices.Clone(c.MorePools), pool)
}

// AddCore appends a core. One on the ground has a pool of that size, and a gateway a route to every address.
func AddCore(f *federation.File, shape Core, pool uint32) session.CoreID {
	id := session.CoreID(len(f.Cores) + 1)
	c := federation.Core{ID: id, Name: fmt.Sprintf("%s-%d", shape.Kind, id), Kind: shape.Kind}
	switch shape.Kind {
	case federation.Ground:
		c.Pool = federation.Pool{First: netip.AddrFrom4([4]byte{100, 63 + byte(id), 0, 1}), Size: pool}
	case federation.Gateway:
		c.Routes = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}
	}
	f.Cores = append(f.Cores, c)
	for range shape.Shards {
		AddShard(f, id, shape.Replicas)
	}
	return id
}
