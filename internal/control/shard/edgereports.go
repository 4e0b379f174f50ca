package shard

import (
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// edgeReports holds the last word of each edge of this core. It is not replicated.
type edgeReports map[session.NodeID]edgeReport

type edgeReport struct {
	at mono.Time
	peer.EdgeReport
}

// edgeReportAge is how old that word may be, from an edge that still runs.
const edgeReportAge = 3500 * time.Millisecond

func (s *Shard) takeEdgeReport(from session.NodeID, msg []byte) {
	r := edgeReport{at: s.now}
	if s.cfg.Topology.CoreOfEdge(from) != s.cfg.Self.Core() || wire.Decode(msg, &r.EdgeReport) != nil {
		s.malformed++
		return
	}
	if s.edgeReports == nil {
		s.edgeReports = edgeReports{}
	}
	s.edgeReports[from] = r
}

func (reports edgeReports) describe(now mono.Time, st *admin.NodeStatus) {
	for _, edge := range slices.Sorted(maps.Keys(reports)) {
		if r := reports[edge]; now.Sub(r.at) <= edgeReportAge {
			st.Edges = append(st.Edges, admin.HeardEdge{Edge: edge, EdgeReport: r.EdgeReport})
		}
	}
}
