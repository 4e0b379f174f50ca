package mesh

import (
	"time"

	"baton/internal/model/session"
)

// A link that crawls still answers, so it does not stay silent, but a call cannot use what it brings. So a direct
// link that is slower than a detour by tooLate gives way to it, and so does a replica to its sibling, even where there is no room for leg 1.
const tooLate = 150 * time.Millisecond

// outruns reports whether the other route is too late beside r. Both are live.
func (r *route) outruns(other *route) bool {
	measured := r.delay.started && other.delay.started && other.echoed.Sub(r.echoed) <= reportFor
	return measured && other.delay.delay().sub(r.delay.delay()) > tooLate
}

// lags reports whether a replica is too late beside another of its shard. Nobody can stand in for a gateway node or an edge.
func (m *Mesh) lags(p *peer) bool {
	if m.keepsStalling(p) || m.isLeftAsSlow(p) {
		return true
	}
	r := p.table.primary
	limit := r.roundTrip - tooLate
	if justStalled := r.lostAt > r.since && within(r.echoed, r.lostAt, maxRoundTrip); !justStalled { // it may be queued both ways, and steady
		limit -= tooLate
	}
	if limit <= 0 || m.chart.topology.Stateless(p.id) {
		return false
	}
	for _, q := range p.shard.peers[:p.shard.replicas] {
		if q != nil && q.answering && q.ready && q.table.primary.roundTrip < limit && !bothFull(r, q.table.primary) {
			return true
		}
	}
	return m.ready && p.id.Shard() == m.self.Shard()
}

// FarSlower reports whether one node answers too late beside another. A call that moved to it would be silent for the difference.
func (m *Mesh) FarSlower(id, than session.NodeID) bool {
	p, q := m.peer(id), m.peer(than)
	return p != nil && q != nil && p.table.primary.roundTrip-q.table.primary.roundTrip > tooLate
}

// bothFull reports whether a replica is late by its load, and its sibling has a queue too. All
// the calls would then swing from one to the other, and overflow each in turn.
func bothFull(late, sibling *route) bool { return late.delay.builtUp() && sibling.delay.queues() }
