package proxy

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// When an edge's own core fails, its UEs' phones turn to the core that they are due at, or else to the one that they have just left:
// see phone/refuge.go.

// A UE that is served elsewhere, and is not due there, tries to go back to its edge's core after returnAfter, and then ever less often.
const returnAfter, returnAtLeastEvery = 2 * time.Second, 30 * time.Second

// refuge is the core that a UE has left, and the UE's way back to its edge's own.
type refuge struct {
	core     session.CoreID // or zero
	until    mono.Time
	returnAt mono.Time // zero while the edge's core serves it
	tries    uint8
}

// KeepWayBack follows Incoming. Until a time, the UE may be served through its source's core if this edge's fails.
func (p *Proxy) KeepWayBack(now mono.Time, id UE, until mono.Time) {
	if u := p.at(now, id); u != nil && u.arrival != nil && until > now {
		u.refuge.core, u.refuge.until = p.topology.CoreOfEdge(u.arrival.source), p.wake(u, until.Sub(now))
		p.warmCore(now, u.refuge.core)
		p.setRefuge(u)
	}
}

// dueAt returns the core to which the plan moves a UE, or zero.
func (p *Proxy) dueAt(u *ue) session.CoreID {
	if !u.isDue {
		return 0
	}
	return p.topology.CoreOfEdge(u.standby.target)
}

func (p *Proxy) setRefuge(u *ue) {
	p.beam.SetRefuge(u.id.index(), cmp.Or(p.dueAt(u), u.refuge.core))
}

// noteServingCore follows a core's first answer.
func (p *Proxy) noteServingCore(u *ue) {
	u.refuge.returnAt, u.refuge.tries = 0, 0
	if p.beam.ServingCore(u.id.index()) != p.core {
		u.refuge.returnAt = p.wake(u, returnAfter)
	}
}

func (p *Proxy) tendRefuge(u *ue) {
	r, i := &u.refuge, u.id.index()
	if r.core != 0 && p.now >= r.until {
		r.core = 0
		p.setRefuge(u)
	}
	if r.returnAt == 0 || p.now < r.returnAt || u.phase != resident {
		return
	}
	isDueThere := p.beam.ServingCore(i) == p.dueAt(u)
	if !isDueThere && p.reaches(p.topology.ServingShard(p.core, p.beam.Standing(i).ID)) {
		r.tries = min(r.tries+1, 8)
		p.beam.Reselect(p.now, i, p.core)
	}
	r.returnAt = p.wake(u, min(returnAfter<<r.tries, returnAtLeastEvery))
}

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

// announceCall has a shard send for a call's voice, so that this is there by the time that the secret, or the UE, has come.
// legs is the replicas that are to have it, or zero for the usual ones.
func (p *Proxy) announceCall(id session.ID, shard session.ShardID, legs session.Replicas) {
	claim := frame.Frame{Kind: frame.Claim, Origin: frame.Origin{ID: uint64(id)}, Replicas: legs}
	coded := claim.AppendHeader(nil)
	for leg := range session.Leg(2) {
		p.carry(p.mesh.Pick(p.now, shard, int(leg)), leg, coded)
	}
}
