package admin

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// HeardEdge is what a running edge has last told a node of its core's first shard.
type HeardEdge struct {
	Edge session.NodeID `json:"edge"`
	peer.EdgeReport
}

// Edge returns an edge's report, or nil if the node does not hear that edge.
func (s *NodeStatus) Edge(id session.NodeID) *peer.EdgeReport {
	i := slices.IndexFunc(s.Edges, func(r HeardEdge) bool { return r.Edge == id })
	if i < 0 {
		return nil
	}
	return &s.Edges[i].EdgeReport
}
