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
	bySibling       bool  // another shard of that core has answered
	returned        bool  // it is on its way back
}

// proved reports whether the target's radio has lately answered this phone.
func (p *phone) proved(target session.CoreID) bool {
	return p.tried == target && p.provedAt != 0 && p.now.Sub(p.provedAt) < provedFor+p.cfg.Retune
}

// goesBySibling reports whether a phone's only target has answered, though not by the shard that its file names, and it can wait no longer.
// That shard may have been removed. So it asks untried, and its source judges the radio of the shard that it is really to go to.
func (p *phone) goesBySibling(target session.CoreID) bool {
	return p.tried == target && p.bySibling && p.target(0) == p.target(1) && p.now >= p.lastAsk()
}

// scout follows the core's request for a trial. A call makes none.
func (p *phone) scout() {
	if p.askAt == 0 || p.ticket != nil || p.leaveBy != 0 {
		return
	}
	if p.requestedAt != 0 && p.now.Sub(p.requestedAt) < heardRetry { // or the core only wants a volunteer
		p.heldAt, p.askAt = p.now, min(p.askAt, p.now.Add(heardRetry))
		p.wake(p.askAt)
	}
	if !p.voiceFlows(p.now) && p.now >= p.restUntil && p.now < p.lastChance().Add(-2*p.cfg.Retune) {
		p.tryRadio()
	}
}

// tryRadio starts a trial, and sets when the phone goes on if that is not answered.
func (p *phone) tryRadio() {
	if p.cfg.Retune == 0 && p.pings > 0 && p.pings%pingTries == 0 {
		p.turnToNextTarget()
	}
	target := p.nextTarget()
	if p.tried != target || p.pings == 0 {
		p.nonce, p.bySibling = p.random.Uint32(), false
	}
	p.tried, p.provedAt = target, 0
	p.pings = min(p.pings, 254) + 1
	if p.cfg.Retune == 0 {
		p.ping(p.pings > 1 || p.inCall(p.now))
		if p.pings > 1 && p.cfg.Topology.Core(target) != nil {
			p.pingSiblings()
		}
		p.askAt = p.now.Add(p.patience())
		return
	}
	absence := 2*p.cfg.Retune + p.patience()
	p.signalLegs(p.pings > 1, &radio.Away{Target: target, For: absence + awayPatience})
	p.leaveBy = p.now.Add(awayPatience)
	p.restUntil = p.leaveBy.Add(2 * absence)
	p.askAt = p.now // which waits for its return
	p.wake(p.leaveBy)
}

// goAway retunes for a trial. The core's answer to Away comes behind the last packet that it did not keep.
func (p *phone) goAway() {
	p.leaveBy, p.away, p.awayAt, p.backAt, p.returned = 0, p.tried, p.now, 0, false
	p.deafUntil = p.now.Add(p.cfg.Retune)
	p.wake(p.deafUntil)
}

// patience is how long the phone waits for the answer to its latest ping.
func (p *phone) patience() time.Duration {
	if p.cfg.Retune == 0 {
		return pingPatience << min(p.pings-1, 3)
	}
	return max(min(awayPatience<<min(p.pings-1, 1), recentFor-2*p.cfg.Retune-pingPatience), awayPatience) // its packets are kept no longer
}

func (p *phone) ping(everyReplica bool) {
	shard := p.cfg.Topology.ServingShard(p.tried, p.id)
	n := p.cfg.Topology.Replicas(shard)
	for replica := range n {
		if everyReplica || replica == p.address.Replicas(n).Of(0) {
			p.sendClear(shard.Node(replica), &radio.Ping{Session: p.id, Nonce: p.nonce})
		}
	}
}

// pingSiblings tries one replica of each other shard of the target, under the complement of the nonce.
func (p *phone) pingSiblings() {
	t := p.cfg.Topology
	for _, shard := range t.Core(p.tried).ShardIDs() {
		if t.MayServe(shard) && shard != t.ServingShard(p.tried, p.id) {
			p.sendClear(shard.Node(p.address.Replicas(t.Replicas(shard)).Of(0)), &radio.Ping{Session: p.id, Nonce: ^p.nonce})
		}
	}
}

// pinged takes the answer.
func (p *phone) pinged(from session.CoreID, m *radio.Ping) {
	if p == nil || p.state != served || p.pings == 0 || from != p.tried || !p.covered(from) || p.now < p.deafUntil {
		return
	}
	if m.Nonce == ^p.nonce {
		p.bySibling = true
	}
	if m.Nonce != p.nonce || p.cfg.Retune > 0 && (p.away == 0 || p.returned) {
		return
	}
	p.provedAt, p.pings, p.backAt = p.now, 0, p.now
	if p.askAt != 0 {
		p.askAt = p.now
	}
	p.step()
}

// stepTrial takes a phone that is away through its ping and back. It is not called while the radio is retuning.
func (p *phone) stepTrial() {
	switch {
	case p.now < p.leaveBy:
		p.wake(p.leaveBy)
	case p.leaveBy != 0:
		p.goAway()
	case p.away == 0:
	case p.returned:
		p.away = 0
		p.expectNothing()
		if p.pings > 0 {
			p.turnToNextTarget()
		}
		p.signalLegs(p.inCall(p.now), p.activation())
		p.repeat(p.awayAt)
	case p.backAt == 0:
		p.ping(true)
		p.backAt = p.now.Add(p.patience())
		p.wake(p.backAt)
	case p.now < p.backAt:
		p.wake(p.backAt)
	default:
		p.returned, p.deafUntil = true, p.now.Add(p.cfg.Retune)
		p.wake(p.deafUntil)
	}
}
