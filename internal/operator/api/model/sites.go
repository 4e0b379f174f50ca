package model

import (
	"fmt"
	"slices"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// SiteStatus is a ground site, as the leaders of its nodes' shards hear it.
type SiteStatus struct {
	Name         string   `json:"name"`
	Nodes        int      `json:"nodes" doc:"Of ground cores"`
	NodesUp      int      `json:"nodes_up"`
	NodesUnknown int      `json:"nodes_unknown,omitempty" doc:"Those whose shard does not answer"`
	Leaders      int      `json:"leaders"`
	Lost         bool     `json:"lost" doc:"Its nodes' shards answer from other sites, and hear none of them"`
	Cores        []string `json:"cores" doc:"The ground cores that have a node there"`
	Gateways     []string `json:"gateways,omitempty"`
}

// StatusOf adds the sites, the gateway nodes and the edges to the shards' own word.
func StatusOf(t *federation.Topology, shards []ShardStatus) Status {
	status := Status{Shards: shards, Risks: risksOf(t)}
	leaders := status.Leaders()
	for _, site := range t.GroundSites() {
		status.Sites = append(status.Sites, siteStatus(t, site, leaders))
	}
	for _, id := range t.GatewaysInService() {
		status.Gateways = append(status.Gateways, gatewayStatus(t, id, shards))
	}
	for _, id := range t.Edges() {
		status.Edges = append(status.Edges, edgeStatus(t, id, leaders))
	}
	return status
}

// Leaders returns the status of each shard that has answered.
func (s Status) Leaders() map[session.ShardID]*admin.NodeStatus {
	leaders := map[session.ShardID]*admin.NodeStatus{}
	for _, shard := range s.Shards {
		if shard.Leader != nil {
			leaders[shard.Leader.Node.Shard()] = shard.Leader
		}
	}
	return leaders
}

func siteStatus(t *federation.Topology, site federation.SiteID, leaders map[session.ShardID]*admin.NodeStatus) SiteStatus {
	s := SiteStatus{Name: t.SiteName(site)}
	answered := false
	for _, n := range t.NodesAt(site) {
		core := t.Core(n.Core())
		if core.Kind == federation.Edge {
			continue
		}
		if core.Kind == federation.Gateway {
			if !t.Node(n).Retire {
				s.Gateways = append(s.Gateways, t.NodeName(n))
			}
			continue
		}
		s.Nodes++
		if !slices.Contains(s.Cores, core.Name) {
			s.Cores = append(s.Cores, core.Name)
		}
		leader := leaders[n.Shard()]
		if leader == nil {
			s.NodesUnknown++
			continue
		}
		answered = true
		if leader.Hears(n) {
			s.NodesUp++
		}
		if leader.Node == n {
			s.Leaders++
		}
	}
	s.Lost = answered && s.NodesUp == 0
	return s
}

// risksOf says what the loss of one site would stop, where there are sites enough to prevent it.
func risksOf(t *federation.Topology) (risks []admin.Warning) {
	sites := t.GroundSites()
	held := map[federation.SiteID][]string{}
	for _, shard := range t.GroundShards {
		site := t.CriticalSite(shard)
		held[site] = append(held[site], t.ShardName(shard))
	}
	for _, site := range sites {
		if len(sites) >= federation.MinSites && len(held[site]) > 0 {
			risks = append(risks, admin.Warning{Code: admin.SiteHoldsMajority, Text: fmt.Sprintf(
				"the loss of %s would leave no majority of %s; spread the nodes over three sites", t.SiteName(site), strings.Join(held[site], ", "))})
		}
	}
	for _, lone := range t.LoneRoutes() {
		site := t.SiteName(t.Site(lone.Gateway))
		switch {
		case site != "" && len(sites) > 1:
			risks = append(risks, admin.Warning{Code: admin.SiteHoldsGateway, Text: fmt.Sprintf(
				"%s holds the only gateway to %v; add a gateway node at another site", site, lone.Prefix)})
		case len(sites) >= federation.MinSites:
			risks = append(risks, admin.Warning{Code: admin.SiteHoldsGateway, Text: fmt.Sprintf(
				"%s is the only gateway to %v; add a gateway node at another site", t.NodeName(lone.Gateway), lone.Prefix)})
		}
	}
	return risks
}
