package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// When an edge's own core fails, its UEs' phones turn to the core that they are due at: see phone/refuge.go.

// Expect sets up the links to an edge that UEs will soon be handed to, and to its core. They are kept for ten minutes.
func (p *Proxy) Expect(now mono.Time, edge session.NodeID) {
	p.mesh.Warm(now, edge.Shard())
	core := p.topology.CoreOfEdge(edge)
	for shard := range p.topology.Core(core).Shards {
		p.mesh.Warm(now, core.Shard(shard))
	}
}

// seeksRefuge follows a phone's request for a secret at another core.
func (p *Proxy) seeksRefuge(m *peer.AskSecret) {
	u := p.withSession(m.Held.ID)
	if p.beam.InCall(p.now, u.id.index()) {
		p.announceCall(m.Held.ID, p.topology.ServingShard(m.Core, m.Held.ID))
	}
	p.later(func() { // a home keeps one spare grant for a session, so the request may withdraw that of a handover's target
		if u.phase == resident && u.target != 0 && !u.frozen {
			p.fail(u, session.CauseTargetNotReady, nil)
		}
	})
}

// announceCall has a shard send for a call's voice, so that this is there by the time that the secret has come.
func (p *Proxy) announceCall(id session.ID, shard session.ShardID) {
	claim := frame.Frame{Kind: frame.Claim, Origin: frame.Origin{ID: uint64(id)}}
	coded := claim.AppendHeader(nil)
	for leg := range session.Leg(2) {
		p.carry(p.mesh.Pick(p.now, shard, int(leg)), leg, coded)
	}
}
