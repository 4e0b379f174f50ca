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
func (p *phone) heardFrom(node session.NodeID) {
	p.heardAt = p.now
	if node != p.node && p.probes == probedAll && p.state == served {
		p.shun(p.node)
		p.replaceFirst(p.replicas.With(0, node.Replica()), 0, true)
	}
	if node == p.node {
		p.expectNothing()
	}
}

func (p *phone) probeIsDue() bool { return p.probeAt != 0 && p.now >= p.probeAt }

func (p *phone) expectNothing() { p.probeAt, p.overdue, p.probedAt, p.probes = 0, 0, 0, probedNone }

// expect sets a time by which the phone should hear from its leg 0, unless it is probing already.
func (p *phone) expect(within time.Duration) {
	if at := p.now.Add(within + p.backlog); p.probeAt == 0 || at < p.probeAt && p.probedAt == 0 {
		p.probeAt = at
	}
}

// expectAnswer is expect, and sets a timer for that time too.
func (p *phone) expectAnswer(within time.Duration) {
	p.expect(within)
	p.remind(p.probeAt)
}

func (e *env) idlePatience() time.Duration {
	return cmp.Or(e.cfg.KeepAlive, e.monitor.heartbeat.idlePatience, idlePatience)
}

// probe has a served phone ask its core for a word, unless it has had one in the last second.
func (p *phone) probe() {
	if p.state == served && p.now.Sub(p.heardAt) >= time.Second {
		p.expectAnswer(0)
	}
}

// Readdressed has a phone show its core at once that its datagrams come from a new address.
func (b *Beam) Readdressed(now mono.Time, i Index) {
	p := b.at(now, i)
	if p.state == served && p.away == 0 {
		p.signalLegs(true, p.activation())
		p.expectAnswer(signalPatience)
		p.reopenAt = 0
		p.keepWaysOpen()
	}
}

// keepWaysOpen sends every replica a word that needs no answer. Address translation lets in only those that the phone has
// lately sent to, and when its own replica dies the downlink comes from another. When its core dies, a page comes from another core.
func (p *phone) keepWaysOpen() {
	if p.cfg.KeepAlive == 0 {
		return
	}
	if p.now >= p.reopenAt {
		p.reopenAt = p.now.Add(p.cfg.KeepAlive)
		p.signalAll(&radio.Here{})
		for core := range p.otherCores {
			shard := p.shardAt(core)
			for replica := range p.cfg.Topology.Replicas(shard) {
				p.monitor.keepAlive(shard.Node(replica))
			}
		}
	}
	p.wake(p.reopenAt)
}

func (p *phone) stepContact() {
	if p.leaveBy != 0 { // a probe would end the keeping of its downlink
		return
	}
	p.watchCore()
	if p.state != served {
		return
	}
	if p.probeAt == 0 && p.now.Sub(p.heardAt) >= p.idlePatience() || p.probeIsDue() {
		p.answerSilence()
	}
	if p.state == served {
		p.remind(p.contactAt())
		p.keepWaysOpen()
	}
}

// contactAt returns when stepContact is next to run. A call that talks is looked at with its next report, since its frames are their own clock.
func (p *phone) contactAt() mono.Time {
	if p.probedAt == 0 && p.wantsInterval(pausedAfter) {
		return p.callReportsAt()
	}
	return cmp.Or(p.probeAt, p.heardAt.Add(p.idlePatience()))
}

// answerSilence takes the next step for a phone whose word is overdue.
// A replica that hears other phones is slow and not dead, and probes from them all would only slow it more.
func (p *phone) answerSilence() {
	a, first, inCall := p.monitor.shard(p.node.Shard()), p.monitor.replica(p.node), p.inCall(p.now)
	quiet := p.now.Sub(first.hearsAt)
	slow, full := quiet < first.patience(), a.listened(p.now) && !first.hasRoom()
	p.overdue, p.probeAt = cmp.Or(p.overdue, p.now), p.now.Add(signalPatience+p.backlog)
	patience := corePatience + p.backlog
	if slow {
		patience *= 2
	}
	if slow && full {
		p.probeAt = p.now.Add(corePatience)
	}
	switch {
	case p.probedAt != 0 && (p.now.Sub(p.probedAt) >= patience || !inCall && p.ignored(p.probedAt) && p.alternative() != 0):
		p.abandon()
		return
	case p.tendLegs():
		return
	case slow && p.probedAt == 0 && (!inCall || full) && p.now.Sub(p.overdue) < corePatience: // data needs no answer, and voice may be shed
		p.probeAt = first.hearsAt.Add(first.patience())
		if quiet < frameEvery || full { // the replica has outlived the packet, or beacons will tell
			p.probeAt = p.overdue.Add(corePatience)
		}
		return
	case p.now.Sub(p.silentSince(a)) >= beaconPatience: // its beacons will say when it is back
	case p.probes != probedNone:
		p.probes = probedAll
		p.signalAll(p.activation())
	default:
		p.probes = probedFirst
		p.signal(p.node, p.activation())
		if !slow {
			p.probeAt = p.now.Add(othersAfter)
		}
	}
	p.probedAt = cmp.Or(p.probedAt, p.now)
}

// ignored reports whether the core that a phone asked at that time has shown that it is not listening.
func (p *phone) ignored(askedAt mono.Time) bool {
	a := p.monitor.shard(p.node.Shard())
	if !p.inCall(p.now) {
		return p.now.Sub(max(askedAt, a.hearsAt)) >= a.roundTrip()+otherSlack
	}
	return p.now.Sub(p.silentSince(a)) >= steadyGap || a.hearsAt < askedAt && p.now.Sub(askedAt) >= a.roundTrip()+steadyGap
}

// askForStatus probes one replica, no more often than a probe can be answered.
func (p *phone) askForStatus(node session.NodeID) {
	if p.state == served && p.now.Sub(p.checkedAt) >= legsFirst {
		p.checkedAt = p.now
		p.signal(node, p.activation())
	}
}
