package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A packet for another phone takes every short way that there may be to it, and
// goes by the anchors as well unless its receiver is known to be served on this core.
const (
	// servedFor is how long another shard's word that it serves the receiver holds. It answers every packet.
	servedFor = 50 * time.Millisecond
	// A receiver that no shard has found is sought for seekFor in every seekEvery.
	seekFor   = 60 * time.Millisecond
	seekEvery = time.Second
)

// partner is the phone that a bearer last sent to.
type partner struct {
	address   session.Address
	shard     session.ShardID // of this core, that last had it
	id        session.ID      // if that is this shard
	phase     session.Phase
	briefedIn uint32 // see briefTarget
	foundAt   mono.Time
	servedAt  mono.Time
	soughtAt  mono.Time
	elsewhere *shortcuts // see shortcut.go
}

// switchOnBoard sends a packet towards a receiver on this core, and reports whether that is sure to be served here.
func (p *Path) switchOnBoard(b *bearer, f *frame.Frame) bool {
	known := b.traffic.partnerAt(f.Packet.Destination)
	defer p.briefTarget(b, f)
	f.Kind = frame.Visit
	known.id = 0
	switch to := p.byAddress.Get(known.address); {
	case to != nil && to.Phase != session.Surrendered:
		known.id, b.traffic.receiver = to.ID, to
		p.found(b, p.links.Self.Shard(), p.offer(to, f), otherPlace(to))
		if known.phase == session.Released { // it has been passed on
			return false
		}
	case p.within(lately, known.foundAt) && known.shard != p.links.Self.Shard():
		p.sendOnBoard(p.links.Pick(known.shard, known.address, 0, f.Leg), f, areOne(f.Replicas))
	default:
		known.servedAt = 0
		p.seek(b, f)
	}
	if p.within(servedFor, known.servedAt) {
		return true
	}
	p.takeShortcuts(known, f)
	return false
}

// sendOnBoard sends a packet to another replica of this core. alone says that its other leg may not go elsewhere.
func (p *Path) sendOnBoard(to session.NodeID, f *frame.Frame, alone bool) {
	if p.links.Send(to, f) && alone && f.Packet.Class == frame.Voice && !f.Packet.Note() {
		p.links.KeepCopy(to, f)
	}
}

// areOne is also true of replicas that are not known.
func areOne(r session.Replicas) bool { return r.Of(0) == r.Of(1) }

// answerTo returns a Found for the sender of a packet.
func answerTo(f *frame.Frame) frame.Frame {
	return frame.Frame{Kind: frame.Found, Origin: f.Origin, Address: f.Packet.Destination}
}

// partnerAt returns what is known of the phone at an address, and forgets any other.
func (t *traffic) partnerAt(a session.Address) *partner {
	if t.partner.address != a {
		t.partner = partner{address: a}
	}
	return &t.partner
}

// seek sends a packet to every other shard of this core: at once if the last search found its receiver, always if there is no other way, and otherwise now and then.
func (p *Path) seek(b *bearer, f *frame.Frame) {
	known, self := &b.traffic.partner, p.links.Self
	if !p.within(seekEvery, known.soughtAt) || known.foundAt >= known.soughtAt {
		known.soughtAt = p.now()
	}
	if !p.within(seekFor, known.soughtAt) && p.links.Usable(p.links.Pick(b.anchor, b.Address, 0, f.Leg)) {
		return
	}
	for index := range p.links.Topology.Core(self.Core()).Shards {
		if index != self.Shard().Index() {
			p.links.Send(p.links.Pick(self.Core().Shard(index), known.address, 0, f.Leg), f)
		}
	}
}

// visit takes a packet from another shard, and says so if the receiver is here.
func (p *Path) visit(to *bearer, from session.NodeID, f *frame.Frame) {
	switch {
	case !f.Origin.Phone():
		p.counts.Add(stats.Unauthentic)
	case to == nil:
	case from.Core() != p.links.Self.Core():
		p.visitFromAfar(from, to, f)
	default:
		found := answerTo(f)
		found.Phase, found.Target = p.offer(to, f), otherPlace(to)
		p.links.Send(from, &found)
	}
}

// Found takes that answer, or a source's word to a target.
func (p *Path) Found(from session.ShardID, f *frame.Frame) {
	b := p.bearers.Get(session.ID(f.Origin.ID))
	switch {
	case b == nil:
	case b.Phase == session.Staged && from == b.Source:
		p.notePlace(b.active().partnerAt(f.Address), f.Target)
	case b.traffic == nil || b.traffic.partner.address != f.Address:
	case from.Core() == p.links.Self.Core():
		p.found(b, from, f.Phase, f.Target)
	default:
		p.notePlace(&b.traffic.partner, f.Target)
	}
}

// found notes where on this core a partner stands, and the other shard of its handover.
func (p *Path) found(b *bearer, at session.ShardID, phase session.Phase, other session.ShardID) {
	known := &b.traffic.partner
	known.shard, known.phase, known.foundAt, known.servedAt = at, phase, p.now(), 0
	if phase == session.Serving {
		known.servedAt = p.now()
	}
	if other != 0 {
		p.notePlace(known, other)
	}
}

// offer takes a packet from a phone on this core to a receiver that this shard holds, and returns the receiver's phase.
func (p *Path) offer(to *bearer, f *frame.Frame) session.Phase {
	if !p.leased(to) {
		return session.Surrendered
	}
	down := frame.Frame{Kind: frame.Downlink, Leg: f.Leg, Origin: f.Origin, Packet: f.Packet}
	switch to.Phase {
	case session.Serving:
		p.sendOnBoard(p.receivingReplica(to, f), &down, areOne(f.Replicas) || areOne(p.replicasOf(to)))
		if p.awaitsPhone(to) { // it may be elsewhere by now
			return session.Staged
		}
	case session.Staged: // it may be a moment behind in the same handover, or still far away
		p.keep(to, &down)
		if f.Packet.Class == frame.Data { // voice takes a shortcut there
			p.passOn(to.Source, &down)
		}
	default:
		p.downlink(to, &down)
	}
	return to.Phase
}

// receivingReplica pairs the sender's legs with the receiver's, so that no replica is in both pairs.
func (p *Path) receivingReplica(to *bearer, f *frame.Frame) session.NodeID {
	self, replicas, leg := p.links.Self, p.replicasOf(to), f.Leg
	if f.Packet.Class == frame.Voice {
		if replicas.Has(self.Replica()) {
			return self
		}
		if f.Replicas != 0 && f.Replicas.Has(replicas.Of(leg)) {
			leg = 1 - leg
		}
	}
	return p.links.Pick(self.Shard(), to.Address, replicas, leg)
}
