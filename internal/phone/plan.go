package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// Phones spread their moves over windowShare of what the window has beyond a reserve. A call's move briefly doubles its frames,
	// so calls spread over callsShare. They begin at once, and the others after headStart, so that calls have the longest to try again.
	windowReserve = time.Second
	windowShare   = 0.85
	callsShare    = 0.6
	headStart     = 0.35
	// The calls that an overloaded target has no place for spread over laterShare, in the same order.
	laterShare = 0.94
	// spreadAtMost is the span that calls go by in any longer window.
	spreadAtMost = 9 * time.Second
	// firstTurnTakes is how long after its turn a phone that must retune may still be moving, having waited for a proof of the radio.
	firstTurnTakes = 1400 * time.Millisecond
	heardRetry     = 250 * time.Millisecond
	// heardTries is how often one target is asked for before another is.
	heardTries = 6
	// After promptAsks it waits up to slowestAsk, which spreads calls as thinly as an ordinary storm does.
	promptAsks = 4
	slowestAsk = 4 * time.Second
	// A phone still held this close to the end of its cover asks for a surrender.
	lastMoment = time.Second
	// surrenderTakes is how long a core needs to log a surrender and send its proof, beyond the radio's round trip.
	surrenderTakes = 60 * time.Millisecond
	// Within lastChance of that end, it no longer waits for a proof of the target's radio.
	lastChance = 450 * time.Millisecond
)

// target returns the nth of the cores that are better than the phone's own, round and round, or zero.
// A core that drains would not take the phone back, so the phone leaves it only for one that lasts as long.
func (p *phone) target(n int) session.CoreID {
	if p.relayed != nil { // its edge moves it
		return 0
	}
	own := p.beacons[p.beacon(p.node.Core())]
	better := make([]session.CoreID, 0, 4)
	for _, beacon := range p.beacons {
		if beacon.Core != own.Core && (beacon.Until > own.Until || p.unwelcome && beacon.Until == own.Until) {
			better = append(better, beacon.Core)
		}
	}
	if len(better) == 0 {
		return 0
	}
	return better[n%len(better)]
}

// plan picks the moment of the next move. Phones pace the storm themselves, as
// in a time-triggered conditional handover, so the core keeps no schedule.
func (p *phone) plan() {
	if p.target(0) == 0 {
		p.askAt, p.giveUpAt = 0, 0
		return
	}
	at, until := p.now, p.beacons[p.beacon(p.node.Core())].Until
	p.giveUpAt = 0
	var later mono.Time
	if until != mono.Never {
		window := until.Sub(p.now)
		p.giveUpAt = until.Add(-min(lastMoment, window/4))
		if !p.unwelcome && window > windowReserve {
			span := float64(window - windowReserve)
			from, to := headStart*min(span, float64(spreadAtMost)), windowShare*span
			if p.inCall(p.now) {
				from, to = p.turnInCall(callsShare*min(span, float64(spreadAtMost)), float64(window-lastChance))
			}
			turn := from + p.random.Float64()*(to-from)
			at = at.Add(time.Duration(turn))
			later = p.now.Add(time.Duration(turn * laterShare / callsShare))
		}
	}
	if p.askAt == 0 || at < p.askAt {
		p.askAt, p.laterTurn = at, later
	}
	p.wake(p.askAt)
}

// turnInCall returns the part of the calls' span in which a phone moves. One retune just after another is one long silence, so the two
// ends of a call between phones keep apart, unless their core moves them at the same instant. The later may go as late as most, when it needs no proof.
func (p *phone) turnInCall(span, most float64) (from, to float64) {
	for i := range p.flows.recent.ring {
		packet := &p.flows.recent.ring[i].packet
		switch {
		case packet.Class != frame.Voice || p.cfg.Topology.AnchorOf(packet.Destination) == 0:
		case p.address < packet.Destination:
			return 0, span / 4
		default:
			from = span * 3 / 4
			if 2*(p.cfg.Retune+p.roundTrip()+frameEvery) > dropsAfter-leastPatience { // two in a row would drop the call
				from = min(max(from, span/4+float64(firstTurnTakes)), most)
			}
			return from, min(from+span/4, most)
		}
	}
	return 0, span
}

func (p *phone) stepTransfer() {
	if p.askAt == 0 || p.ticket != nil || p.leaveBy != 0 {
		return
	}
	if p.now >= p.askAt {
		p.askToMove()
	}
	p.wake(p.askAt)
}

// nextTarget returns the core that the phone is to ask for next.
func (p *phone) nextTarget() session.CoreID { return p.target(int(p.asks / heardTries)) }

func (p *phone) turnToNextTarget() { p.asks += heardTries - p.asks%heardTries }

// lastChance returns when the phone stops waiting for a proof, or mono.Never.
func (p *phone) lastChance() mono.Time {
	until := p.beacons[p.beacon(p.node.Core())].Until
	if until == mono.Never {
		return until
	}
	return until.Add(-lastChance)
}

// lastAsk returns the latest time at which a phone's request leaves room for a second, before it asks for a surrender.
func (p *phone) lastAsk() mono.Time {
	if p.giveUpAt == 0 {
		return mono.Never
	}
	return p.giveUpAt.Add(-2 * heardRetry)
}

// holdsBack reports whether a phone is better off where it is, by the beacons. Its core would
// remember a request, and release the phone with all the others in the instant that the target returned.
func (p *phone) holdsBack(target session.CoreID) bool {
	return p.now < p.lastAsk() && p.hopeless(target) && p.able(p.monitor.shard(p.node.Shard()))
}

// askToMove asks for a handover, or in the last moment for a surrender. A phone whose trial costs nothing makes one first.
func (p *phone) askToMove() {
	m := &radio.Heard{Target: p.nextTarget()}
	m.Shard = p.shardToName(m.Target)
	switch {
	case p.holdsBack(m.Target):
		p.asks++
		p.askAt = min(p.now.Add(p.untilNextAsk(false)), p.lastAsk())
		return
	case p.proved(m.Target):
		m.Trial = radio.Answered
	case p.cfg.Retune == 0 && !p.goesBySibling(m.Target):
		p.tryRadio()
		return
	case p.now < p.lastChance():
		m.Trial = radio.Untried
	}
	both := p.asks > 0 || p.inCall(p.now)
	p.asks, p.requestedAt, p.requestingSince = p.asks+1, p.now, cmp.Or(p.requestingSince, p.now)
	// A core that waits for a proof is in touch with the home and the target, so a surrender would gain nothing.
	held := p.heldAt != 0 && p.now.Sub(p.heldAt) < 2*heardRetry
	p.askAt = p.now.Add(p.untilNextAsk(held))
	due := p.giveUpAt != 0 && p.now >= p.giveUpAt
	if until := p.callStaysUntil(); due && p.now < until {
		due, p.askAt = false, min(p.now.Add(heardRetry/2), until)
	}
	if due && !held && p.now.Sub(p.requestingSince) >= heardRetry {
		p.askedToLeave = p.epoch
		p.signalLegs(both, &radio.Leave{})
	} else {
		p.signalLegs(both, m)
		if p.now < p.giveUpAt {
			p.askAt = min(p.askAt, p.giveUpAt)
		}
		if m.Trial == radio.Untried {
			p.askAt = min(p.askAt, p.lastChance())
		}
	}
	p.expectAnswer(heardRetry * 3 / 4)
}

// callStaysUntil returns the time before which a phone in a call asks for no surrender, or zero. A surrender silences the call until its
// target resumes it, which a target with no leader cannot do. So the call stays as long as its own core can carry it.
func (p *phone) callStaysUntil() mono.Time {
	if !p.inCall(p.now) || !p.able(p.monitor.shard(p.node.Shard())) {
		return 0
	}
	return p.beacons[p.beacon(p.node.Core())].Until.Add(-p.roundTrip() - surrenderTakes)
}

// untilNextAsk returns how long a phone waits for its release. Phones whose only target stays unready ask ever less
// often, or they would all move in the instant that it returns. One that is held for a proof has a target that is ready.
func (p *phone) untilNextAsk(held bool) time.Duration {
	until := p.beacons[p.beacon(p.node.Core())].Until
	if later := min(p.laterTurn, p.lastAsk()).Sub(p.now); later > heardRetry && !held && p.isTurnedAway() {
		return later
	}
	if held || p.asks <= promptAsks || until == mono.Never || p.target(0) != p.target(1) {
		return heardRetry
	}
	most := min(slowestAsk, until.Sub(p.now)/4)
	return max(heardRetry, time.Duration((1+p.random.Float64())*float64(most)/2))
}

// isTurnedAway reports whether a call has asked in vain for its only target, which is overloaded.
func (p *phone) isTurnedAway() bool {
	return p.asks > 1 && p.inCall(p.now) && !p.inEmergency() && p.target(0) == p.target(1) && p.monitor.overloaded(p.now, p.shardAt(p.target(0)))
}

// followPartner brings the phone's next request forward, so that both ends of an on-board call move together if they go to one core.
func (p *phone) followPartner(target session.CoreID) {
	if p.askAt == 0 || p.nextTarget() != target || p.pings > 0 || p.asks > 0 && p.askAt.Sub(p.now) > heardRetry/2 {
		return
	}
	p.askAt = p.now
	p.step()
}
