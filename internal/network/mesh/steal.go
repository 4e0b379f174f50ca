package mesh

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A machine that loses its processor in short pieces is never silent for long. Its links have queues, as thin ones do, and
// they drain when it is sent less. Only the machine itself can tell the two apart, so each node's reports say how much time it loses.
// A queue at a slow machine is then no evidence about any link, and frames leave a shard's slowest replica. See journal/slow-machines.md.

// SetSteal says how much of its time this node loses.
func (m *Mesh) SetSteal(steal mono.Steal) { m.steal = steal }

// Steal returns what a node last said of that, or zero.
func (m *Mesh) Steal(id session.NodeID) mono.Steal {
	if id == m.self {
		return m.steal
	}
	if p := m.peer(id); p != nil {
		return p.room.steal
	}
	return 0
}

// endsAreSlow reports whether this machine or the peer's is slow enough to explain a queue between them.
func (m *Mesh) endsAreSlow(p *peer) bool { return max(m.steal, p.room.steal) >= mono.MuchSteal }

// isLeftAsSlow reports whether frames are better off at a replica's siblings, for the time that it loses. That adds to their load,
// so it waits until frames suffer there. They come back when it is no longer the slower, or no sounder sibling has room.
func (m *Mesh) isLeftAsSlow(p *peer) bool {
	steal, s := p.room.steal, p.shard
	suffers := p.table.primary.delay.queued() >= longQueue || p.room.level > 0
	if !steal.StillAbove(0) || !p.leftAsSlow && !suffers || m.chart.topology.Stateless(p.id) {
		return false
	}
	for i := range s.replicas {
		id := s.id.Node(i)
		sounder := steal.FarAbove(m.Steal(id)) || p.leftAsSlow && steal.StillAbove(m.Steal(id))
		if sounder && m.Usable(0, id) && m.carriesFirstLegs(id) {
			return true
		}
	}
	return false
}

// carriesFirstLegs reports whether a usable node takes every call's first leg, and in time.
func (m *Mesh) carriesFirstLegs(id session.NodeID) bool {
	if id == m.self {
		return m.level <= session.FirstLegs
	}
	p := m.peer(id)
	return p.room.level <= session.FirstLegs && p.table.primary.delay.queued() < tooLate
}

// judgeLag notes whether a replica that is ready lags.
func (m *Mesh) judgeLag(p *peer) {
	left := m.isLeftAsSlow(p)
	if left && !p.leftAsSlow {
		m.count[slowReplicasLeft]++
	}
	p.leftAsSlow, p.lagging = left, m.lags(p)
}
