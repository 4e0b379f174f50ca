package phone

import (
	"baton/internal/base/wire"
	"baton/internal/dataplane/leg"
	"baton/internal/model/session"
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
		p.flows.score, p.flows.watches = leg.Score{}, [session.Legs]leg.Watch{}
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

// judgeLegs scores a voice packet that has come from a replica. If the anchor has had to
// do without both legs, the uplink is getting nowhere, and that replica is known to work.
func (b *Beam) judgeLegs(p *phone, from session.NodeID) {
	score := &p.flows.score
	bad, found := score.Taken()
	switch {
	case score.BothSilent() && !p.replicas.Has(from.Replica()):
		score.Moved(0)
		b.moveLeg(p, 0, from.Replica())
	case found:
		b.replaceLeg(p, bad)
	}
}

// rewatch starts afresh with each leg whose replica has changed.
func (f *flows) rewatch(was, is session.Replicas) {
	for l := range session.Leg(session.Legs) {
		if was.Of(l) != is.Of(l) {
			f.watches[l] = leg.Watch{}
		}
	}
}

// heardBy notes a record in which a replica says that it hears the phone.
func (b *Beam) heardBy(p *phone, node session.NodeID) {
	b.hearing = true
	for l := range session.Leg(session.Legs) {
		if p.flows != nil && p.replicas.Of(l) == node.Replica() {
			p.flows.watches[l].Heard(b.now)
		}
	}
}

// watchLegs follows each voice frame that the phone sends, and replaces a replica that does not answer.
// The first copy goes up by leg 0, so that is always watched. It may come down by either leg, so leg 1 is
// watched when nothing does, or when the phone must know whether it can hear anything at all.
func (b *Beam) watchLegs(p *phone) {
	if p.state != served || p.ticket != nil || p.leaveBy != 0 || p.second() == p.node {
		return
	}
	f := p.flows
	if !f.watches[0].Quiet(b.now) && b.now.Sub(f.voiceTakenAt) < leg.QuietAfter {
		return
	}
	for l := range session.Leg(session.Legs) {
		f.watches[l].Heard(b.hearingAt[p.node.Shard().Node(p.replicas.Of(l))]) // one that answers others is slow, not dead
	}
	for l := range session.Leg(session.Legs) {
		switch w := &f.watches[l]; {
		case w.Failed(b.now, &f.watches[1-l]):
			f.score.Moved(l)
			b.replaceLeg(p, l)
		case w.Probe(b.now):
			b.signal(p, p.node.Shard().Node(p.replicas.Of(l)), b.activation(p))
		}
	}
}

// returnHome takes a phone that is not in a call back to its address's replica, once that speaks again.
func (b *Beam) returnHome(p *phone, from session.NodeID) {
	if from != p.node && p.state == served && !p.voiceFlows(b.now) && from.Replica() == p.address.Replicas(b.shardSize(p)).Of(0) {
		b.moveLeg(p, 0, from.Replica())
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
