package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A phone that has its ticket cannot go back. So before it asks to move, it tries the target's radio
// with a ping. If retuning takes time, it is away from its own core meanwhile, which keeps its downlink.
const (
	pingPatience = 30 * time.Millisecond
	// pingTries is how often one target is tried before another is.
	pingTries = 3
	// provedFor is how long an answer counts, on top of what it cost in retuning: see proved.
	provedFor = 200 * time.Millisecond
	// A call would not survive a trial with a longer retuning than this, and moves without.
	longestRetune = 100 * time.Millisecond
)

// trial is a phone's knowledge of a target's radio.
type trial struct {
	provedAt mono.Time
	leaveBy  mono.Time // set while it waits to hear that its own core keeps its downlink
	awayAt   mono.Time // when it left its own core
	backAt   mono.Time // when it will stop waiting for the answer; zero until it has sent the ping
	nonce    uint32
	tried    session.CoreID
	away     session.CoreID // the core that the radio is tuned to, or is returning from, or zero
	pings    uint8          // since the last answer
	returned bool           // it is on its way back
}

// proved reports whether the phone may ask to move to a target.
func (b *Beam) proved(p *phone, target session.CoreID) bool {
	if b.cfg.Retune > longestRetune && p.inCall(b.now) {
		return true
	}
	return p.tried == target && p.provedAt != 0 && b.now.Sub(p.provedAt) < provedFor+40*b.cfg.Retune
}

// tryRadio starts a trial, and returns when to start the next if it goes unanswered.
func (b *Beam) tryRadio(p *phone, target session.CoreID) mono.Time {
	if b.cfg.Retune > 0 && b.otherEndIsAway(p) {
		return b.now.Add(lullLeft)
	}
	if p.tried != target || p.pings == 0 {
		p.nonce = b.random.Uint32()
	}
	p.tried, p.provedAt = target, 0
	p.pings = min(p.pings, 254) + 1
	if b.cfg.Retune == 0 {
		b.ping(p, p.pings > 1 || p.inCall(b.now))
		return b.now.Add(p.patience())
	}
	b.signalLegs(p, p.voiceFlows(b.now), &radio.Away{For: 2*b.cfg.Retune + 2*p.patience()})
	p.leaveBy = b.now.Add(pingPatience)
	b.wake(p, p.leaveBy)
	return b.now.Add(10*b.cfg.Retune + p.patience())
}

// otherEndIsAway reports whether a call has just fallen silent. The other end may be on a trial of its own, and two in a row would be one long silence.
func (b *Beam) otherEndIsAway(p *phone) bool {
	if !p.inCall(b.now) || p.flows.voiceTakenAt == 0 {
		return false
	}
	silence := b.now.Sub(p.flows.voiceTakenAt)
	return silence > lullPatience && silence < 2*b.cfg.Retune+2*pingPatience
}

// goAway retunes for a trial. The core's answer to Away comes behind the last packet that it did not keep.
func (b *Beam) goAway(p *phone) {
	p.leaveBy, p.away, p.awayAt, p.backAt, p.returned = 0, p.tried, b.now, 0, false
	p.deafUntil = b.now.Add(b.cfg.Retune)
	b.wake(p, p.deafUntil)
}

// patience is how long the phone waits for the answer to its latest ping. A call that is away cannot wait long.
func (p *phone) patience() time.Duration {
	if p.away != 0 && p.inCall(p.awayAt) {
		return pingPatience << min(p.pings-1, 1)
	}
	return pingPatience << min(p.pings-1, 3)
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
		p.away, p.probeAt, p.probingSince = 0, 0, 0
		b.signalLegs(p, p.inCall(b.now), b.activation(p))
		b.repeat(p, p.awayAt)
	case p.backAt == 0:
		b.ping(p, true)
		p.backAt = b.now.Add(p.patience())
		b.wake(p, p.backAt)
	case b.now < p.backAt:
		b.wake(p, p.backAt)
	default:
		p.returned, p.deafUntil = true, b.now.Add(b.cfg.Retune)
		b.wake(p, p.deafUntil)
	}
}
