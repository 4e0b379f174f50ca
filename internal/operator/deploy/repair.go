package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A repair changes where nodes listen, and nothing else: a moved node keeps its name and its
// credentials, and recovers like any node with an empty disk. Like every move it is applied as a new
// incarnation, so the process that it leaves behind can never take part again, even if it still runs.

// Host is a machine that can take a node.
type Host struct {
	Site    string
	Address netip.Addr
	Name    string     // that Address was resolved from, if any
	Listen  netip.Addr // if it is behind NAT
}

func hostOf(t *federation.Topology, id session.NodeID) Host {
	n := t.Node(id)
	return Host{t.SiteName(t.Site(id)), n.Address.Addr(), n.Host, n.Listen}
}

// WithSitesByMachine returns t with each ground node that has no site at that of another on its machine. If none has a site, and
// there are enough machines to survive the loss of one, each machine is a site, numbered in file order. It is t itself if nothing changes.
func WithSitesByMachine(t *federation.Topology) *federation.Topology {
	f := t.Clone()
	machineOf := func(n *federation.Node) string { return cmp.Or(n.Host, n.Address.Addr().String()) }
	sites := map[string]string{} // by machine
	var siteless []*federation.Node
	for _, shard := range t.GroundShards {
		nodes := f.Cores[shard.Core()-1].Shards[shard.Index()].Nodes
		for r := range nodes {
			if n := &nodes[r]; n.Site == "" {
				siteless = append(siteless, n)
			} else {
				sites[machineOf(n)] = n.Site
			}
		}
	}
	if len(sites) == 0 {
		for _, n := range siteless {
			sites[machineOf(n)] = cmp.Or(sites[machineOf(n)], federation.NumberedSite(len(sites)+1))
		}
		if len(sites) < federation.MinSites {
			return t
		}
	}
	for _, n := range siteless {
		n.Site = sites[machineOf(n)]
	}
	sited, err := federation.New(f) // fails if a plane has such a name
	if err != nil || !slices.ContainsFunc(siteless, func(n *federation.Node) bool { return n.Site != "" }) {
		return t
	}
	return sited
}

// HostsAt lists the machines that have a ground node at a site.
func HostsAt(t *federation.Topology, site string) []Host {
	var hosts []Host
	for _, id := range GroundNodesAt(t, site) {
		host := hostOf(t, id)
		if !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// GroundNodesAt lists the nodes of ground cores that are at a site.
func GroundNodesAt(t *federation.Topology, site string) []session.NodeID {
	return slices.DeleteFunc(t.NodesAt(t.SiteNamed(site)), func(id session.NodeID) bool { return !t.Is(id.Core(), federation.Ground) })
}

// MovedFrom lists the nodes that a repair has moved away from a site.
func MovedFrom(t *federation.Topology, site string) []session.NodeID {
	return slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool {
		from := t.Node(id).MovedFrom
		return from == nil || from.Site != site
	})
}

// WithoutSite returns t with a site's ground nodes moved to those hosts, at ports that are new to the federation.
// Each goes to the site that has the fewest of its shard, and there to the host that has the fewest nodes.
func WithoutSite(t *federation.Topology, site string, hosts []Host) (*federation.Topology, error) {
	if len(hosts) == 0 {
		return nil, errors.New("no other site is up; name a machine with --to SITE=ADDRESS")
	}
	f, port, load := t.Clone(), lastPort(t), map[Host]int{}
	for _, id := range t.Nodes() {
		load[hostOf(t, id)]++
	}
	nodes := GroundNodesAt(t, site)
	if port+len(nodes) > math.MaxUint16 {
		return nil, errors.New("the moved nodes' ports would pass 65535")
	}
	for _, id := range nodes {
		core := &f.Cores[id.Core()-1]
		siblings, held := core.Shards[id.Shard().Index()].Nodes, map[string]int{}
		for _, sibling := range siblings {
			held[cmp.Or(sibling.Site, core.Name)]++
		}
		host := slices.MinFunc(hosts, func(a, b Host) int { return cmp.Or(held[a.Site]-held[b.Site], load[a]-load[b]) })
		load[host]++
		port++
		n := &siblings[id.Replica()]
		was := *n
		was.Site, was.Incarnation = site, 0
		n.MovedFrom = cmp.Or(n.MovedFrom, &was)
		n.Site, n.Host, n.Listen, n.Address = host.Site, host.Name, host.Listen, netip.AddrPortFrom(host.Address, uint16(port))
		if n.API != "" {
			n.API = n.Reached()
		}
	}
	return spreadAfterMoving(f, nodes, "name a machine at a further site with --to SITE=ADDRESS")
}

// WithSiteBack returns t with the nodes that were moved away from a site where they were before.
func WithSiteBack(t *federation.Topology, site string) (*federation.Topology, error) {
	f, nodes := t.Clone(), MovedFrom(t, site)
	for _, id := range nodes {
		n := &f.Cores[id.Core()-1].Shards[id.Shard().Index()].Nodes[id.Replica()]
		*n = *n.MovedFrom
	}
	return spreadAfterMoving(f, nodes, "first return the nodes that other repairs have moved there")
}

// spreadAfterMoving refuses to leave a majority at one site. Entries would then commit
// there alone, and be lost with it, while a shard with a replica down keeps them at two.
func spreadAfterMoving(f federation.File, moved []session.NodeID, advice string) (*federation.Topology, error) {
	t, err := federation.New(f)
	if err != nil {
		return nil, err
	}
	t, _ = t.Resolve(context.Background(), net.DefaultResolver, t) // a node that returns may have a name; if that fails, the node is not started
	for _, id := range moved {
		site := t.CriticalSite(id.Shard())
		if site != 0 {
			return nil, fmt.Errorf("nothing was moved, because %s would hold the majority of %s; %s", t.SiteName(site), t.ShardName(id.Shard()), advice)
		}
	}
	return t, nil
}

// lastPort returns the highest port that a node has, or would have again on its return.
func lastPort(t *federation.Topology) (port int) {
	note := func(address netip.AddrPort, api string) {
		port = max(port, int(address.Port()))
		endpoint, err := netip.ParseAddrPort(api) // an API at a host name shares no address that we give out
		if err == nil {
			port = max(port, int(endpoint.Port()))
		}
	}
	for _, id := range t.Nodes() {
		n := t.Node(id)
		note(n.Address, n.API)
		note(t.MeshAddress(id), "")
		if n.MovedFrom != nil {
			note(n.MovedFrom.Address, n.MovedFrom.API)
		}
	}
	return port
}
