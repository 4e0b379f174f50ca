package mesh

import (
	"slices"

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

// isLeftAsSlow reports whether frames are better off at a replica's siblings, for the time that it loses.
func (m *Mesh) isLeftAsSlow(p *peer) bool {
	return m.yieldsToSibling(p.id, p.leftAsSlow, p.table.primary.delay.queued() >= longQueue || p.room.level > 0)
}

// ShouldBeLeft is isLeftAsSlow for this node itself. Phones are on no mesh, and learn it from the beacons.
func (m *Mesh) ShouldBeLeft(now mono.Time) bool {
	waits := func(p *peer) bool {
		return now < p.busyUntil && p.room.steal < mono.MuchSteal && p.table.primary.delay.queued() >= longQueue
	}
	suffers := m.steal >= mono.MuchSteal && (m.level > 0 || slices.ContainsFunc(m.peers, waits))
	m.leftAsSlow = m.yieldsToSibling(m.self, m.leftAsSlow, suffers)
	return m.leftAsSlow
}

// yieldsToSibling reports whether calls should leave a replica for a plainly sounder one that has room. Leaving gives that one half
// as much again. So it waits until frames suffer, or the replica has under two thirds of the other's time. Once calls have left it takes less.
func (m *Mesh) yieldsToSibling(id session.NodeID, left, suffers bool) bool {
	steal := m.Steal(id)
	if !steal.StillAbove(0) || m.chart.topology.Stateless(id) {
		return false
	}
	for replica := range m.chart.topology.Replicas(id.Shard()) {
		sibling := id.Shard().Node(replica)
		theirs := m.Steal(sibling)
		gains := suffers || 3*(100-int(steal)) < 2*(100-int(theirs))
		if (gains && steal.FarAbove(theirs) || left && steal.StillAbove(theirs)) && m.carriesFirstLegs(sibling) {
			return true
		}
	}
	return false
}

// carriesFirstLegs reports whether a node takes every call's first leg, and in time. A slow node cannot judge the time: all its ways have its own queue.
func (m *Mesh) carriesFirstLegs(id session.NodeID) bool {
	if id == m.self {
		return m.ready && m.level <= session.FirstLegs
	}
	p := m.peer(id)
	if p == nil || !p.ready || p.room.level > session.FirstLegs {
		return false
	}
	if m.steal >= mono.MuchSteal {
		return p.up
	}
	return m.Usable(0, id) && p.table.primary.delay.queued() < tooLate
}

// judgeLag notes whether a replica that is ready lags.
func (m *Mesh) judgeLag(p *peer) {
	left := m.isLeftAsSlow(p)
	if left && !p.leftAsSlow {
		m.count[slowReplicasLeft]++
	}
	p.leftAsSlow, p.lagging = left, m.lags(p)
}
