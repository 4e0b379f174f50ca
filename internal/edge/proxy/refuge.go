package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// When an edge's own core fails, its UEs' phones turn to the core that they are due at: see phone/refuge.go.

// Expect sets up the links to an edge that UEs will soon be handed to, and to its core. They are kept for ten minutes.
func (p *Proxy) Expect(now mono.Time, edge session.NodeID) {
	p.mesh.Warm(now, edge.Shard())
	p.warmCore(now, p.topology.CoreOfEdge(edge))
}

func (p *Proxy) warmCore(now mono.Time, core session.CoreID) {
	for shard := range p.topology.Core(core).Shards {
		p.mesh.Warm(now, core.Shard(shard))
	}
}

// announceCall has a shard send for a call's voice, so that this is there by the time that the secret has come.
func (p *Proxy) announceCall(id session.ID, shard session.ShardID) {
	claim := frame.Frame{Kind: frame.Claim, Origin: frame.Origin{ID: uint64(id)}}
	coded := claim.AppendHeader(nil)
	for leg := range session.Leg(2) {
		p.carry(p.mesh.Pick(p.now, shard, int(leg)), leg, coded)
	}
}
