package lab

import (
	"cmp"
	"context"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/scenario"
)

// A run lays out at its start every node that its reshapes will add. The file that has them all is the whole file: the runner and
// the links go by it. The federation starts with a part of it, and each reshape gives `baton apply` a larger part.

// wholeFile is in the federation's directory.
const wholeFile = "whole.yaml"

// firstPool is in 240.0.0.0/4, which is reserved, so that the pools hold no host's address.
var firstPool = netip.AddrFrom4([4]byte{240, 0, 0, 1})

// nextPool returns a pool that follows all of a file's.
func nextPool(f *federation.File, size uint32) federation.Pool {
	first := session.AddressOf(firstPool)
	for _, c := range f.Cores {
		for _, pool := range c.Pools() {
			first = max(first, session.AddressOf(pool.First)+session.Address(pool.Size))
		}
	}
	return federation.Pool{First: first.Addr(), Size: size}
}

// addCore appends a core, as yet without addresses.
func addCore(f *federation.File, fed scenario.Federation, c federation.Core, shards, replicas int) {
	c.ID = session.CoreID(len(f.Cores) + 1)
	c.Name = fed.CoreName(c.ID)
	addShards(&c, fed, shards, replicas)
	f.Cores = append(f.Cores, c)
}

func addShards(c *federation.Core, fed scenario.Federation, shards, replicas int) {
	for range shards {
		nodes := make([]federation.Node, replicas)
		for replica := range nodes {
			if c.Kind == federation.Ground {
				nodes[replica].Site = federation.NumberedSite(fed.SiteOf(c.ID.Shard(len(c.Shards)).Node(replica)))
			}
		}
		c.Shards = append(c.Shards, federation.Shard{Nodes: nodes})
	}
}

// edit makes a reshape's changes in a file, as an operator would. A core that it adds is like the first of its kind.
func edit(f *federation.File, fed scenario.Federation, a scenario.Reshape) {
	f.Lease = cmp.Or(a.Lease, f.Lease)
	first := stayingShards(&f.Cores[0])
	replicas := cmp.Or(a.Replicas, len(f.Cores[0].Shards[first[0].Index()].Nodes))
	for _, id := range a.Added {
		switch {
		case fed.IsGround(id):
			pool := nextPool(f, addressesOf(&f.Cores[0]))
			addCore(f, fed, federation.Core{Kind: federation.Ground, Pool: pool}, min(len(first), cmp.Or(a.GroundShards, len(first))), replicas)
		case fed.Planes > 0:
			addCore(f, fed, federation.Core{Kind: federation.Plane, Capacity: fed.Capacity}, cmp.Or(a.PlaneShards, len(stayingShards(&f.Cores[fed.Plane(1)-1]))), replicas)
		default:
			addCore(f, fed, federation.Core{Kind: federation.Plane, Capacity: fed.Capacity}, 1, replicas)
		}
	}
	for i := range f.Cores {
		c := &f.Cores[i]
		c.Retire = c.Retire || slices.Contains(a.Retired, c.ID)
		switch {
		case c.Retire:
			c.SubscribersAt, c.AddressesAt = nil, nil
		case c.Kind == federation.Ground:
			growPool(f, c, fed, a)
			resize(c, fed, a.GroundShards, replicas)
			if a.GroundShards != 0 {
				c.AddressesAt = []string{c.Name}
			}
			if a.GroundShards != 0 && int(c.ID) <= fed.Ground {
				c.SubscribersAt = []string{c.Name}
			}
		case c.Kind == federation.Plane:
			resize(c, fed, a.PlaneShards, replicas)
		}
	}
}

// growPool keeps the pool ample for each shard, unless the scenario sets its size.
func growPool(f *federation.File, c *federation.Core, fed scenario.Federation, a scenario.Reshape) {
	has, shards := addressesOf(c), len(stayingShards(c))
	wanted := uint32(a.AddressPool)
	if wanted == 0 && fed.AddressPool == 0 {
		wanted = has + has/uint32(shards)*uint32(max(a.GroundShards-shards, 0))
	}
	if wanted > has {
		c.MorePools = append(slices.Clone(c.MorePools), nextPool(f, wanted-has))
	}
}

func addressesOf(c *federation.Core) (n uint32) {
	for _, pool := range c.Pools() {
		n += pool.Size
	}
	return n
}

func stayingShards(c *federation.Core) []session.ShardID {
	return slices.DeleteFunc(c.ShardIDs(), func(s session.ShardID) bool { return c.Shards[s.Index()].Retire })
}

// resize leaves a core so many shards of one size, or as many as it has. It retires the last, and any of another size.
func resize(c *federation.Core, fed scenario.Federation, shards, replicas int) {
	staying := stayingShards(c)
	wanted := cmp.Or(shards, len(staying))
	for _, id := range staying {
		if shard := &c.Shards[id.Index()]; wanted == 0 || len(shard.Nodes) != replicas {
			shard.Retire = true
		} else {
			wanted--
		}
	}
	addShards(c, fed, wanted, replicas)
}

// describeWhole returns the whole file, as yet without addresses.
func describeWhole(p *scenario.Plan) federation.File {
	f := describe(p)
	for _, a := range reshapesOf(p) {
		edit(&f, p.Federation, a)
	}
	return f
}

func reshapesOf(p *scenario.Plan) (reshapes []scenario.Reshape) {
	for _, step := range p.Steps {
		if a, ok := step.Action.(scenario.Reshape); ok {
			reshapes = append(reshapes, a)
		}
	}
	return reshapes
}

// addressAsIn gives each node and edge of f its place in the whole file.
func addressAsIn(whole *federation.Topology, f *federation.File) {
	part := &federation.Topology{File: *f}
	for _, id := range part.Nodes() {
		*part.Node(id) = *whole.Node(id)
		part.Core(id.Core()).Edge = whole.Core(id.Core()).Edge
	}
}

// grow returns the whole file of a federation that has been made, with the ranges that `baton apply` will give it.
func grow(p *scenario.Plan, t, addressed *federation.Topology) (*federation.Topology, error) {
	for _, a := range reshapesOf(p) {
		f := t.Clone()
		edit(&f, p.Federation, a)
		addressAsIn(addressed, &f)
		err := f.Announce(t)
		if err == nil {
			t, err = federation.New(f)
		}
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (r *run) wholePath() string { return filepath.Join(r.federationDir(), wholeFile) }

// awaitCoresOf waits until the reshapes have added the cores between which a storm moves phones, and the ground knows them.
func (r *run) awaitCoresOf(ctx context.Context, s *scenario.Storm) error {
	for s.LastCore() >= r.Plan.Federation.FirstAdded && int64(s.LastCore()) > r.coresInForce.Load() {
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
