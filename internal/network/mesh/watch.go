package mesh

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Watch reports whether some replica of a shard is usable and the shard not doubted, and the round trip to it.
// That word is as old as the link's last datagram, so one that has asked nothing for so long is pinged.
func (m *Mesh) Watch(now mono.Time, id session.ShardID, idle time.Duration) (roundTrip time.Duration, usable bool) {
	if id == m.self.Shard() {
		return 0, true
	}
	p := m.peer(m.Pick(now, id, m.self.Replica()))
	if p == nil || !m.Usable(now, p.id) {
		return 0, false
	}
	if now.Sub(p.table.primary.askedAt) >= idle {
		m.ping(p)
	}
	if p.shard.doubted() {
		return 0, false
	}
	return p.table.primary.roundTrip, true
}

// doubted reports whether a replica has failed, and none has answered since. The others count as usable until their own verdicts, which take as long again.
func (s *shard) doubted() bool {
	return slices.ContainsFunc(s.peers[:], func(p *peer) bool {
		return p != nil && !p.answering && !s.answersSince(p.table.troubleAt.Add(alibi))
	})
}

// Question has each usable replica of a shard pinged that has been asked nothing for so long, however patient the mesh is with it.
func (m *Mesh) Question(now mono.Time, id session.ShardID, idle time.Duration) {
	m.Warm(now, id)
	for _, p := range m.needShard(id).peers {
		if p != nil && m.Usable(now, p.id) && p.table.primary.marks.len == 0 && now.Sub(p.table.primary.askedAt) >= idle {
			p.questioned = true
			m.touch(p)
		}
	}
}

// Doubts reports whether a peer has just been given up. That takes 30 ms, which suits
// calls. It is too soon to tell a node that is down from one that waits for a processor.
func (m *Mesh) Doubts(now mono.Time) bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool { return !p.up && now < p.doubtedUntil })
}
