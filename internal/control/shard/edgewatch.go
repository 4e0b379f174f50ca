package shard

import (
	"cmp"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// An edge that is dead reports nothing, and its next process does not know when it died. So the leader of each shard of its core
// watches it, and has the packet paths report the sessions that it left unserved: see servingpath/lostedge.go. Nothing else is decided by it.

// edgeStopCounts is the shortest stop that surely drops calls. An edge may have run for two beats after it was last heard, if a replica is down.
const edgeStopCounts = session.DropsAfter + 2*peer.EdgeAliveEvery

// edgeWatch is when a leader last heard each edge.
type edgeWatch map[session.NodeID]heardEdge

type heardEdge struct {
	at   mono.Time // or when this term began, if this replica never has
	down bool      // the packet paths have been told so
}

// newEdgeWatch goes on from what this replica heard as a follower, since an edge may have died with the last leader. Below level 6 all are silent.
func (s *Shard) newEdgeWatch() edgeWatch {
	edges := edgeWatch{}
	for _, edge := range s.cfg.Topology.EdgesOf(s.cfg.Self.Core()) {
		if s.machine.level >= level.V6 {
			edges[edge] = heardEdge{at: cmp.Or(s.edgesHeardAt[edge], s.now)}
		}
	}
	return edges
}

func (l *lead) heardEdge(edge session.NodeID, m *peer.EdgeAlive) {
	at := l.s.now.Add(-l.s.waited)
	last, watched := l.edges[edge]
	l.edges[edge] = heardEdge{at: max(at, last.at)}
	switch stopped := at.Sub(last.at) - max(m.For, 0); {
	case watched && stopped > edgeStopCounts:
		l.tellOfEdge(edge, last.at, peer.EdgeSilent{Length: stopped, Stopped: true})
	case last.down:
		l.tellOfEdge(edge, last.at, peer.EdgeSilent{Length: at.Sub(last.at)})
	}
}

func (l *lead) watchEdges() {
	s := l.s
	for _, edge := range s.cfg.Topology.EdgesOf(s.cfg.Self.Core()) {
		last, watched := l.edges[edge]
		if watched && !last.down && s.status.Quorum && s.now.Sub(max(last.at, s.runningSince())) >= outageAfter {
			l.edges[edge] = heardEdge{last.at, true}
			l.tellOfEdge(edge, last.at, peer.EdgeSilent{Length: s.now.Sub(last.at), Lasting: true})
		}
	}
}

func (l *lead) tellOfEdge(edge session.NodeID, silentFrom mono.Time, m peer.EdgeSilent) {
	s, shard := l.s, l.s.cfg.Self.Shard()
	m.Radio, m.Ago = session.EndpointOf(s.cfg.Topology.MeshAddress(edge)), s.now.Sub(silentFrom)
	for replica := range s.cfg.Topology.Replicas(shard) {
		s.post.ToNode(shard.Node(replica), &m)
	}
}
