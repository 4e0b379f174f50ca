package metrics

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Edge is a running edge.
type Edge interface {
	Gateway
	Report() peer.EdgeReport
	Role() string
	Core() string
}

// EdgeHandler serves an edge's /healthz, /readyz, /role, /core and /metrics.
func EdgeHandler(t *federation.Topology, node session.NodeID, e Edge) http.Handler {
	mux := probedHandler(e.Ready, edgeCollector{t, node, e})
	mux.HandleFunc("GET /role", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, e.Role()) })
	mux.HandleFunc("GET /core", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintln(w, e.Core()) })
	return mux
}

type edgeCollector struct {
	topology *federation.Topology
	node     session.NodeID
	edge     Edge
}

func (edgeCollector) Describe(chan<- *prometheus.Desc) {}

func (c edgeCollector) Collect(out chan<- prometheus.Metric) {
	s, report, counters := newScrape(out, c.topology, c.node), c.edge.Report(), map[string]uint64{}
	s.gauge("edge_ready", "1 if the edge is in service, and its core answers it.", count(c.edge.Ready() == nil))
	s.gaugeBy("edge_role", "1 for what this process is to its edge: active, alone, mirror, copying or waiting.", "role", c.edge.Role(), 1)
	s.gauge("edge_ues_registered", "UEs that are registered at the edge.", report.Registered)
	s.gauge("edge_ues_connected", "Registered UEs that are not idle.", report.Connected)
	s.gauge("edge_pdu_sessions", "PDU sessions at the edge.", report.Sessions)
	for _, g := range report.GNBs {
		s.gaugeBy("edge_gnb_up", "1 if the gNB has completed NG Setup, and its association lasts.", "gnb", fmt.Sprint(g.ID), float64(count(g.Up)))
		s.gaugeBy("edge_gnb_ues", "UEs that are connected through the gNB.", "gnb", fmt.Sprint(g.ID), float64(g.UEs))
	}
	c.edge.Counters(counters)
	s.counters(counters)
}

// edges speaks for the edges of a node's core, since one that is dead cannot.
func (s scrape) edges(status admin.NodeStatus) {
	if status.Node.Shard().Index() != 0 {
		return
	}
	for _, id := range s.topology.EdgesOf(status.Node.Core()) {
		s.gaugeBy("edge_up", "1 if this node hears the edge.", "edge", s.topology.NodeName(id), float64(count(status.Edge(id) != nil)))
		members, report := s.topology.Members(id), status.Edge(id)
		if report != nil {
			s.gaugeBy("edge_busy_ratio", "The share of the last 10 s in which the edge had work, whether or not it had a processor.", "edge", s.topology.NodeName(id), float64(report.Load.BusyPercent)/100)
			s.gaugeBy("edge_impaired", "1 if the edge has lost a gNB while it has UEs, has forgotten UEs, or has a fault of its machine.", "edge", s.topology.NodeName(id), float64(count(len(report.Impairments()) > 0)))
			s.gaugeBy("edge_overloaded", "1 if the edge has been full for 10 s, or has been starved, dropping packets or refusing calls.", "edge", s.topology.NodeName(id), float64(count(report.Load.Overloaded)))
		}
		if len(members) < federation.MaxMembers {
			continue
		}
		s.gaugeBy("edge_mirrored", "1 if an edge of two nodes has a mirror that could take over.", "edge", s.topology.NodeName(id), float64(count(report != nil && report.HasMirror())))
		for i, member := range members {
			s.gaugeBy("edge_member_up", "1 if a member of a mirrored edge serves, or is heard by the one that does.", "member", s.topology.NodeName(member), float64(count(report != nil && report.Runs(i))))
		}
	}
}
