package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A phone in a call uses two replicas of its core, one for each leg. Data and most signals use leg 0.
// Every record names both, which is how the core and the anchor learn where to send the downlink.
//
// A busy node drops second legs, so leg 0 leaves a replica that is down at once. In a call it takes leg 1's, which adds to nobody's
// load. Any other change waits for the phone's turn, and for room: then it takes the legs that its address gives among those that are up.
const (
	// A phone's turn comes once a stall would have passed, and then within up to turnsTake: the busier the shard, the more slowly.
	stallPasses = 100 * time.Millisecond
	turnsTake   = 5 * time.Second
	// A replica has room while it uses less than roomBelow percent of its capacity. A fuller
	// loop queues at every hiccup, which costs its calls more than second legs would save them.
	roomBelow = 60
	// shunFor is how long it keeps off a replica that is up, but has failed it.
	shunFor = 10 * time.Second
)

// legs is where a phone stands with the replicas of its core.
type legs struct {
	turnAt     mono.Time // zero while it uses those that it should
	lameAt     mono.Time // when one of its legs was last down
	shunnedAt  mono.Time
	sentOnAt   mono.Time // when one last said that it has no way to the anchor
	repeatedAt [session.Legs]mono.Time
	shunned    session.ReplicaSet
}

// second returns the replica of leg 1.
func (p *phone) second() session.NodeID { return p.node.Shard().Node(p.replicas.Of(1)) }

func (p *phone) shardSize() int { return p.cfg.Topology.Replicas(p.node.Shard()) }

func (p *phone) use(shard session.ShardID, r session.Replicas) {
	p.replicas, p.node, p.turnAt = r, shard.Node(r.Of(0)), 0
}

// turnToNextReplica is for a request that has had no answer.
func (p *phone) turnToNextReplica() {
	n, up := p.shardSize(), p.usable(p.monitor.shard(p.node.Shard()))
	next := (p.node.Replica() + 1) % n
	if !up.Has(next) && up.Has((next+1)%n) {
		next = (next + 1) % n
	}
	p.use(p.node.Shard(), p.replicas.With(0, next))
}

// usable returns the replicas that are up, less any that the phone shuns if it can afford to.
func (p *phone) usable(a *shardView) session.ReplicaSet {
	up := a.up(p.now)
	if p.shunned != 0 && p.now.Sub(p.shunnedAt) >= shunFor {
		p.shunned = 0
	}
	if up&^p.shunned == 0 {
		return up
	}
	return up &^ p.shunned
}

func (p *phone) shun(node session.NodeID) {
	p.shunned, p.shunnedAt = p.shunned|1<<node.Replica(), p.now
}

// chooseLegs picks the replicas of a shard that the phone is new to.
func (p *phone) chooseLegs(shard session.ShardID, address session.Address) {
	a := p.monitor.shard(shard)
	up, usual := p.usable(a), address.Replicas(len(a.replicas))
	r := address.ReplicasAmong(len(a.replicas), up)
	switch {
	case a.hasRoom(usual, r):
	case up.Has(usual.Of(0)):
		r = usual
	case up.Has(usual.Of(1)):
		r = usual.With(0, usual.Of(1))
	}
	p.use(shard, p.nearEdge(shard, r, up))
}

// nearEdge keeps one of a relayed phone's legs at its edge's site.
func (p *phone) nearEdge(shard session.ShardID, r session.Replicas, up session.ReplicaSet) session.Replicas {
	if p.relayed == nil || shard.Core() != p.beacons[0].Core {
		return r
	}
	return p.cfg.Topology.LegsNearEdge(shard, r, up)
}

// tendLegs follows each packet of a phone that is served, and reports whether it has moved leg 0 off a replica that is down.
func (p *phone) tendLegs() bool {
	a := p.monitor.shard(p.node.Shard())
	up := p.usable(a)
	call := p.voiceFlows(p.now)
	narrow := call && (p.keepsToOneReplica(a) || a.isOnlySound(up))
	wanted := p.wantedLegs(a, up, narrow)
	first, second := p.replicas.Of(0), p.replicas.Of(1)
	if !up.Has(first) || !up.Has(second) {
		p.lameAt = p.now
	}
	if call && p.now.Sub(p.lameAt) < recentFor && up.Has(first) {
		p.mendOnlyLeg(a)
	}
	switch {
	case up == 0 || p.ticket != nil || p.leaveBy != 0 || p.replicas == wanted:
		p.turnAt = 0
	case !up.Has(first):
		s, carried := &a.replicas[first], call && up.Has(second) && p.bringsVoice() // by leg 1
		if carried && p.monitor.levelOf(p.now, p.second()) <= triage.SecondLegs {   // one that sheds some has no room for all as first legs
			wanted = p.replicas.With(0, second)
		}
		p.replaceFirst(wanted, s.cameAt.Add(-max(s.Quiet, frameEvery)-a.roundTrip()), !carried)
		return true
	case narrow || first == second:
		p.useLegs(wanted)
	case !a.listened(p.now): // it cannot tell whether the replica that it left is back
	case call && !up.Has(second) && !p.bringsVoice(): // its one leg is broken, and probably both ways
		p.useLegs(wanted)
		p.repeatLost(p.second(), p.now.Add(-overtaking), p.monitor.replica(p.second()).hasRoom())
	case p.turnAt != 0 && p.now >= p.turnAt && a.hasRoom(p.replicas, wanted):
		p.useLegs(wanted)
	case p.now >= p.turnAt:
		p.turnAt = p.now.Add(stallPasses + time.Duration(p.random.Float64()*a.fullness()*float64(turnsTake)))
	}
	return false
}

func (p *phone) wantedLegs(a *shardView, up session.ReplicaSet, narrow bool) session.Replicas {
	wanted := p.address.ReplicasAmong(len(a.replicas), up)
	if first := p.replicas.Of(0); narrow && first == p.replicas.Of(1) && up.Has(first) { // or all would go at once to a replica that has only just come back
		return p.replicas
	}
	if narrow {
		return session.NewReplicas(wanted.Of(0), wanted.Of(0))
	}
	return p.nearEdge(p.node.Shard(), wanted, up)
}

// keepsToOneReplica reports whether a call is to spare a thin radio, or its Beam's processor. Its one replica carries both legs from there on.
// Calls go back to two in the order of their addresses, so a queue that returns is short when it is noticed.
func (p *phone) keepsToOneReplica(a *shardView) bool {
	const lots = 64
	since := a.thinAt
	if !p.inEmergency() { // those are few
		since = max(since, p.pressedAt)
	}
	return since != 0 && p.now.Sub(since) < stallPasses+turnsTake*time.Duration(p.address%lots)/lots
}

// Pressed says that the Beam's loop has no time for second legs.
func (b *Beam) Pressed(now mono.Time) { b.pressedAt = now }

// mendOnlyLeg repeats a call's latest voice if its replica has just had to turn from an anchor replica. With two legs the other would have carried it.
// A call that has lately been sent on does not: its anchor is failing by turns, as under overload.
func (p *phone) mendOnlyLeg(a *shardView) {
	s := &a.replicas[p.node.Replica()]
	if p.now.Sub(p.sentOnAt) > time.Second && p.now.Sub(s.reroutedAt) < overtaking && s.reroutedAt.Sub(p.repeatedAt[0]) > 0 {
		p.repeatedAt[0] = p.now.Add(radio.BeaconEvery) // the next beacon may put the same event a little later
		p.repeatLost(p.node, s.reroutedAt.Add(-s.GroundTrip-overtaking-a.roundTrip()), s.hasRoom())
	}
}

// bringsVoice reports whether the legs that a call has are enough for its downlink.
func (p *phone) bringsVoice() bool { return p.now.Sub(p.flows.voiceTakenAt) < beaconPatience }

// useLegs changes the replicas of a phone that is served. A call's next frame tells them, and any other phone says so.
func (p *phone) useLegs(r session.Replicas) {
	p.recordLegs(r)
	was := p.node
	p.use(p.node.Shard(), r)
	if !p.inCall(p.now) {
		p.signalLegs(p.voiceFlows(p.now), p.activation())
	}
	if p.node != was {
		p.expectNothing()
		p.expectAnswer(signalPatience)
	}
}

// replaceFirst moves leg 0 off a replica that has failed, and repeats what that cannot have passed on.
// Lost voice is repeated only to a replica with room, where it holds up no frame that is in time.
func (p *phone) replaceFirst(r session.Replicas, failedAt mono.Time, voiceLost bool) {
	unused := !p.endInterval().replicas.Has(r.Of(0))
	p.useLegs(r)
	if unused && voiceLost { // if it once had a leg, it still lacks a report, and would hold the downlink for one
		p.report()
	}
	p.repeatLost(p.node, failedAt, voiceLost && p.monitor.replica(p.node).hasRoom())
	p.usage.reportSoon(p)
}

// repeatsFor reports whether to repeat what a leg's replica says that it has dropped. It does not while the last repeat is on its way.
func (p *phone) repeatsFor(node session.NodeID) bool {
	at := &p.repeatedAt[0]
	if node != p.node {
		at = &p.repeatedAt[1]
	}
	if p.now.Sub(*at) < legsFirst {
		return false
	}
	*at = p.now
	return true
}

// sentOn follows a replica's word that it has no way to the anchor. The phone turns to another, unless that says the same in its beacons.
func (p *phone) sentOn(by session.NodeID) {
	p.sentOnAt = p.now
	a, anchor := p.monitor.shard(by.Shard()), p.cfg.Topology.AnchorOf(p.address)
	if a.listened(p.now) && !a.reaches(anchor) {
		return
	}
	p.shun(by)
	if up := a.up(p.now) &^ p.shunned; by == p.node && up != 0 {
		r := p.address.ReplicasAmong(p.shardSize(), up)
		// If the next has just lost an anchor replica too, the trouble is at the anchor, and repeats would add to it.
		p.replaceFirst(r, 0, p.now.Sub(a.replicas[r.Of(0)].reroutedAt) > recentFor)
	}
}

// settleLegs follows a core's first answer. Leg 0 goes to the replica that gave it, unless the phone has
// shown its ticket to them all. A phone behind address translation can be reached only from one that it has sent to.
func (p *phone) settleLegs(answered session.NodeID, ticketed bool) {
	if ticketed && (p.voiceFlows(p.leftAt) || p.node == answered) {
		return
	}
	p.chooseLegs(answered.Shard(), p.address)
	p.use(answered.Shard(), p.replicas.With(0, answered.Replica()))
	if p.replicas != p.address.Replicas(p.shardSize()) {
		p.signal(p.node, p.activation())
	}
}

// signalLegs sends a signal by leg 0, or by both legs.
func (p *phone) signalLegs(both bool, m wire.Coder) {
	p.signal(p.node, m)
	if both && p.second() != p.node {
		p.signal(p.second(), m)
	}
}

func (p *phone) signalAll(m wire.Coder) {
	for replica := range p.shardSize() {
		p.signal(p.node.Shard().Node(replica), m)
	}
}

// signalOthers sends a signal to every replica but that of leg 0.
func (p *phone) signalOthers(m wire.Coder) {
	for replica := range p.shardSize() {
		if other := p.node.Shard().Node(replica); other != p.node {
			p.signal(other, m)
		}
	}
}
