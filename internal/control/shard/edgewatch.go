package shard

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// An edge that is dead reports nothing, and its next process does not know when it died. So the leader of each shard of its core
// watches it, and has the packet paths report the sessions that it left unserved: see servingpath/lostedge.go. Nothing else is decided by it.

// edgeStopCounts is the shortest stop that surely drops calls. An edge may have run for two beats after it was last heard, if a replica is down.
const edgeStopCounts = session.DropsAfter + 2*peer.EdgeAliveEvery

// A beat that has been delayed makes a stop seem longer. So a leader that has just been paused judges no stop for edgeStopSettles.
// By then it has fresh beats, or has heard that it leads no longer. Any other judges at once, before calls come and go.
const edgeStopSettles = 6 * peer.EdgeAliveEvery

// edgeWatch is when a leader last heard each edge.
type edgeWatch map[session.NodeID]heardEdge

type heardEdge struct {
	at     mono.Time     // or when this term began, if this replica never has
	ranFor time.Duration // by its last beat, or zero
	down   bool          // the packet paths have been told so
	stop   *edgeStop     // that has yet to be judged
}

// edgeStop is the time between the last beat of one of an edge's runs, and the beginning of the next.
type edgeStop struct {
	from, until mono.Time
	judgedAt    mono.Time
	wasDown     bool
	afresh      bool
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
	heard, ranFrom := heardEdge{at: max(at, last.at), ranFor: m.For, stop: last.stop}, at.Add(-max(m.For, 0))
	afresh := m.Afresh && ranFrom > last.at && (last.ranFor == 0 || m.For < last.ranFor) // or the beat is only late
	switch {
	case watched && (ranFrom.Sub(last.at) > edgeStopCounts || afresh):
		l.judgeStop(edge, last.stop)
		heard.stop = &edgeStop{last.at, ranFrom, l.s.runningSince().Add(edgeStopSettles), last.down, afresh}
	case last.down:
		l.tellOfEdge(edge, last.at, peer.EdgeSilent{Length: at.Sub(last.at)})
	case heard.stop != nil:
		heard.stop.until = min(heard.stop.until, ranFrom)
	}
	l.edges[edge] = l.settled(edge, heard)
}

// settled judges an edge's stop, if that is due.
func (l *lead) settled(edge session.NodeID, heard heardEdge) heardEdge {
	if heard.stop != nil && l.s.now >= heard.stop.judgedAt {
		l.judgeStop(edge, heard.stop)
		heard.stop = nil
	}
	return heard
}

// judgeStop takes nil for none.
func (l *lead) judgeStop(edge session.NodeID, stop *edgeStop) {
	if stop == nil {
		return
	}
	length := max(stop.until.Sub(stop.from), 0)
	if stopped := length > edgeStopCounts || stop.afresh; stopped || stop.wasDown {
		l.tellOfEdge(edge, stop.from, peer.EdgeSilent{Length: length, Stopped: stopped, Afresh: stop.afresh})
	}
}

func (l *lead) watchEdges() {
	s := l.s
	for _, edge := range s.cfg.Topology.EdgesOf(s.cfg.Self.Core()) {
		last, watched := l.edges[edge]
		if last.stop != nil {
			last = l.settled(edge, last)
			l.edges[edge] = last
		}
		if watched && !last.down && s.status.Quorum && s.now.Sub(max(last.at, s.runningSince())) >= outageAfter {
			l.edges[edge] = heardEdge{at: last.at, down: true}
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
