package phone

import (
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A phone in a call uses two replicas of its core, one for each leg. Data and most signals use leg 0.
// Every record names both, which is how the core and the anchor learn where to send the downlink.

// second returns the replica of leg 1.
func (p *phone) second() session.NodeID { return p.node.Shard().Node(p.replicas.Of(1)) }

func (b *Beam) shardSize(p *phone) int { return b.cfg.Topology.Replicas(p.node.Shard()) }

// use puts a leg on a replica.
func (p *phone) use(leg session.Leg, replica int) {
	p.replicas = p.replicas.With(leg, replica)
	p.node = p.node.Shard().Node(p.replicas.Of(0))
}

func (b *Beam) turnToNextReplica(p *phone) { p.use(0, (p.node.Replica()+1)%b.shardSize(p)) }

// chooseLegs follows a core's first answer. Leg 0 goes to the replica that gave it, unless the phone has
// shown its ticket to them all. A phone behind address translation can be reached only from one that it has sent to.
func (b *Beam) chooseLegs(p *phone, answered session.NodeID, ticketed bool) {
	if p.flows != nil {
		for l := range p.flows.watches {
			p.flows.watches[l].Brought(b.now)
		}
	}
	if ticketed && p.voiceFlows(p.leftAt) {
		return
	}
	usual := p.address.Replicas(b.cfg.Topology.Replicas(answered.Shard()))
	told := ticketed && p.node == answered
	if !told {
		p.node, p.replicas = answered, usual
		p.use(0, answered.Replica())
	}
	if !told && p.replicas != usual {
		b.signal(p, p.node, b.activation(p))
	}
}

// moveLeg changes a replica of a phone that is served. What the old one may not have passed on is sent again.
func (b *Beam) moveLeg(p *phone, leg session.Leg, replica int) {
	was := p.replicas
	p.use(leg, replica)
	if p.flows != nil {
		p.flows.rewatch(was, p.replicas)
		p.flows.watches[leg].Probed(b.now)
	}
	b.signal(p, p.node.Shard().Node(replica), b.activation(p))
	if leg == 0 {
		b.repeatData(p)
		b.reportSoon(p)
	}
	b.repeatVoice(p, p.node.Shard().Node(replica))
}

// repeatVoice gives a new replica the latest voice. The other leg may have lost it too, which the phone cannot see.
func (b *Beam) repeatVoice(p *phone, to session.NodeID) {
	b.eachRecent(p, 0, func(s *sent) {
		if s.packet.Class == frame.Voice {
			b.repeatTo(p, to, s)
		}
	})
}

// replaceLeg moves a bad leg to a replica that is not in use. If there is none, data at least takes the better leg.
func (b *Beam) replaceLeg(p *phone, leg session.Leg) {
	n := b.shardSize(p)
	for step := 1; step < n; step++ {
		replica := (p.replicas.Of(leg) + step) % n
		if !p.replicas.Has(replica) || n == session.Legs && leg == 0 {
			b.moveLeg(p, leg, replica)
			return
		}
	}
}

// rewatch starts afresh with each leg whose replica has changed.
func (f *flows) rewatch(was, is session.Replicas) {
	for l := range session.Leg(session.Legs) {
		if was.Of(l) != is.Of(l) {
			f.watches[l].Replaced()
		}
	}
}

// heardBy notes a record in which a replica says that it hears the phone.
func (b *Beam) heardBy(p *phone, node session.NodeID) {
	b.hearing, p.answeredAt = true, b.now
	for l := range session.Leg(session.Legs) {
		if p.flows != nil && p.replicas.Of(l) == node.Replica() {
			p.flows.watches[l].Heard(b.now)
		}
	}
}

// broughtBy notes a copy of a voice frame. A phone that only listens cannot expect to be heard.
func (b *Beam) broughtBy(p *phone, node session.NodeID, hears bool) {
	for l := range session.Leg(session.Legs) {
		if p.replicas.Of(l) == node.Replica() && (hears || !p.inCall(b.now)) {
			p.flows.watches[l].Brought(b.now)
		}
	}
}

// legIsQuiet reports whether either leg has not been heard lately.
func (f *flows) legIsQuiet(now mono.Time) bool {
	return f.watches[0].Quiet(now) || f.watches[1].Quiet(now)
}

// watchLegs follows each voice frame that the phone sends or takes, and replaces a replica that does not answer.
// The call needs leg 0, since only its copies are sure to go up, and leg 1 as well when leg 0 or the downlink is silent.
func (b *Beam) watchLegs(p *phone) {
	f := p.flows
	if p.state != served || p.ticket != nil || p.leaveBy != 0 || p.second() == p.node {
		return
	}
	b.timeRadio(p)
	if !f.legIsQuiet(b.now) {
		return
	}
	needed := p.inCall(b.now) && (f.watches[0].Quiet(b.now) || b.now.Sub(f.voiceTakenAt) >= leg.QuietAfter)
	for l := range session.Leg(session.Legs) {
		w, node, other := &f.watches[l], p.node.Shard().Node(p.replicas.Of(l)), p.node.Shard().Node(p.replicas.Of(1-l))
		busy := b.now.Sub(b.hearingAt[node]) < leg.QuietAfter
		failed := w.Failed(b.now, busy, b.roundTrip(p), max(f.watches[1-l].HeardAt(), b.hearingAt[other], f.voiceTakenAt))
		switch {
		case failed && l == 0 && w.Unconfirmed(): // its replacement is dead too, and leg 1's copies may be shed
			b.moveLeg(p, 0, other.Replica())
		case failed:
			b.replaceLeg(p, l)
		case l == 1 && busy && !needed && b.levelOf(node) > triage.SecondLegs: // it is alive, and has said why it brings nothing
		case w.Probe(b.now, busy, needed):
			b.signal(p, node, b.activation(p))
		}
	}
}

// sentOn follows a replica's word that it has no way to the anchor. If none has, each packet is repeated only once.
func (b *Beam) sentOn(p *phone, by session.NodeID) {
	for l := range session.Leg(session.Legs) {
		if p.replicas.Of(l) == by.Replica() && b.now.Sub(p.sentOnAt) >= recentFor {
			p.sentOnAt = b.now
			b.replaceLeg(p, l)
		}
	}
}

// returnHome takes a phone that is not in a call back to its address's replica, once that speaks again and hears it.
func (b *Beam) returnHome(p *phone, from session.NodeID, hears bool) {
	switch {
	case from == p.node || p.state != served || p.voiceFlows(b.now) || from.Replica() != p.address.Replicas(b.shardSize(p)).Of(0):
	case hears:
		b.moveLeg(p, 0, from.Replica())
	default:
		b.askForStatus(p, from)
	}
}

// signalLegs sends a signal by leg 0, or by both legs.
func (b *Beam) signalLegs(p *phone, both bool, m wire.Coder) {
	b.signal(p, p.node, m)
	if both && p.second() != p.node {
		b.signal(p, p.second(), m)
	}
}

func (b *Beam) signalAll(p *phone, m wire.Coder) {
	for replica := range b.shardSize(p) {
		b.signal(p, p.node.Shard().Node(replica), m)
	}
}
