package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A UE may wait seconds between its target's answer and its Handover Command, and NGAP cannot call it back afterwards. So the source
// looks again before it lends the UE. It hears for itself whether the target edge is there, and the target says whether its core is.
// That word is only advice: the core may have stalled, and the UE may be on its way, so the target gives nothing up.

// coreWatchEvery is how often a target that has answered looks at its core.
const coreWatchEvery = 100 * time.Millisecond

// announceEvery is how often it tells that core that the UE is still to come, which for a call it first does at once. That is well within the time for which an anchor copies voice.
const announceEvery = time.Second

// coreSilent says that the shard which holds the target's grant has fallen silent, or is heard again.
type coreSilent struct {
	move
	Silent bool
}

func (m *coreSilent) Code(c *wire.Codec) {
	m.move.Code(c)
	c.Bool(&m.Silent)
}

// coreWatch runs at a target from its answer until the UE has left its source.
type coreWatch struct {
	at          mono.Time // of the next look, or zero
	announcedAt mono.Time
	silent      bool // as the source has been told
}

func (p *Proxy) watchCore(u *ue) {
	a := u.arrival
	if u.phase != incoming || a.watch.at == 0 || p.now < a.watch.at {
		return
	}
	a.watch.at = p.wake(u, coreWatchEvery)
	p.beam.Await(p.now, u.id.index())
	shard, legs := p.beam.OfferedBy(u.id.index())
	if p.now.Sub(a.watch.announcedAt) >= announceEvery {
		a.watch.announcedAt = p.now
		p.announceCall(a.move.Session, shard, legs)
	}
	if silent := !p.reaches(shard); silent != a.watch.silent {
		a.watch.silent = silent
		p.keepOwn(u)
		p.send(a.source, &coreSilent{a.move, silent})
	}
}

// reaches reports whether some replica of a shard is heard, however late.
func (p *Proxy) reaches(shard session.ShardID) bool {
	for replica := range p.topology.Replicas(shard) {
		if p.mesh.Reachable(shard.Node(replica)) {
			return true
		}
	}
	return false
}

// Sound keeps something on its way to the target of a UE that waits for its command. The mesh then finds a cut within a round trip or two.
func (p *Proxy) Sound(now mono.Time, id UE) {
	if u := p.at(now, id); u != nil && u.prepared {
		p.oweAck(&p.neighbour(u.target).channel)
	}
}

// TargetLags reports whether a UE's command had better wait. So it is while Lend would refuse, and while the target's answers are overdue.
func (p *Proxy) TargetLags(id UE) bool {
	u := p.find(id)
	return u != nil && u.prepared && (p.targetIsUnfit(u) || !p.mesh.Usable(p.now, u.target) && p.CanRegister(p.now))
}

// targetIsUnfit reports whether the target or its core is not heard, or it has yet to confirm a slice of the credit that the UE needs.
func (p *Proxy) targetIsUnfit(u *ue) bool {
	return p.targetIsSilent(u) || !p.beam.WithinSlice(u.id.index())
}

// targetIsSilent takes the target's own silence for this edge's fault, if that hears no home either. The UE is then better off there.
func (p *Proxy) targetIsSilent(u *ue) bool {
	return u.targetsCoreSilent || !p.mesh.Reachable(u.target) && p.CanRegister(p.now)
}
