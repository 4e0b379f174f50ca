package mesh

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Send and Pick keep links probed for ten minutes, so that frames find them ready. Messages that every shard exchanges
// with every home do not need that: they are repeated, and the probes would outnumber them.

// SendInPassing is Send, but keeps the link for a few seconds only.
func (m *Mesh) SendInPassing(now mono.Time, to session.NodeID, lane Lane, msg []byte) {
	m.enqueue(now, m.want(now, to, visitFor), lane, msg)
}

// PickInPassing is Pick, but sets up links to the other replicas only while the preferred one is not usable, and for a few seconds.
func (m *Mesh) PickInPassing(now mono.Time, id session.ShardID, preferred int) session.NodeID {
	replicas := m.chart.topology.Replicas(id)
	if preferred >= replicas || m.Usable(now, id.Node(preferred)) {
		return id.Node(preferred)
	}
	for i := range replicas {
		m.want(now, id.Node(i), visitFor)
	}
	return m.needShard(id).choice[preferred]
}

// wantsAny reports whether this node still probes a node of those shards. Any may be nil.
func wantsAny(now mono.Time, shards []*shard) bool {
	return slices.ContainsFunc(shards, func(s *shard) bool {
		return s != nil && slices.ContainsFunc(s.peers[:], func(p *peer) bool { return p != nil && now < p.wantedUntil })
	})
}
