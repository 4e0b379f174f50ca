package mesh

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A host that has just held its datagrams is likely to do so again, and a call that has lost its other leg would hear each time.
// So a replica with transient queues is judged beside its siblings, as long as enough of them are left to carry both legs. See journal/peak-with-recorders.md.

// standsIn reports whether q could take the frames that go to p. Nobody can for a gateway node or an edge.
func (m *Mesh) standsIn(now mono.Time, q, p *peer) bool {
	return q != nil && q != p && q.ready && now.Sub(q.heardAt) < doubtedFor && !m.chart.topology.Stateless(p.id)
}

// sharedLateness returns as much of a replica's lateness as a sibling shares. The rest is a reason to leave it, and none to wait for it.
// All of it counts where leaving cures nothing: the queues may be a thin link's, or too few siblings are left for both legs.
func (m *Mesh) sharedLateness(now mono.Time, p *peer) time.Duration {
	own := p.table.lateness.Lately(now)
	if !p.table.direct().transient.seen(now) {
		return own
	}
	var theirs time.Duration
	var siblings int
	for _, q := range p.shard.peers[:p.shard.replicas] {
		if m.standsIn(now, q, p) {
			theirs = max(theirs, q.table.lateness.Lately(now))
			siblings++
		}
	}
	if siblings < session.Legs {
		return own
	}
	return min(own, theirs)
}

// keepsStalling reports whether both legs are better off on a replica's siblings.
func (m *Mesh) keepsStalling(p *peer) bool {
	now := p.heardAt
	swing := func(q *peer) time.Duration { return q.table.direct().transient.swing.Lately(now) }
	return session.KeepsStalling(swing(p), callPatience, p.shard.replicas, func(replica int) (time.Duration, bool) {
		q := p.shard.peers[replica]
		if !m.standsIn(now, q, p) || now >= q.busyUntil {
			return 0, false
		}
		return swing(q), true
	})
}
