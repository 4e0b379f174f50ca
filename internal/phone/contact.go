package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const (
	// How long a phone waits for any word before it probes every replica.
	voicePatience  = 45 * time.Millisecond
	signalPatience = 250 * time.Millisecond
	dataPatience   = time.Second
	deniedPatience = 5 * time.Second // while it is barred or out of credit
	idlePatience   = 5 * time.Minute
	// carrierPatience is how long its carrier may be silent while another replica speaks.
	carrierPatience = 40 * time.Millisecond
	// carrierFirst is how long the carrier alone has to answer a probe.
	carrierFirst = 60 * time.Millisecond
	// onAirPatience is how lately a node must have served some phone to count as alive.
	onAirPatience = 70 * time.Millisecond
	// corePatience is how long it probes before it looks for service elsewhere.
	corePatience = 2 * time.Second
)

// contact is how a phone knows that its core is still there.
type contact struct {
	heardAt         mono.Time // from any replica
	carrierAt       mono.Time // from its carrier
	probeAt         mono.Time // zero while it expects nothing
	probingSince    mono.Time
	firstProbeAt    mono.Time
	probedAt        mono.Time
	carrierProbedAt mono.Time
	deafUntil       mono.Time
}

func (p *phone) beacon(core session.CoreID) int {
	return slices.IndexFunc(p.beacons, func(b Beacon) bool { return b.Core == core })
}

func (p *phone) covered(core session.CoreID) bool { return p.beacon(core) >= 0 }

// nextCore returns the covering core after the one that it is tuned to.
func (p *phone) nextCore() session.CoreID {
	return p.beacons[(p.beacon(p.node.Core())+1)%len(p.beacons)].Core
}

// tune points the radio at a core, and at the replica that should carry the phone there.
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
	p.node = shard.Node(address.Replica(t.Replicas(shard)))
}

func (b *Beam) turnToNextReplica(p *phone) {
	shard := p.node.Shard()
	p.node = shard.Node((p.node.Replica() + 1) % b.cfg.Topology.Replicas(shard))
}

// heardFrom notes an authentic record, and follows a replica that speaks when the carrier does not.
// It returns to its address's replica whenever that one speaks, so that one meter sees both directions.
func (b *Beam) heardFrom(p *phone, node session.NodeID) {
	if node != p.node && (b.now.Sub(p.carrierAt) > carrierPatience || node.Replica() == p.address.Replica(b.cfg.Topology.Replicas(node.Shard()))) {
		p.node = node
	}
	if node == p.node {
		p.carrierAt = b.now
	}
	p.heardAt, p.probeAt, p.probingSince, b.serving = b.now, 0, 0, true
}

// expect sets a time by which the phone should hear something.
func (b *Beam) expect(p *phone, within time.Duration) {
	if at := b.now.Add(within); p.probeAt == 0 || at < p.probeAt {
		p.probeAt = at
	}
}

func (b *Beam) stepContact(p *phone) {
	if p.probeAt == 0 && b.now.Sub(p.heardAt) >= idlePatience || p.probeAt != 0 && b.now >= p.probeAt {
		if p.probingSince == 0 {
			p.probingSince = b.now
		}
		// A carrier that is heard speaking to others is slow, not dead. Probes from
		// all its phones would only slow it more, so they wait, and then are few.
		// Only probes that go unanswered are a reason to leave: a data packet needs no answer.
		alive, probed := b.now.Sub(b.onAir[p.node]) < onAirPatience, p.firstProbeAt >= p.probingSince
		p.probeAt = b.now.Add(signalPatience)
		switch waited := b.now.Sub(p.firstProbeAt); {
		case probed && (waited >= 2*corePatience || !alive && waited >= corePatience):
			b.leave(p, Event{})
			b.search(p)
			return
		case alive && b.now.Sub(max(p.probingSince, p.probedAt)) < corePatience:
		case p.carrierProbedAt < p.probingSince && !p.inCall(b.now):
			// Only the carrier knows which packets it took, so no other replica should answer before it.
			// A call has no time for that, and needs none: its probes fall between its frames.
			b.signal(p, p.node, p.activation())
			p.carrierProbedAt, p.probeAt = b.now, b.now.Add(carrierFirst)
		default:
			b.probe(p)
			if p.probedAt = b.now; !probed {
				p.firstProbeAt = b.now
			}
		}
	}
	if p.probeAt != 0 {
		b.wake(p, p.probeAt)
	} else {
		b.wake(p, p.heardAt.Add(idlePatience))
	}
}

func (b *Beam) probe(p *phone) {
	shard, m := p.node.Shard(), p.activation()
	for replica := range b.cfg.Topology.Replicas(shard) {
		b.signal(p, shard.Node(replica), m)
	}
}
