package federation

import (
	"net/netip"
	"slices"

	"baton/internal/model/session"
)

// GroundSites lists the sites that have a node of a ground core, in file order.
func (t *Topology) GroundSites() []SiteID {
	var sites []SiteID
	for _, shard := range t.GroundShards {
		for r := range t.Replicas(shard) {
			site := t.Site(shard.Node(r))
			if !slices.Contains(sites, site) {
				sites = append(sites, site)
			}
		}
	}
	return sites
}

// CriticalSite returns a site without which a shard has no majority, or zero if there is none.
func (t *Topology) CriticalSite(s session.ShardID) SiteID {
	held := map[SiteID]int{}
	for r := range t.Replicas(s) {
		site := t.Site(s.Node(r))
		held[site]++
		if 2*held[site] >= t.Replicas(s) {
			return site
		}
	}
	return 0
}

// LoneRoute is a route whose gateway nodes would all be lost at once.
type LoneRoute struct {
	Prefix  netip.Prefix
	Gateway session.NodeID // the first of them
}

// LoneRoutes lists the routes that have one gateway node, or all of theirs at one site.
// A shorter route is no help: the longest is used whether or not its gateways are up.
func (t *Topology) LoneRoutes() []LoneRoute {
	var lone []LoneRoute
	for _, r := range t.routes {
		first := t.Site(r.nodes[0])
		apart := func(n session.NodeID) bool { return first == 0 || t.Site(n) != first }
		if !slices.ContainsFunc(r.nodes[1:], apart) {
			lone = append(lone, LoneRoute{r.prefix, r.nodes[0]})
		}
	}
	return lone
}
