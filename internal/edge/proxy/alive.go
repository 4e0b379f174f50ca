package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/peer"
)

// uptime is since when the edge has run with no stall that could drop a call. Its core puts any stop in its UEs' histories.
type uptime struct {
	from, beatAt mono.Time
	stoppedAt    mono.Time // the last beat before from, if that is known
	beats        int
	afresh       bool // it has begun with no records, and not stopped since
}

// lastStop returns when the edge last stopped for long enough to drop a call, and when it ran again.
func (p *Proxy) lastStop() (from, until mono.Time) {
	switch u := &p.uptime; {
	case u.beatAt == 0:
		var kept records.Time
		c := wire.Reader(p.records.Get(records.Uptime, 0))
		wire.Int(&c, &kept)
		return p.records.Clock().Recall(kept), p.now
	case p.now.Sub(u.beatAt) > session.DropsAfter:
		return u.beatAt, p.now
	default:
		return u.stoppedAt, u.from
	}
}

func (p observer) LastStop() (from, until mono.Time) { return p.lastStop() }

// noteLateArrival reports a call that came while the edge was stopped. No core served it then, so none is its witness.
func (p *Proxy) noteLateArrival(u *ue) {
	from, until := p.lastStop()
	readyAt := u.arrival.readyAt
	if from = max(from, readyAt); readyAt != 0 && until.Sub(from) > session.DropsAfter && p.now.Sub(until) <= resendTakes+lastStatePatience {
		p.beam.NoteStop(p.now, u.id.index(), from)
	}
}

// NoteLostGNB says that a UE's connection has ended with all those of its gNB, for the history of any call.
func (p *Proxy) NoteLostGNB(now mono.Time, id UE) {
	if u := p.at(now, id); u != nil && u.phase == resident {
		p.beam.NoteLostGNB(now, id.index())
	}
}

// sayAlive tells each shard of the core, and returns when to call it again. What waited in a queue would make a stop seem longer, so it leaves that out.
func (p *Proxy) sayAlive() mono.Time {
	if p.lane != 0 && !p.HasPhones() {
		return mono.Never
	}
	u := &p.uptime
	if due := u.beatAt.Add(peer.EdgeAliveEvery); u.beatAt != 0 && p.now < due {
		return due
	}
	u.stoppedAt, u.from = p.lastStop()
	u.afresh = u.afresh && (u.beatAt == 0 || u.from != p.now)
	u.beatAt = p.now
	c, kept := wire.Writer(p.record[:0]), p.records.Clock().Keep(p.now)
	wire.Int(&c, &kept)
	p.record = c.Buffer()
	p.records.Put(records.Uptime, 0, p.record)
	u.beats++
	for i := range p.topology.Core(p.core).Shards {
		shard := p.core.Shard(i)
		if p.lane != 0 || p.topology.Gone(shard) {
			continue
		}
		if to := p.mesh.Pick(p.now, shard, u.beats%p.topology.Replicas(shard)); p.mesh.Usable(p.now, to) && p.mesh.Backlog(to, mesh.Bulk) == 0 {
			p.mesh.Send(p.now, to, mesh.Bulk, peer.EdgeMessage(&peer.EdgeAlive{For: p.now.Sub(u.from), Afresh: u.afresh}))
		}
	}
	return p.now.Add(peer.EdgeAliveEvery)
}
