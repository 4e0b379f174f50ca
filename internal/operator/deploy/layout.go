package deploy

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

// Layout is the handful of choices from which `baton init` makes a federation file.
type Layout struct {
	MCC, MNC     string
	Grounds      int
	Planes       int
	GroundShards int
	Replicas     int
	Lease        time.Duration
	Pool         netip.Prefix // shared out among the ground cores
	Hosts        []netip.Addr // the nodes are dealt out to them in turn
	FirstPort    uint16       // each node takes the next, for UDP and for its API
	WithoutOrbit bool
	GNBs         []netip.Addr // each gets an edge
	Edges        []netip.Addr // where those have N2 and N3 (default: loopback)
	N3s          []netip.Addr // where they have N3, if that differs
	Mirrors      bool         // each has two nodes
	Access       federation.Access
}

// DefaultLayout is a small federation on this machine, in the test network 001-01.
func DefaultLayout() Layout {
	return Layout{
		MCC: "001", MNC: "01", Grounds: 2, Planes: 3, GroundShards: 1, Replicas: 3, Lease: time.Minute,
		Pool: netip.MustParsePrefix("100.64.0.0/10"), Hosts: []netip.Addr{netip.MustParseAddr("127.0.0.1")}, FirstPort: 17000,
	}
}

// File returns the federation file, less what Create fills in.
func (l Layout) File() (federation.File, error) {
	f := federation.File{MCC: l.MCC, MNC: l.MNC, Lease: l.Lease, Access: l.Access}
	if l.Grounds < 1 || l.Planes < 0 || l.Grounds+l.Planes >= federation.MaxCores {
		return f, fmt.Errorf("a federation has at least one ground core, and fewer than %d cores", federation.MaxCores)
	}
	p := placer{hosts: l.Hosts, port: int(l.FirstPort)}
	for i := range l.Grounds {
		if err := p.add(&f, fmt.Sprintf("ground-%d", i+1), federation.Ground, l.GroundShards, l.Replicas); err != nil {
			return f, err
		}
	}
	l.spread(&f)
	for i := range l.Planes {
		if err := p.add(&f, fmt.Sprintf("plane-%d", i+1), federation.Plane, 1, l.Replicas); err != nil {
			return f, err
		}
	}
	if err := p.addGateways(&f); err != nil {
		return f, err
	}
	if err := p.addEdges(&f, &l); err != nil {
		return f, err
	}
	if !l.WithoutOrbit && l.Planes >= 2 {
		f.Orbit = &orbit.Config{Start: time.Now().UTC().Truncate(time.Second)}
	}
	return f, SharePool(&f, l.Pool)
}

// spread gives each ground core a site and spreads its replicas from there, if there can be three sites.
// A machine is at one site, so the hosts are dealt out to the sites, and the nodes to their site's hosts.
// A single host is a trial, and stands for every site.
func (l Layout) spread(f *federation.File) {
	sites := l.Grounds
	if len(l.Hosts) > 1 {
		sites = min(sites, len(l.Hosts))
	}
	if sites < federation.MinSites {
		return
	}
	f.Spread(sites)
	if len(l.Hosts) == 1 {
		return
	}
	hosts, placed := map[string][]netip.Addr{}, map[string]int{}
	for i, host := range l.Hosts {
		site := federation.NumberedSite(i%sites + 1)
		hosts[site] = append(hosts[site], host)
	}
	for _, c := range f.Cores {
		for _, shard := range c.Shards {
			for r := range shard.Nodes {
				n := &shard.Nodes[r]
				n.Address = netip.AddrPortFrom(hosts[n.Site][placed[n.Site]%len(hosts[n.Site])], n.Address.Port())
				n.API = n.Address.String()
				placed[n.Site]++
			}
		}
	}
}

// SharePool gives each ground core an equal part of a prefix, less its first and last address.
func SharePool(f *federation.File, pool netip.Prefix) error {
	var grounds []*federation.Core
	for i := range f.Cores {
		if f.Cores[i].Kind == federation.Ground {
			grounds = append(grounds, &f.Cores[i])
		}
	}
	if !pool.Addr().Is4() || pool.Bits() < 8 || pool.Bits() > 30 || 1<<(32-pool.Bits())-2 < len(grounds) {
		return fmt.Errorf("pool %v must be an IPv4 prefix from /8 to /30, with an address for each ground core", pool)
	}
	for i, c := range grounds {
		size := (1<<(32-pool.Bits()) - 2) / len(grounds)
		first := session.AddressOf(pool.Masked().Addr()) + session.Address(1+i*size)
		c.Pool, c.MorePools = federation.Pool{First: first.Addr(), Size: uint32(size)}, nil
	}
	return nil
}

// WithPlane returns t with one more plane, shaped like the last one. Its nodes
// go on the given hosts, or else on those that the federation has, at the next free ports.
func WithPlane(t *federation.Topology, name string, hosts []netip.Addr) (*federation.Topology, error) {
	p := placer{hosts: hosts, port: lastPort(t) + 1}
	like, planes := t.Core(t.Grounds[0]).Shards[:1], 0
	for _, c := range t.Cores {
		switch c.Kind {
		case federation.Plane:
			like, planes = slices.DeleteFunc(slices.Clone(c.Shards), func(s federation.Shard) bool { return s.Retire }), planes+1
		case federation.Retired:
			planes++
		}
	}
	for _, id := range t.Nodes() {
		address := t.Node(id).Address
		if len(hosts) == 0 && !t.Stateless(id) && !slices.Contains(p.hosts, address.Addr()) {
			p.hosts = append(p.hosts, address.Addr())
		}
	}
	if name == "" {
		name = fmt.Sprintf("plane-%d", planes+1)
	}
	f := t.File
	f.Cores = slices.Clone(f.Cores)
	p.remote = len(hosts) > 0
	if err := p.add(&f, name, federation.Plane, len(like), len(like[0].Nodes)); err != nil {
		return nil, err
	}
	if _, err := f.Sky(); err != nil {
		return nil, err
	}
	with, err := federation.New(f)
	if err != nil {
		return nil, err
	}
	return with, with.CheckOutsidePools(with.Nodes()[len(t.Nodes()):])
}

// placer deals nodes out to hosts and ports.
type placer struct {
	hosts  []netip.Addr
	port   int
	next   int  // the host whose turn it is
	remote bool // even a single host may not be the operator's machine
}

func (p *placer) add(f *federation.File, name string, kind federation.Kind, shards, replicas int) error {
	switch {
	case len(p.hosts) == 0:
		return errors.New("there is no host to put nodes on")
	case shards < 1 || shards > federation.MaxShards || replicas < 1 || replicas > federation.MaxReplicas:
		return fmt.Errorf("a core has 1 to %d shards, of 1 to %d replicas", federation.MaxShards, federation.MaxReplicas)
	case p.port+shards*replicas-1 > math.MaxUint16:
		return errors.New("the nodes' ports would pass 65535; start lower")
	}
	core := federation.Core{ID: session.CoreID(len(f.Cores) + 1), Name: name, Kind: kind, Shards: make([]federation.Shard, shards)}
	for s := range core.Shards {
		for range replicas {
			node := federation.Node{Address: netip.AddrPortFrom(p.hosts[p.next%len(p.hosts)], uint16(p.port))}
			switch {
			case kind.Stateless():
			case len(p.hosts) == 1 && !p.remote:
				node.API = fmt.Sprintf("127.0.0.1:%d", p.port)
			default:
				node.API = node.Address.String()
			}
			core.Shards[s].Nodes = append(core.Shards[s].Nodes, node)
			p.port, p.next = p.port+1, p.next+1
		}
	}
	f.Cores = append(f.Cores, core)
	return nil
}

// addGateways adds a gateway to every address. If the ground cores are spread, it
// has a node at each of the first two sites.
func (p *placer) addGateways(f *federation.File) error {
	var beside []federation.Node
	for _, c := range f.Cores[:min(2, len(f.Cores))] {
		if first := c.Shards[0].Nodes[0]; first.Site != "" {
			beside = append(beside, first)
		}
	}
	if err := p.add(f, "gateway", federation.Gateway, 1, max(len(beside), 1)); err != nil {
		return err
	}
	gateway := &f.Cores[len(f.Cores)-1]
	gateway.Routes = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}
	for i, neighbour := range beside {
		n := &gateway.Shards[0].Nodes[i]
		n.Site, n.Address = neighbour.Site, netip.AddrPortFrom(neighbour.Address.Addr(), n.Address.Port())
	}
	return nil
}

// ReadLayout reads a federation file that need not have a key yet, and drops
// whatever in it belongs to one particular federation.
func ReadLayout(path string) (f federation.File, err error) {
	err = yamlfile.Load(path, &f, func() error {
		f.HomePublicKey, f.Generation, f.Restore, f.Revision, f.Credentials = "", 0, federation.Restore{}, 0, nil
		f.TopUpsKnownFrom, f.FormerPools, f.FormerIMSRanges = time.Time{}, nil, nil
		_, err := complete(f, HomeKeys{})
		return err
	})
	return f, err
}
