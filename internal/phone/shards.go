package phone

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A plane may be resized, and a phone's federation file may be older or newer than its core's. Any shard can serve any session,
// so the two need not agree: a home puts a session where its phone asks, and a phone goes where its ticket says.

// shardToAsk returns the shard of a core that a phone turns to when it has no ticket.
func (p *phone) shardToAsk(core session.CoreID, id session.ID) session.ShardID {
	mayStay := p.epoch != 0 && p.servedBy.Core() == core && (p.relayed == nil || p.fence == p.epoch)
	if mayStay && p.cfg.Topology.LayoutVersion() > 0 && p.cfg.Topology.TakesSessions(p.servedBy) {
		return p.servedBy
	}
	return p.cfg.Topology.ServingShard(core, id)
}

// shardToName returns the shard that a phone asks to be moved to, or zero if its source would assume that one.
func (p *phone) shardToName(core session.CoreID) session.ShardChoice {
	shard := p.cfg.Topology.ServingShard(core, p.id)
	if shard == 0 || shard == p.cfg.Topology.LastingShard(core, p.id) && p.cfg.Topology.HasLastingShard(core) {
		return 0
	}
	return shard.Choice()
}

// askForOtherShard answers a shard that is being retired. The radio stays on its core, so it needs no trial.
func (p *phone) askForOtherShard() {
	if p.relayed != nil {
		p.reselect(p.node.Core())
		return
	}
	leaving := p.requestedAt != 0 && p.now.Sub(p.requestedAt) < 2*heardRetry // for another core
	if p.state == served && p.ticket == nil && !leaving {
		p.signalLegs(p.inCall(p.now), &radio.Heard{Target: p.node.Core(), Shard: p.shardToName(p.node.Core())})
	}
}

// turnToSuccessor follows a refusal by a shard that is to be retired. It has closed, so those that replace it are open, though the
// phone's file may only have announced them.
func (p *phone) turnToSuccessor() {
	t, core := p.cfg.Topology, p.node.Core()
	if p.relayed != nil || !t.Leaving(p.node.Shard()) {
		return
	}
	if staying := slices.DeleteFunc(t.Core(core).ShardIDs(), t.Leaving); len(staying) > 0 {
		p.tuneTo(core, staying[p.id.Shard(len(staying))])
		p.beginVisit(0, p.visits)
	}
}

// turnToOtherShard takes a searching phone from a shard that has been retired, and reports whether it has. Its file may not
// say so, and it gets no later one until it is served. So after a long visit it tries the core's first shard, which is seldom retired.
func (p *phone) turnToOtherShard() bool {
	core, here := p.node.Core(), p.node.Shard()
	next := p.shardToAsk(core, p.id)
	switch {
	case !p.cfg.Topology.TakesSessions(here) && p.cfg.Topology.Leaving(here):
	case p.renewals < answerableAttempts || p.relayed != nil:
		return false
	case here == next && p.cfg.Topology.HasLastingShard(core):
		next = core.Shard(0)
	}
	if next == here {
		return false
	}
	p.tuneTo(core, next)
	p.beginVisit(0, p.visits)
	return true
}
