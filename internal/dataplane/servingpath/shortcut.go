package servingpath

import (
	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// When the ends of an on-board call part, the way through the anchors is two feeders longer. So its voice also takes a
// shortcut: a Visit straight to the shard that has the other end. The anchors' copy still goes, so a wrong place costs only time.
//
// A place is learned before it is needed. A source tells a leaving phone's target where the other end is, and
// tells the other end's shard where the phone is going. A place is kept for as long as it answers the Visits.
//
// Between two ground cores there is no shortcut. It would save no feeder, and have each node send to every other.

// rehearseEvery is how often a source tells a target that is only staged, so that its links are open in time. With a pause of speech
// added, it is within the eager searches.
const rehearseEvery = 5 * seekEvery / 4

// A place that has stopped answering is tried in the next eagerSeeks searches for the receiver, and then in one of every idleSeeks.
const (
	eagerSeeks = 2
	idleSeeks  = 8
)

// shortcuts are the shards of other cores that have a phone's partner, or are about to.
type shortcuts [2]struct {
	shard   session.ShardID
	foundAt mono.Time
}

// notePlace takes word of a shard that has the partner, in place of the stalest.
func (p *Path) notePlace(known *partner, shard session.ShardID) {
	if shard.Core() == p.links.Self.Core() || p.links.Topology.Replicas(shard) == 0 {
		return
	}
	if known.elsewhere == nil {
		known.elsewhere = &shortcuts{}
	}
	place, other := &known.elsewhere[0], &known.elsewhere[1]
	if other.shard == shard || place.shard != shard && other.foundAt < place.foundAt {
		place = other
	}
	if place.shard != shard || !p.within(lately, place.foundAt) {
		p.links.Mesh.Warm(p.now(), shard)
	}
	place.shard, place.foundAt = shard, p.now()
}

// takeShortcuts sends voice to each place that has answered lately. While the receiver is sought, it tries the others too.
func (p *Path) takeShortcuts(known *partner, f *frame.Frame) {
	if known.elsewhere == nil || f.Packet.Class != frame.Voice {
		return
	}
	for _, place := range known.elsewhere {
		if place.shard == 0 || p.isGround(place.shard) && p.isGround(p.links.Self.Shard()) {
			continue
		}
		seeks := p.now().Sub(place.foundAt) / seekEvery
		if p.within(lately, place.foundAt) || p.within(seekFor, known.soughtAt) && (seeks < eagerSeeks || seeks%idleSeeks == 0) {
			p.takeShortcut(place.shard, f)
		}
	}
}

// takeShortcut sends one leg's copy. To or from the ground both take the direct link, since only one replica is at that core's own site.
func (p *Path) takeShortcut(to session.ShardID, f *frame.Frame) {
	route := f.Leg
	if p.isGround(to) || p.isGround(p.links.Self.Shard()) {
		route = 0
	}
	p.links.SendBy(route, p.replicaAt(to, f.Packet.Destination, f.Leg), f)
}

// replicaAt returns the replica of another core's shard that a phone is likely to use for a leg.
func (p *Path) replicaAt(shard session.ShardID, a session.Address, leg session.Leg) session.NodeID {
	const allUp = ^session.ReplicaSet(0)
	t := p.links.Topology
	return p.links.Pick(shard, a, t.LegsNearEdge(shard, a.Replicas(max(t.Replicas(shard), 1)), allUp), leg)
}

func (p *Path) isGround(s session.ShardID) bool {
	return p.links.Topology.Is(s.Core(), federation.Ground)
}

// briefTarget follows a voice frame, and tells the sender's next shard each place of its partner.
func (p *Path) briefTarget(b *bearer, f *frame.Frame) {
	known, round := &b.traffic.partner, uint32(p.now()/mono.Time(rehearseEvery))
	if b.Grant.Target == 0 || f.Packet.Class != frame.Voice || !p.movesNext(b) && known.briefedIn == round {
		return
	}
	known.briefedIn = round
	tell := func(shard session.ShardID, foundAt mono.Time) {
		if p.within(lately, foundAt) && shard.Core() != b.Grant.Target.Core() {
			word := answerTo(f)
			word.Leg, word.Target = f.Leg, shard
			p.links.Send(p.replicaAt(b.Grant.Target, b.Address, f.Leg), &word)
		}
	}
	tell(known.shard, known.foundAt)
	if known.elsewhere != nil {
		for _, place := range known.elsewhere {
			tell(place.shard, place.foundAt)
		}
	}
}

// movesNext reports whether a phone is leaving, or has a grant and has just been left behind by its partner. An edge gives no other warning.
func (p *Path) movesNext(b *bearer) bool {
	if p.leaving(b) {
		return true
	}
	return b.Grant.Target != 0 && b.traffic != nil && p.within(leavingFor, b.traffic.partner.foundAt) && !p.within(servedFor, b.traffic.partner.servedAt)
}

// otherPlace returns the other shard of a handover that a receiver is in or has staged, or zero.
func otherPlace(to *bearer) session.ShardID {
	if to.Phase == session.Staged {
		return to.Source
	}
	return to.Grant.Target
}

// visitFromAfar takes voice from another core, and says where its receiver is or is going.
func (p *Path) visitFromAfar(from session.NodeID, to *bearer, f *frame.Frame) {
	if f.Packet.Class != frame.Voice || p.links.Topology.Is(from.Core(), federation.Gateway) {
		return
	}
	if to.traffic != nil && to.traffic.partner.address == f.Packet.Source {
		p.notePlace(&to.traffic.partner, from.Shard())
	}
	answer := answerTo(f)
	answer.Leg = f.Leg
	if p.offer(to, f) == session.Serving {
		answer.Target = p.links.Self.Shard()
		p.links.Send(from, &answer)
	}
	if p.movesNext(to) {
		answer.Target = to.Grant.Target
		p.links.Send(from, &answer)
	}
}
