package phone

import (
	"cmp"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Cover replaces the cores that cover a phone, best first. The slice is kept and must not change.
func (b *Beam) Cover(now mono.Time, i Index, beacons []Beacon) {
	p := b.at(now, i)
	heard := p.covered(p.node.Core())
	p.beacons = beacons
	if p.voiceFlows(now) {
		p.flows.listenAt = now
		b.listen(p)
	}
	if p.ticket != nil {
		b.useTicket(p)
		return
	}
	switch lost := !p.covered(p.node.Core()); {
	case p.state == idle || p.state == off:
	case !lost && p.state == served:
		b.plan(p)
		b.prepare(p)
		if b.cfg.KeepAlive != 0 { // a new core must be able to page it
			p.reopenAt = now
			b.wake(p, now)
		}
	case !lost && heard:
	case p.state == served:
		b.leave(p, Event{})
		b.search(p)
	case p.state == moving:
		b.search(p)
	default:
		p.retryAt = now
		b.wake(p, now)
	}
}

func (p *phone) beacon(core session.CoreID) int {
	return slices.IndexFunc(p.beacons, func(b Beacon) bool { return b.Core == core })
}

func (p *phone) covered(core session.CoreID) bool { return p.beacon(core) >= 0 }

func (p *phone) hasOtherCover() bool { return len(p.beacons) > 1 }

// nextCore returns the covering core after the one that it is tuned to.
func (p *phone) nextCore() session.CoreID {
	return p.beacons[(p.beacon(p.node.Core())+1)%len(p.beacons)].Core
}

// otherCores yields the covering cores that it is not tuned to, from the next on.
func (p *phone) otherCores(yield func(session.CoreID) bool) {
	at := p.beacon(p.node.Core())
	for i := range p.beacons {
		if core := p.beacons[(at+1+i)%len(p.beacons)].Core; core != p.node.Core() && p.mayTurnTo(core) && !yield(core) {
			return
		}
	}
}

// tune points the radio at a core, and at the replicas that should carry the phone there.
func (b *Beam) tune(p *phone, core session.CoreID) { b.tuneTo(p, core, 0) }

// tuneTo is tune for one shard of the core, unless that is zero.
func (b *Beam) tuneTo(p *phone, core session.CoreID, shard session.ShardID) {
	if p.node != 0 && p.node.Core() != core && b.cfg.Retune > 0 {
		p.deafUntil = b.now.Add(b.cfg.Retune)
	}
	id, address := p.id, p.address
	if id == 0 {
		id = session.ID(b.random.Uint64())
	}
	if address == 0 {
		address = session.Address(id)
	}
	p.shunned = 0
	b.chooseLegs(p, cmp.Or(shard, b.shardToAsk(p, core, id)), address)
}
