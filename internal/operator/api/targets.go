package api

import (
	"context"
	"net/http"
	"strings"

	"baton/internal/model/federation"
)

// TargetGroup is one entry of Prometheus's HTTP service discovery.
type TargetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func (s *server) targetsRoute() {
	route(s, monitors, http.MethodGet, "/v1/node/targets", "list-targets", "List where the nodes serve their metrics, for Prometheus's http_sd_configs",
		func(context.Context, *nothing) (*reply[[]TargetGroup], error) {
			return &reply[[]TargetGroup]{targets(s.node.Topology(), false)}, nil
		})
	route(s, monitors, http.MethodGet, "/v1/node/targets/stateless", "list-stateless-targets", "The same for gateways and edges, which must be shown no token",
		func(context.Context, *nothing) (*reply[[]TargetGroup], error) {
			return &reply[[]TargetGroup]{targets(s.node.Topology(), true)}, nil
		})
}

// targets leaves out a revoked node, so that its thief is shown no token. A gateway or an edge is at the TCP port of the same number as its UDP port.
func targets(t *federation.Topology, stateless bool) []TargetGroup {
	groups := []TargetGroup{}
	for _, id := range t.Nodes() {
		node := t.Node(id)
		if t.Stateless(id) != stateless || t.Revoked(id) || node.Retire || !stateless && node.API == "" {
			continue
		}
		address, scheme := node.Reached(), "http"
		if !stateless {
			api, _ := federation.ParseEndpoint(node.API) // the file has been checked
			scheme, address, _ = strings.Cut(api.URL(), "://")
		}
		groups = append(groups, TargetGroup{[]string{address}, map[string]string{
			"__scheme__":        scheme,
			"__meta_baton_node": t.NodeName(id),
			"__meta_baton_kind": string(t.Core(id.Core()).Kind),
			"__meta_baton_site": t.SiteName(t.Site(id)),
		}})
	}
	return groups
}
