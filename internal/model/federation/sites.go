package federation

import (
	"cmp"
	"fmt"
	"slices"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// SiteID numbers a site: nodes that fail together, and are close to each other. A plane
// is a site of its own. Sites count from 1 in file order, so an id holds for one Topology only.
type SiteID uint16

// MinSites is the fewest sites over which a shard can keep its majority whichever one is lost.
const MinSites = 3

// Spread puts the replicas of the i-th ground core at site-i and the sites that follow it,
// going round that many sites. With fewer than MinSites, each core stays whole at one site.
func (f *File) Spread(sites int) {
	ground := 0
	for _, c := range f.Cores {
		if c.Kind != Ground {
			continue
		}
		for _, shard := range c.Shards {
			for r := range shard.Nodes {
				site := ground
				if sites >= MinSites {
					site += r
				}
				shard.Nodes[r].Site = NumberedSite(site%sites + 1)
			}
		}
		ground++
	}
}

// NumberedSite returns the name that Spread gives its n-th site, counting from 1.
func NumberedSite(n int) string { return fmt.Sprintf("site-%d", n) }

// siteOf names a node's site. Only a gateway's or an edge's can be empty.
func (c *Core) siteOf(n Node) string {
	if c.Kind.Stateless() {
		return n.Site
	}
	return cmp.Or(n.Site, c.Name)
}

// validateSites refuses a site on a plane, and a ground site with a plane's name.
func (f *File) validateSites() error {
	planes := map[string]bool{}
	for _, c := range f.Cores {
		planes[c.Name] = c.Kind == Plane
	}
	for i, c := range f.Cores {
		for j, shard := range c.Shards {
			for k, n := range shard.Nodes {
				var err error
				switch {
				case n.Site == "":
				case c.Kind == Plane:
					err = fmt.Errorf("core %q: a plane's nodes fly together and have no site; remove site %q", c.Name, n.Site)
				case !namePattern.MatchString(n.Site):
					err = fmt.Errorf("core %q: site %q is not lower-case letters, digits and hyphens", c.Name, n.Site)
				case planes[n.Site]:
					err = fmt.Errorf("core %q: site %q has the name of a plane", c.Name, n.Site)
				}
				if err != nil {
					return yamlfile.At(err, "cores", i, "shards", j, "nodes", k, "site")
				}
			}
		}
	}
	return nil
}

// siteIndex finds sites by name and by node.
type siteIndex struct {
	names []string // by SiteID - 1
	ids   map[string]SiteID
	nodes map[session.NodeID]SiteID
}

func indexSites(cores []Core) siteIndex {
	x := siteIndex{ids: map[string]SiteID{}, nodes: map[session.NodeID]SiteID{}}
	for _, c := range cores {
		for s, shard := range c.Shards {
			for r, n := range shard.Nodes {
				name := c.siteOf(n)
				if name != "" && x.ids[name] == 0 {
					x.names = append(x.names, name)
					x.ids[name] = SiteID(len(x.names))
				}
				x.nodes[c.ID.Shard(s).Node(r)] = x.ids[name]
			}
		}
	}
	return x
}

// Site returns a node's site: zero for a gateway that has none, or a node that does not exist.
func (t *Topology) Site(n session.NodeID) SiteID { return t.sites.nodes[n] }

// AreSiblings reports whether two nodes are gateway nodes at one site. Those keep copies of each other's counts.
func (t *Topology) AreSiblings(a, b session.NodeID) bool {
	return a != b && t.Is(a.Core(), Gateway) && t.Is(b.Core(), Gateway) && t.Site(a) != 0 && t.Site(a) == t.Site(b)
}

// GatewaySiblings lists a gateway node's siblings that are in service. It begins after that node, so that each comes first for one.
func (t *Topology) GatewaySiblings(id session.NodeID) []session.NodeID {
	all := t.GatewaysInService()
	next := slices.Index(all, id) + 1
	return slices.DeleteFunc(slices.Concat(all[next:], all[:next]), func(n session.NodeID) bool { return !t.AreSiblings(id, n) })
}

// CoreSite returns a core's own site, which is that of its first node.
func (t *Topology) CoreSite(c session.CoreID) SiteID { return t.Site(t.FirstShard(c).Node(0)) }

// LegsNearEdge moves a call's second leg at a ground shard to its core's own site, where that core's edge is. It returns the legs as
// they are if one is there already, or if no replica there is up. A third of the calls would otherwise cross to another site and back.
func (t *Topology) LegsNearEdge(shard session.ShardID, legs session.Replicas, up session.ReplicaSet) session.Replicas {
	if !t.Is(shard.Core(), Ground) {
		return legs
	}
	own := t.CoreSite(shard.Core())
	isNear := func(replica int) bool { return t.Site(shard.Node(replica)) == own }
	if isNear(legs.Of(0)) || isNear(legs.Of(1)) {
		return legs
	}
	for replica := range t.Replicas(shard) {
		if up.Has(replica) && isNear(replica) {
			return legs.With(1, replica)
		}
	}
	return legs
}

// SiteNamed returns a site, or zero if no node is at a site with that name.
func (t *Topology) SiteNamed(name string) SiteID { return t.sites.ids[name] }

// SiteName is the inverse of SiteNamed.
func (t *Topology) SiteName(s SiteID) string {
	if s == 0 || int(s) > len(t.sites.names) {
		return ""
	}
	return t.sites.names[s-1]
}

// NodesAt lists a site's nodes, gateways included, in file order.
func (t *Topology) NodesAt(s SiteID) []session.NodeID {
	var nodes []session.NodeID
	for _, n := range t.Nodes() {
		if t.Site(n) == s {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// PreferredLeaders lists a shard's replicas at its core's own site, if it has others elsewhere.
func (t *Topology) PreferredLeaders(s session.ShardID) []int {
	var replicas []int
	for r := range t.Replicas(s) {
		if t.Site(s.Node(r)) == t.CoreSite(s.Core()) {
			replicas = append(replicas, r)
		}
	}
	if len(replicas) == t.Replicas(s) {
		return nil
	}
	return replicas
}

// Siblings lists the other replicas of a node's shard, from the one after it on.
func (t *Topology) Siblings(n session.NodeID) []session.NodeID {
	replicas := t.Replicas(n.Shard())
	var list []session.NodeID
	for step := 1; step < replicas; step++ {
		list = append(list, n.Shard().Node((n.Replica()+step)%replicas))
	}
	return list
}
