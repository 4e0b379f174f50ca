package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const (
	// How long a phone waits for any word before it probes.
	voicePatience  = 45 * time.Millisecond
	signalPatience = 250 * time.Millisecond
	dataPatience   = 45 * time.Millisecond
	deniedPatience = 5 * time.Second // while it is barred or out of credit
	idlePatience   = 5 * time.Minute
	// legsFirst is how long the replicas that it uses have to answer a probe, before the others are asked.
	legsFirst = 30 * time.Millisecond
	// onAirPatience is how lately a node must have served some phone to count as alive.
	onAirPatience = 45 * time.Millisecond
	// corePatience is how long it probes before it looks for service elsewhere.
	corePatience = 2 * time.Second
)

// contact is how a phone knows that its core is still there.
type contact struct {
	heardAt      mono.Time // from any replica
	answeredAt   mono.Time // by one that hears it
	probeAt      mono.Time // zero while it expects nothing
	probingSince mono.Time
	deafUntil    mono.Time
	firstProbeAt mono.Time // of every replica
	probedAt     mono.Time // likewise
	legsProbedAt mono.Time
	testedAt     mono.Time // when its call last probed a silent core
	unheard      bool      // its latest packet did not show that leg 0 hears it
	sentOnAt     mono.Time // when a replica last sent it on to another
	livedAt      mono.Time // when it last repeated itself to a replica that had restarted
}

func (p *phone) beacon(core session.CoreID) int {
	return slices.IndexFunc(p.beacons, func(b Beacon) bool { return b.Core == core })
}

func (p *phone) covered(core session.CoreID) bool { return p.beacon(core) >= 0 }

// nextCore returns the covering core after the one that it is tuned to.
func (p *phone) nextCore() session.CoreID {
	return p.beacons[(p.beacon(p.node.Core())+1)%len(p.beacons)].Core
}

// tune points the radio at a core, and at the replicas that should carry the phone there.
func (b *Beam) tune(p *phone, core session.CoreID) {
	if p.node != 0 && p.node.Core() != core && b.cfg.Retune > 0 {
		p.deafUntil = b.now.Add(b.cfg.Retune)
	}
	t, id, address := b.cfg.Topology, p.id, p.address
	if id == 0 {
		id = session.ID(b.random.Uint64())
	}
	if address == 0 {
		address = session.Address(id)
	}
	shard := t.ServingShard(core, id)
	p.replicas = address.Replicas(t.Replicas(shard))
	p.node = shard.Node(p.replicas.Of(0))
}

// heardFrom notes an authentic record. A phone whose legs have not answered takes the first replica that does.
func (b *Beam) heardFrom(p *phone, node session.NodeID) {
	unanswered := p.probingSince != 0 && p.probedAt >= p.probingSince
	p.heardAt, p.probeAt, p.probingSince, b.serving = b.now, 0, 0, true
	p.unheard = false
	if unanswered && p.state == served && node != p.node {
		b.moveLeg(p, 0, node.Replica())
	}
}

// heardPacket notes a downlink packet. It shows that data gets through the other way only if it
// comes from leg 0, and that replica hears the phone. A call's legs are judged by their copies.
func (b *Beam) heardPacket(p *phone, node session.NodeID, hears bool) {
	if p.inCall(b.now) || hears && node == p.node {
		b.heardFrom(p, node)
		return
	}
	p.heardAt, p.unheard, b.serving = b.now, true, true
}

// expect sets a time by which the phone should hear something.
func (b *Beam) expect(p *phone, within time.Duration) {
	if at := b.now.Add(within); p.probeAt == 0 || at < p.probeAt {
		p.probeAt = at
	}
}

func (b *Beam) idlePatience() time.Duration { return cmp.Or(b.cfg.KeepAlive, idlePatience) }

// Readdressed has a phone show its core at once that its datagrams come from a new address.
func (b *Beam) Readdressed(now mono.Time, i Index) {
	p := b.at(now, i)
	if p.state == served && p.away == 0 {
		b.signalLegs(p, true, b.activation(p))
		b.expect(p, signalPatience)
		b.wake(p, p.probeAt)
	}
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
	switch {
	case p.state != served:
	case p.probeAt != 0:
		b.wake(p, p.probeAt)
	default:
		b.wake(p, p.heardAt.Add(b.idlePatience()))
	}
}

// answerSilence probes the phone's legs, then every replica, and in the end leaves the core.
func (b *Beam) answerSilence(p *phone) {
	if p.probingSince == 0 {
		p.probingSince = b.now
	}
	// A replica that is heard speaking to others is slow, not dead. Probes from
	// all its phones would only slow it more, so they wait, and then are few.
	// Only probes that go unanswered are a reason to leave: a data packet needs no answer.
	alive, probed := !p.unheard && b.now.Sub(b.onAir[p.node]) < onAirPatience, p.firstProbeAt >= p.probingSince
	waited := b.now.Sub(p.firstProbeAt)
	p.probeAt = b.now.Add(signalPatience)
	switch {
	case probed && (waited >= 2*corePatience || !alive && waited >= corePatience || b.now >= b.abandonAt(p, p.firstProbeAt)):
		b.abandon(p)
	case alive && b.now.Sub(max(p.probingSince, p.probedAt)) < corePatience:
		if b.now == p.probingSince && !p.inCall(b.now) { // it has outlived the packet, so it need not be watched meanwhile
			p.probeAt = b.now.Add(corePatience)
		}
	case p.legsProbedAt < p.probingSince:
		b.signalLegs(p, p.inCall(b.now), b.activation(p))
		p.legsProbedAt, p.probeAt = b.now, b.now.Add(legsFirst)
		if p.inCall(b.now) {
			p.flows.watches[0].Probed(b.now)
			p.flows.watches[1].Probed(b.now)
		}
	default:
		b.signalAll(p, b.activation(p))
		p.probedAt = b.now
		if !probed {
			p.firstProbeAt = b.now
		}
	}
}
