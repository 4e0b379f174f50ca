package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A move to a core whose radio is dead costs a call a long silence, so somebody first tries that radio with a ping.
// A phone that retunes in no time always does. Any other does so only when its core asks, since it is away
// for two retunes, while the core keeps its downlink. See serving/scouts.go for whom the core asks.
const (
	// pingPatience is the wait for the first ping's answer, and awayPatience the same for a phone that must retune. Both double with each ping.
	pingPatience = 30 * time.Millisecond
	awayPatience = 120 * time.Millisecond
	// pingTries is how often one target is tried before another is, if that takes no retuning.
	pingTries = 3
	// provedFor is how long an answer counts, from when the phone is back.
	provedFor = 200 * time.Millisecond
)

// trial is a phone's knowledge of a target's radio.
type trial struct {
	leaveBy         mono.Time      // set while it waits to hear that its own core keeps its downlink
	away            session.CoreID // the core that the radio is tuned to, or is returning from, or zero
	provedAt        mono.Time
	awayAt          mono.Time // when it left its own core
	backAt          mono.Time // when it will stop waiting for the answer; zero until it has sent the ping
	requestingSince mono.Time // when it first asked to move
	requestedAt     mono.Time // and last
	heldAt          mono.Time // when its core last said that it has no proof
	restUntil       mono.Time // it makes no trial before then, so that it is at its own core for most of the time
	nonce           uint32
	tried           session.CoreID
	pings           uint8 // since the last answer
	returned        bool  // it is on its way back
}

// proved reports whether the target's radio has lately answered this phone.
func (b *Beam) proved(p *phone, target session.CoreID) bool {
	return p.tried == target && p.provedAt != 0 && b.now.Sub(p.provedAt) < provedFor+b.cfg.Retune
}

// scout follows the core's request for a trial. A call makes none.
func (b *Beam) scout(p *phone) {
	if p.askAt == 0 || p.ticket != nil || p.leaveBy != 0 {
		return
	}
	if p.requestedAt != 0 && b.now.Sub(p.requestedAt) < heardRetry { // or the core only wants a volunteer
		p.heldAt, p.askAt = b.now, min(p.askAt, b.now.Add(heardRetry))
		b.wake(p, p.askAt)
	}
	if !p.voiceFlows(b.now) && b.now >= p.restUntil && b.now < p.lastChance().Add(-2*b.cfg.Retune) {
		b.tryRadio(p)
	}
}

// tryRadio starts a trial, and sets when the phone goes on if that is not answered.
func (b *Beam) tryRadio(p *phone) {
	if b.cfg.Retune == 0 && p.pings > 0 && p.pings%pingTries == 0 {
		p.turnToNextTarget()
	}
	target := p.nextTarget()
	if p.tried != target || p.pings == 0 {
		p.nonce = b.random.Uint32()
	}
	p.tried, p.provedAt = target, 0
	p.pings = min(p.pings, 254) + 1
	if b.cfg.Retune == 0 {
		b.ping(p, p.pings > 1 || p.inCall(b.now))
		p.askAt = b.now.Add(b.patience(p))
		return
	}
	absence := 2*b.cfg.Retune + b.patience(p)
	b.signalLegs(p, p.pings > 1, &radio.Away{Target: target, For: absence + awayPatience})
	p.leaveBy = b.now.Add(awayPatience)
	p.restUntil = p.leaveBy.Add(2 * absence)
	p.askAt = b.now // which waits for its return
	b.wake(p, p.leaveBy)
}

// goAway retunes for a trial. The core's answer to Away comes behind the last packet that it did not keep.
func (b *Beam) goAway(p *phone) {
	p.leaveBy, p.away, p.awayAt, p.backAt, p.returned = 0, p.tried, b.now, 0, false
	p.deafUntil = b.now.Add(b.cfg.Retune)
	b.wake(p, p.deafUntil)
}

// patience is how long the phone waits for the answer to its latest ping.
func (b *Beam) patience(p *phone) time.Duration {
	if b.cfg.Retune == 0 {
		return pingPatience << min(p.pings-1, 3)
	}
	return max(min(awayPatience<<min(p.pings-1, 1), recentFor-2*b.cfg.Retune-pingPatience), awayPatience) // its packets are kept no longer
}

func (b *Beam) ping(p *phone, everyReplica bool) {
	shard := b.cfg.Topology.ServingShard(p.tried, p.id)
	n := b.cfg.Topology.Replicas(shard)
	for replica := range n {
		if everyReplica || replica == p.address.Replicas(n).Of(0) {
			b.writer.Clear(b.path(shard.Node(replica)), &radio.Ping{Session: p.id, Nonce: p.nonce})
		}
	}
}

// pinged takes the answer.
func (b *Beam) pinged(p *phone, from session.CoreID, m *radio.Ping) {
	if p == nil || p.state != served || p.pings == 0 || from != p.tried || m.Nonce != p.nonce || !p.covered(from) || b.now < p.deafUntil {
		return
	}
	if b.cfg.Retune > 0 && (p.away == 0 || p.returned) {
		return
	}
	p.provedAt, p.pings, p.backAt = b.now, 0, b.now
	if p.askAt != 0 {
		p.askAt = b.now
	}
	b.step(p)
}

// stepTrial takes a phone that is away through its ping and back. It is not called while the radio is retuning.
func (b *Beam) stepTrial(p *phone) {
	switch {
	case b.now < p.leaveBy:
		b.wake(p, p.leaveBy)
	case p.leaveBy != 0:
		b.goAway(p)
	case p.away == 0:
	case p.returned:
		p.away = 0
		p.expectNothing()
		if p.pings > 0 {
			p.turnToNextTarget()
		}
		b.signalLegs(p, p.inCall(b.now), b.activation(p))
		b.repeat(p, p.awayAt)
	case p.backAt == 0:
		b.ping(p, true)
		p.backAt = b.now.Add(b.patience(p))
		b.wake(p, p.backAt)
	case b.now < p.backAt:
		b.wake(p, p.backAt)
	default:
		p.returned, p.deafUntil = true, b.now.Add(b.cfg.Retune)
		b.wake(p, p.deafUntil)
	}
}
