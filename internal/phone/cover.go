package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// Cover replaces the cores that cover a phone, best first. The slice is kept and must not change.
func (b *Beam) Cover(now mono.Time, i Index, beacons []Beacon) {
	p := b.at(now, i)
	heard := p.covered(p.node.Core())
	p.beacons = beacons
	if p.voiceFlows(now) {
		p.flows.listenAt = now
		p.listen()
	}
	if p.ticket != nil {
		p.useTicket()
		return
	}
	switch lost := !p.covered(p.node.Core()); {
	case p.state == idle || p.state == off:
	case !lost && p.state == served:
		p.plan()
		p.prepare()
		if b.cfg.KeepAlive != 0 { // a new core must be able to page it
			p.reopenAt = now
			p.wake(now)
		}
	case !lost && heard:
	case p.state == served:
		p.leave(Event{})
		p.search()
	case p.state == moving:
		p.search()
	default:
		p.retryAt = now
		p.wake(now)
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
func (p *phone) tune(core session.CoreID) { p.tuneTo(core, 0) }

// tuneTo is tune for one shard of the core, unless that is zero.
func (p *phone) tuneTo(core session.CoreID, shard session.ShardID) {
	if p.node != 0 && p.node.Core() != core && p.cfg.Retune > 0 {
		p.deafUntil = p.now.Add(p.cfg.Retune)
	}
	id, address := p.id, p.address
	if id == 0 {
		id = session.ID(p.random.Uint64())
	}
	if address == 0 {
		address = session.Address(id)
	}
	p.shunned = 0
	p.chooseLegs(cmp.Or(shard, p.shardToAsk(core, id)), address)
}

// shardAt returns the shard that serves the phone at a core, or would.
func (p *phone) shardAt(core session.CoreID) session.ShardID {
	if core == p.node.Core() {
		return p.node.Shard()
	}
	return p.shardToAsk(core, p.id)
}

// listen keeps the beacons of a call's cores coming.
func (p *phone) listen() {
	if p.now < p.flows.listenAt {
		return
	}
	p.flows.listenAt = p.now.Add(listenEvery)
	// A core that has no place for a call which has just arrived has said so by then.
	placed := p.state == served && p.now.Sub(p.arrivedAt) >= dropsAfter && !p.flows.standing.InDoubt(p.now)
	for _, c := range p.beacons {
		p.monitor.listen(p.now, p.shardAt(c.Core), placed && c.Core == p.node.Core() || p.inEmergency())
	}
}

// roundTrip returns how long the core that a phone is tuned to takes to answer.
func (p *phone) roundTrip() time.Duration { return p.monitor.shard(p.node.Shard()).roundTrip() }

// silentSince returns since when a phone has missed a shard's beacons, or now. It hears none while it retunes.
func (p *phone) silentSince(a *shardView) mono.Time {
	switch {
	case !a.listened(p.now):
		return p.now
	case a.trip == 0: // it has never answered, so another core's radio stands in for its own
		return min(p.now, max(a.heardAt, a.listeningSince.Add(2*p.roundTrip()), p.deafUntil))
	}
	return min(p.now, max(a.heardAt, a.dueSince(), p.deafUntil))
}

// steady reports whether a phone hears a shard steadily.
func (p *phone) steady(a *shardView) bool {
	return p.now.Sub(a.heardAt) <= steadyGap && a.heardAt.Sub(max(a.steadySince, p.deafUntil)) >= steadyFor
}

// able reports whether a shard says that it could offer the phone a grant, and carry its packets.
func (p *phone) able(a *shardView) bool {
	anchor := p.cfg.Topology.AnchorOf(p.address)
	return a.says(func(m *radio.Beacon) bool {
		return !m.HasLostAnchor(anchor) && !m.HasLostHome(p.cfg.Topology.Issuer(p.id))
	})
}

// hopeless reports whether beacons show that a core is silent, or unable to take the phone.
func (p *phone) hopeless(core session.CoreID) bool {
	a := p.monitor.shard(p.shardAt(core))
	if p.now.Sub(p.silentSince(a)) >= beaconPatience {
		return true
	}
	return a.listened(p.now) && a.heardAt > a.listeningSince && !p.able(a)
}
