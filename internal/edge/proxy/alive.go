package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

// uptime is since when the edge has run with no stall that could drop a call. Its core puts any stop in its UEs' histories.
type uptime struct {
	from, beatAt mono.Time
	beats        int
}

// sayAlive tells each shard of the core, and returns when to call it again. What waited in a queue would make a stop seem longer, so it leaves that out.
func (p *Proxy) sayAlive() mono.Time {
	u := &p.uptime
	if due := u.beatAt.Add(peer.EdgeAliveEvery); u.beatAt != 0 && p.now < due {
		return due
	}
	if u.beatAt == 0 || p.now.Sub(u.beatAt) > session.DropsAfter {
		u.from = p.now
	}
	u.beatAt = p.now
	u.beats++
	for i := range p.topology.Core(p.core).Shards {
		shard := p.core.Shard(i)
		if !p.topology.AtLevel(level.V6) || p.topology.Gone(shard) {
			continue
		}
		if to := p.mesh.Pick(p.now, shard, u.beats%p.topology.Replicas(shard)); p.mesh.Usable(p.now, to) && p.mesh.Backlog(to, mesh.Bulk) == 0 {
			p.mesh.Send(p.now, to, mesh.Bulk, peer.EdgeMessage(&peer.EdgeAlive{For: p.now.Sub(u.from)}))
		}
	}
	return p.now.Add(peer.EdgeAliveEvery)
}
