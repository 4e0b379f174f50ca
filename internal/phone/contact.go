package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// Beacons speak of a whole cell, and only calls listen for them. So a phone also expects a word from its leg 0 after whatever
// it sends. With none it probes that replica, then them all, and takes the first that answers. In the end it leaves the core.
const (
	// How long a phone waits for that word.
	dataPatience   = 45 * time.Millisecond
	signalPatience = 250 * time.Millisecond // also after voice, and between probes
	deniedPatience = 5 * time.Second        // while it is barred or out of credit
	idlePatience   = 5 * time.Minute
	// othersAfter is how long after leg 0 the other replicas are probed.
	othersAfter = 20 * time.Millisecond
	// legsFirst is how long an answer from a phone's own replica takes.
	legsFirst = 30 * time.Millisecond
	// corePatience is how long it probes before it looks for service elsewhere; twice that at a core that hears others.
	corePatience = 2 * time.Second
	// With another core in cover, a phone that is not in a call gives up one that hears nobody after a round trip and otherSlack.
	otherSlack = 450 * time.Millisecond
)

// contact is how a phone knows that its core still serves it.
type contact struct {
	heardAt   mono.Time // from any replica
	probeAt   mono.Time // zero while it expects nothing
	overdue   mono.Time // when the word became overdue, or zero
	probedAt  mono.Time // first, since then
	deafUntil mono.Time // it is retuning
	checkedAt mono.Time // when it last asked a replica for its Status
	probes    probes
	reopenAt  mono.Time // see keepWaysOpen
}

// probes says whom a phone has asked since its word became overdue.
type probes uint8

const (
	probedNone probes = iota
	probedFirst
	probedAll
)

// heardFrom notes a record that shows that its replica hears the phone.
func (b *Beam) heardFrom(p *phone, node session.NodeID) {
	p.heardAt = b.now
	if node != p.node && p.probes == probedAll && p.state == served {
		b.shun(p, p.node)
		b.replaceFirst(p, p.replicas.With(0, node.Replica()), 0, true)
	}
	if node == p.node {
		p.expectNothing()
	}
}

func (p *phone) expectNothing() { p.probeAt, p.overdue, p.probedAt, p.probes = 0, 0, 0, probedNone }

// expect sets a time by which the phone should hear from its leg 0, unless it is probing already.
func (b *Beam) expect(p *phone, within time.Duration) {
	if at := b.now.Add(within); p.probeAt == 0 || at < p.probeAt && p.probedAt == 0 {
		p.probeAt = at
	}
}

func (b *Beam) idlePatience() time.Duration { return cmp.Or(b.cfg.KeepAlive, idlePatience) }

// Probe has a served phone ask its core for a word, unless it has had one in the last second.
func (b *Beam) Probe(now mono.Time, i Index) {
	p := b.at(now, i)
	if p.state == served && now.Sub(p.heardAt) >= time.Second {
		b.expect(p, 0)
		b.wake(p, p.probeAt)
	}
}

// Readdressed has a phone show its core at once that its datagrams come from a new address.
func (b *Beam) Readdressed(now mono.Time, i Index) {
	p := b.at(now, i)
	if p.state == served && p.away == 0 {
		b.signalLegs(p, true, b.activation(p))
		b.expect(p, signalPatience)
		b.wake(p, p.probeAt)
		p.reopenAt = 0
		b.keepWaysOpen(p)
	}
}

// keepWaysOpen sends every replica a word that needs no answer. Address translation lets in only those that the phone has
// lately sent to, and when its own replica dies the downlink comes from another. When its core dies, a page comes from another core.
func (b *Beam) keepWaysOpen(p *phone) {
	if b.cfg.KeepAlive == 0 {
		return
	}
	if b.now >= p.reopenAt {
		p.reopenAt = b.now.Add(b.cfg.KeepAlive)
		b.signalAll(p, &radio.Here{})
		for core := range p.otherCores {
			shard := b.shardAt(p, core)
			for replica := range b.cfg.Topology.Replicas(shard) {
				b.writer.Clear(b.path(shard.Node(replica)), &radio.Listen{Token: b.secret}) // its Welcome is too old to be taken
			}
		}
	}
	b.wake(p, p.reopenAt)
}

func (b *Beam) stepContact(p *phone) {
	if p.leaveBy != 0 { // a probe would end the keeping of its downlink
		return
	}
	if b.watchCore(p); p.state != served {
		return
	}
	if p.probeAt == 0 && b.now.Sub(p.heardAt) >= b.idlePatience() || p.probeAt != 0 && b.now >= p.probeAt {
		b.answerSilence(p)
	}
	if p.state == served {
		b.wake(p, cmp.Or(p.probeAt, p.heardAt.Add(b.idlePatience())))
		b.keepWaysOpen(p)
	}
}

// answerSilence takes the next step for a phone whose word is overdue.
// A replica that hears other phones is slow and not dead, and probes from them all would only slow it more.
func (b *Beam) answerSilence(p *phone) {
	a, first, inCall := b.airOf(p.node.Shard()), b.stationOf(p.node), p.inCall(b.now)
	quiet := b.now.Sub(first.hearsAt)
	slow, full := quiet < first.patience(), a.listened(b.now) && !first.hasRoom()
	p.overdue, p.probeAt = cmp.Or(p.overdue, b.now), b.now.Add(signalPatience)
	patience := corePatience
	if slow {
		patience *= 2
	}
	if slow && full {
		p.probeAt = b.now.Add(corePatience)
	}
	switch {
	case p.probedAt != 0 && (b.now.Sub(p.probedAt) >= patience || !inCall && b.ignored(p, p.probedAt) && b.alternative(p) != 0):
		b.abandon(p)
		return
	case b.tendLegs(p):
		return
	case slow && p.probedAt == 0 && (!inCall || full) && b.now.Sub(p.overdue) < corePatience: // data needs no answer, and voice may be shed
		if p.probeAt = first.hearsAt.Add(first.patience()); quiet < frameEvery || full { // the replica has outlived the packet, or beacons will tell
			p.probeAt = p.overdue.Add(corePatience)
		}
		return
	case b.now.Sub(b.silentSince(p, a)) >= beaconPatience: // its beacons will say when it is back
	case p.probes != probedNone:
		p.probes = probedAll
		b.signalAll(p, b.activation(p))
	default:
		p.probes = probedFirst
		if b.signal(p, p.node, b.activation(p)); !slow {
			p.probeAt = b.now.Add(othersAfter)
		}
	}
	p.probedAt = cmp.Or(p.probedAt, b.now)
}

// ignored reports whether the core that a phone asked at that time has shown that it is not listening.
func (b *Beam) ignored(p *phone, askedAt mono.Time) bool {
	a := b.airOf(p.node.Shard())
	if !p.inCall(b.now) {
		return b.now.Sub(max(askedAt, a.hearsAt)) >= a.roundTrip()+otherSlack
	}
	return b.now.Sub(b.silentSince(p, a)) >= steadyGap || a.hearsAt < askedAt && b.now.Sub(askedAt) >= a.roundTrip()+steadyGap
}

// askForStatus probes one replica, no more often than a probe can be answered.
func (b *Beam) askForStatus(p *phone, node session.NodeID) {
	if p.state == served && b.now.Sub(p.checkedAt) >= legsFirst {
		p.checkedAt = b.now
		b.signal(p, node, b.activation(p))
	}
}
