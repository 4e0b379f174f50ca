package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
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

func (b *Beam) shardSize(p *phone) int { return b.cfg.Topology.Replicas(p.node.Shard()) }

func (p *phone) use(shard session.ShardID, r session.Replicas) {
	p.replicas, p.node, p.turnAt = r, shard.Node(r.Of(0)), 0
}

// turnToNextReplica is for a request that has had no answer.
func (b *Beam) turnToNextReplica(p *phone) {
	n, up := b.shardSize(p), b.usable(p, b.airOf(p.node.Shard()))
	next := (p.node.Replica() + 1) % n
	if !up.Has(next) && up.Has((next+1)%n) {
		next = (next + 1) % n
	}
	p.use(p.node.Shard(), p.replicas.With(0, next))
}

// usable returns the replicas that are up, less any that the phone shuns if it can afford to.
func (b *Beam) usable(p *phone, a *air) session.ReplicaSet {
	up := a.up(b.now)
	if p.shunned != 0 && b.now.Sub(p.shunnedAt) >= shunFor {
		p.shunned = 0
	}
	if up&^p.shunned == 0 {
		return up
	}
	return up &^ p.shunned
}

func (b *Beam) shun(p *phone, node session.NodeID) {
	p.shunned, p.shunnedAt = p.shunned|1<<node.Replica(), b.now
}

// chooseLegs picks the replicas of a shard that the phone is new to.
func (b *Beam) chooseLegs(p *phone, shard session.ShardID, address session.Address) {
	a := b.airOf(shard)
	up, usual := b.usable(p, a), address.Replicas(len(a.stations))
	r := address.ReplicasAmong(len(a.stations), up)
	switch {
	case a.hasRoom(usual, r):
	case up.Has(usual.Of(0)):
		r = usual
	case up.Has(usual.Of(1)):
		r = usual.With(0, usual.Of(1))
	}
	p.use(shard, r)
}

func (s *station) hasRoom() bool { return s.Busy < roomBelow }

// hasRoom reports whether each replica that a change would add says that it has room.
func (a *air) hasRoom(inUse, wanted session.Replicas) bool {
	for leg := range session.Leg(session.Legs) {
		if replica := wanted.Of(leg); !inUse.Has(replica) && (a.down.Has(replica) || a.stations[replica].SentAt == 0 || !a.stations[replica].hasRoom()) {
			return false
		}
	}
	return true
}

// fullness returns how much of its room the busiest replica that is up has used, from 0 to 1.
func (a *air) fullness() (most float64) {
	for replica := range a.stations {
		if !a.down.Has(replica) {
			most = max(most, min(float64(a.stations[replica].Busy)/roomBelow, 1))
		}
	}
	return most
}

// tendLegs follows each packet of a phone that is served, and reports whether it has moved leg 0 off a replica that is down.
func (b *Beam) tendLegs(p *phone) bool {
	a := b.airOf(p.node.Shard())
	up := b.usable(p, a)
	wanted, call := p.address.ReplicasAmong(len(a.stations), up), p.voiceFlows(b.now)
	narrow := call && b.keepsToOneReplica(p, a)
	if narrow {
		wanted = session.NewReplicas(wanted.Of(0), wanted.Of(0))
	}
	first, second := p.replicas.Of(0), p.replicas.Of(1)
	if !up.Has(first) || !up.Has(second) {
		p.lameAt = b.now
	}
	if call && b.now.Sub(p.lameAt) < recentFor && up.Has(first) {
		b.mendOnlyLeg(p, a)
	}
	switch {
	case up == 0 || p.ticket != nil || p.leaveBy != 0 || p.replicas == wanted:
		p.turnAt = 0
	case !up.Has(first):
		s, carried := &a.stations[first], call && up.Has(second) && b.bringsVoice(p) // by leg 1
		if carried {
			wanted = p.replicas.With(0, second)
		}
		b.replaceFirst(p, wanted, s.heardAt.Add(-max(s.Quiet, frameEvery)-a.roundTrip()), !carried)
		return true
	case narrow || first == second:
		b.useLegs(p, wanted)
	case !a.listened(b.now): // it cannot tell whether the replica that it left is back
	case call && !up.Has(second) && !b.bringsVoice(p): // its one leg is broken, and probably both ways
		b.useLegs(p, wanted)
		b.repeatLost(p, p.second(), b.now.Add(-overtaking), b.stationOf(p.second()).hasRoom())
	case p.turnAt != 0 && b.now >= p.turnAt && a.hasRoom(p.replicas, wanted):
		b.useLegs(p, wanted)
	case b.now >= p.turnAt:
		p.turnAt = b.now.Add(stallPasses + time.Duration(b.random.Float64()*a.fullness()*float64(turnsTake)))
	}
	return false
}

// keepsToOneReplica reports whether a call is to spare a thin radio, or its Beam's processor. Its one replica carries both legs from there on.
// Calls go back to two in the order of their addresses, so a queue that returns is short when it is noticed.
func (b *Beam) keepsToOneReplica(p *phone, a *air) bool {
	const lots = 64
	since := max(a.thinAt, b.pressedAt)
	return since != 0 && b.now.Sub(since) < stallPasses+turnsTake*time.Duration(p.address%lots)/lots
}

// Pressed says that the Beam's loop has no time for second legs.
func (b *Beam) Pressed(now mono.Time) { b.pressedAt = now }

// mendOnlyLeg repeats a call's latest voice if its replica has just had to turn from an anchor replica. With two legs the other would have carried it.
// A call that has lately been sent on does not: its anchor is failing by turns, as under overload.
func (b *Beam) mendOnlyLeg(p *phone, a *air) {
	s := &a.stations[p.node.Replica()]
	if b.now.Sub(p.sentOnAt) > time.Second && b.now.Sub(s.reroutedAt) < overtaking && s.reroutedAt.Sub(p.repeatedAt[0]) > 0 {
		p.repeatedAt[0] = b.now.Add(radio.BeaconEvery) // the next beacon may put the same event a little later
		b.repeatLost(p, p.node, s.reroutedAt.Add(-s.GroundTrip-overtaking-a.roundTrip()), s.hasRoom())
	}
}

// bringsVoice reports whether the legs that a call has are enough for its downlink.
func (b *Beam) bringsVoice(p *phone) bool { return b.now.Sub(p.flows.voiceTakenAt) < beaconPatience }

// useLegs changes the replicas of a phone that is served. A call's next frame tells them, and any other phone says so.
func (b *Beam) useLegs(p *phone, r session.Replicas) {
	b.recordLegs(p, r)
	was := p.node
	p.use(p.node.Shard(), r)
	if !p.inCall(b.now) {
		b.signalLegs(p, p.voiceFlows(b.now), b.activation(p))
	}
	if p.node != was {
		p.expectNothing()
		b.expect(p, signalPatience)
		b.wake(p, p.probeAt)
	}
}

// replaceFirst moves leg 0 off a replica that has failed, and repeats what that cannot have passed on.
// Lost voice is repeated only to a replica with room, where it holds up no frame that is in time.
func (b *Beam) replaceFirst(p *phone, r session.Replicas, failedAt mono.Time, voiceLost bool) {
	unused := !p.replicas.Has(r.Of(0))
	b.useLegs(p, r)
	if unused && voiceLost { // if it once had a leg, it still lacks a report, and would hold the downlink for one
		b.report(p)
	}
	b.repeatLost(p, p.node, failedAt, voiceLost && b.stationOf(p.node).hasRoom())
	b.reportSoon(p)
}

// repeatsFor reports whether to repeat what a leg's replica says that it has dropped. It does not while the last repeat is on its way.
func (b *Beam) repeatsFor(p *phone, node session.NodeID) bool {
	at := &p.repeatedAt[0]
	if node != p.node {
		at = &p.repeatedAt[1]
	}
	if b.now.Sub(*at) < legsFirst {
		return false
	}
	*at = b.now
	return true
}

// sentOn follows a replica's word that it has no way to the anchor. The phone turns to another, unless that says the same in its beacons.
func (b *Beam) sentOn(p *phone, by session.NodeID) {
	p.sentOnAt = b.now
	a, anchor := b.airOf(by.Shard()), b.cfg.Topology.AnchorOf(p.address)
	if a.listened(b.now) && !a.reaches(anchor) {
		return
	}
	b.shun(p, by)
	if up := a.up(b.now) &^ p.shunned; by == p.node && up != 0 {
		r := p.address.ReplicasAmong(b.shardSize(p), up)
		// If the next has just lost an anchor replica too, the trouble is at the anchor, and repeats would add to it.
		b.replaceFirst(p, r, 0, b.now.Sub(a.stations[r.Of(0)].reroutedAt) > recentFor)
	}
}

// settleLegs follows a core's first answer. Leg 0 goes to the replica that gave it, unless the phone has
// shown its ticket to them all. A phone behind address translation can be reached only from one that it has sent to.
func (b *Beam) settleLegs(p *phone, answered session.NodeID, ticketed bool) {
	if ticketed && (p.voiceFlows(p.leftAt) || p.node == answered) {
		return
	}
	b.chooseLegs(p, answered.Shard(), p.address)
	p.use(answered.Shard(), p.replicas.With(0, answered.Replica()))
	if p.replicas != p.address.Replicas(b.shardSize(p)) {
		b.signal(p, p.node, b.activation(p))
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
