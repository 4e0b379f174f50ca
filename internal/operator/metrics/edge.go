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
}

// EdgeHandler serves an edge's /healthz, /readyz and /metrics.
func EdgeHandler(t *federation.Topology, node session.NodeID, e Edge) http.Handler {
	return probedHandler(e.Ready, edgeCollector{t, node, e})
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
	}
}
