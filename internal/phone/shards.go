package phone

import (
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A plane may be resized, and a phone's federation file may be older or newer than its core's. Any shard can serve any session,
// so the two need not agree: a home puts a session where its phone asks, and a phone goes where its ticket says.

// shardToAsk returns the shard of a core that a phone turns to when it has no ticket.
func (b *Beam) shardToAsk(p *phone, core session.CoreID, id session.ID) session.ShardID {
	if p.epoch != 0 && p.servedBy.Core() == core && b.cfg.Topology.LayoutVersion() > 0 && b.cfg.Topology.TakesSessions(p.servedBy) {
		return p.servedBy
	}
	return b.cfg.Topology.ServingShard(core, id)
}

// shardToName returns the shard that a phone asks to be moved to, or zero if its source would assume that one.
func (b *Beam) shardToName(p *phone, core session.CoreID) session.ShardChoice {
	shard := b.cfg.Topology.ServingShard(core, p.id)
	if shard == 0 || shard == b.cfg.Topology.LastingShard(core, p.id) && b.cfg.Topology.HasLastingShard(core) {
		return 0
	}
	return shard.Choice()
}

// askForOtherShard answers a shard that is being retired. The radio stays on its core, so it needs no trial.
func (b *Beam) askForOtherShard(p *phone) {
	leaving := p.requestedAt != 0 && b.now.Sub(p.requestedAt) < 2*heardRetry // for another core
	if p.state == served && p.ticket == nil && p.relayed == nil && !leaving {
		b.signalLegs(p, p.inCall(b.now), &radio.Heard{Target: p.node.Core(), Shard: b.shardToName(p, p.node.Core())})
	}
}

// turnToOtherShard takes a searching phone from a shard that has been retired, and reports whether it has. Its file may not
// say so, and it gets no later one until it is served. So after a long visit it tries the core's first shard, which is seldom retired.
func (b *Beam) turnToOtherShard(p *phone) bool {
	core, here := p.node.Core(), p.node.Shard()
	next := b.shardToAsk(p, core, p.id)
	switch {
	case !b.cfg.Topology.TakesSessions(here):
	case p.renewals < answerableAttempts || p.relayed != nil || !b.cfg.Topology.AtLevel(level.V4):
		return false
	case here == next && b.cfg.Topology.HasLastingShard(core):
		next = core.Shard(0)
	}
	if next == here {
		return false
	}
	b.tuneTo(p, core, next)
	b.beginVisit(p, 0, p.visits)
	return true
}
