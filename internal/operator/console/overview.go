package console

import (
	"net/http"
	"net/netip"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/coverage"
	"baton/internal/protocol/admin"
)

// Node is the process that serves the console.
type Node interface {
	Topology() *federation.Topology
	Status() admin.NodeStatus
}

// overview is what the map is drawn from. It comes from the federation file
// and the clock alone, so it answers at once whatever is down.
type overview struct {
	Network      string          `json:"network"`
	Node         string          `json:"node"`   // that serves this page
	Others       []other         `json:"others"` // that could
	LeaseNs      time.Duration   `json:"lease_ns"`
	CallsFreshNs time.Duration   `json:"calls_fresh_ns"`
	GapBoundsNs  []time.Duration `json:"gap_bounds_ns"`
	Cores        []core          `json:"cores"`
	Sky          *sky            `json:"sky,omitempty"`
}

type other struct {
	Name string `json:"name"`
	URL  string `json:"url"`
}

type core struct {
	ID       session.CoreID  `json:"id"`
	Name     string          `json:"name"`
	Kind     federation.Kind `json:"kind"`
	Replicas []int           `json:"replicas"` // of each shard
}

// Overview serves the federation's cores, and where its satellites are now.
func Overview(node Node) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		answer(w, overviewOf(node.Topology(), node.Status().Node))
	})
}

func overviewOf(t *federation.Topology, self session.NodeID) overview {
	view := overview{Network: t.MCC + "-" + t.MNC, Node: t.NodeName(self), LeaseNs: t.Lease, CallsFreshNs: admin.CallsFreshFor, GapBoundsNs: admin.GapBounds}
	for _, c := range t.Cores {
		if c.Kind == federation.Retired || c.Kind == federation.Edge {
			continue
		}
		var replicas []int
		for _, shard := range c.ShardIDs() {
			replicas = append(replicas, t.Replicas(shard))
		}
		view.Cores = append(view.Cores, core{c.ID, c.Name, c.Kind, replicas})
	}
	for _, id := range t.Nodes() {
		endpoint, err := federation.ParseEndpoint(t.Node(id).API)
		if err != nil || id == self || !t.Is(id.Core(), federation.Ground) {
			continue
		}
		host, _ := netip.ParseAddr(endpoint.Host) // a name is not unspecified
		if host.IsUnspecified() {
			endpoint.Host = t.Node(id).Address.Addr().String()
		}
		view.Others = append(view.Others, other{t.NodeName(id), endpoint.URL()})
	}
	forecast := coverage.Of(t)
	if forecast.Sky != nil {
		view.Sky = skyAt(forecast.Sky, forecast.At(time.Now()))
		view.Sky.renumber(forecast.Planes, t)
	}
	return view
}
