package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A call leaves a core that is silent or deaf, or has lost its anchor, for one that it hears and that can take it. With no such
// core it stays. A stall looks like a death, so leaving decides nothing: the phone keeps its epoch while it asks. See search.go.
const (
	// dropsAfter is the silence that ends a call.
	dropsAfter = session.DropsAfter
	// A call waits beaconPatience for a silent core, or as little as leastPatience if its move is slow. It keeps as much in hand.
	leastPatience = 30 * time.Millisecond
	// beaconDue is the most between two beacons of a sound core. A call leaves for one that it has heard as lately as that, when its patience ends.
	beaconDue = radio.BeaconEvery + 3*time.Millisecond
	// stagedAfter is how long after a call's request its grant is staged.
	stagedAfter = 200 * time.Millisecond
)

// watchCore follows each frame that a served call sends, so only a silence needs a timer.
func (p *phone) watchCore() {
	if !p.hasOtherCover() || p.ticket != nil || p.leaveBy != 0 || !p.inCall(p.now) {
		return
	}
	own := p.monitor.shard(p.node.Shard())
	if since := p.silentSince(own); p.missesCore(since) {
		p.answerSilentCore(since)
	}
	if p.state == served && (p.deaf(own) || p.stranded(own) || p.misled(own)) {
		if to := p.refuge(); to != 0 {
			p.flee(to)
		}
	}
}

// missesCore reports whether a silence could exhaust a call's patience before its next frame.
func (p *phone) missesCore(since mono.Time) bool { return p.now.Sub(since) > leastPatience-frameEvery }

func (p *phone) answerSilentCore(since mono.Time) {
	silence, to := p.now.Sub(since), p.refuge()
	if to == 0 {
		if silence >= steadyFor && silence < beaconPatience { // a core that it has only begun to listen to is about to be steady
			p.remindIfSilent(p.now.Add(steadyFor / 2))
		}
		return
	}
	staged := p.preparedAt != 0 && since.Sub(p.preparedAt) >= stagedAfter
	offer, rest := p.moveTakes(to, staged)
	lastMoment, patience := dropsAfter-offer-rest, leastPatience
	if staged || p.preparedAt == 0 { // or the home is about to have the whole footprint's requests
		patience = max(min(lastMoment-leastPatience, beaconPatience), leastPatience)
	}
	switch {
	case silence <= patience-frameEvery:
	case silence < patience:
		p.remindIfSilent(since.Add(patience))
	case p.monitor.shard(p.shardAt(to)).heardAt < since.Add(patience-beaconDue): // the phone's own radio may have stalled
	case silence > lastMoment+frameEvery && silence < dropsAfter: // only the core's return can save the call
	default:
		p.fledFrom, p.offerTakes = since, offer
		p.flee(to)
	}
}

// moveTakes returns the most that a move to a core adds to a call's silence: the wait for an offer, and the rest. A grant that
// is not staged is fetched first. Then the first frame goes up, and one comes down as soon as the anchor has heard of the request.
func (p *phone) moveTakes(to session.CoreID, staged bool) (offer, rest time.Duration) {
	there := p.monitor.shard(p.shardAt(to))
	var ground time.Duration
	for i := range there.replicas {
		ground = max(ground, there.replicas[i].GroundTrip)
	}
	offer = there.roundTrip()
	if !staged {
		offer += ground + frameEvery
	}
	return offer, p.cfg.Retune + frameEvery + max(there.roundTrip(), ground+frameEvery)
}

// deaf reports whether neither of a call's replicas is of use, and no other hears anybody.
func (p *phone) deaf(own *shardView) bool {
	return own.down.Has(p.replicas.Of(1)) && own.replicas[p.node.Replica()].deaf &&
		!own.says(func(m *radio.Beacon) bool { return m.Quiet < beaconPatience })
}

// stranded reports whether a call has lost its anchor here, while it could have had it elsewhere for as long as a call can be silent.
// When it is the anchor that has stalled, the cores find it again at different times. A call that is switched on board needs no anchor, and is never sent on.
func (p *phone) stranded(own *shardView) bool {
	f := p.flows
	lost := p.now.Sub(p.sentOnAt) < recentFor && !p.bringsVoice() && !own.reaches(p.cfg.Topology.AnchorOf(p.address))
	if !lost || p.refuge() == 0 {
		f.strandedAt = 0
		return false
	}
	if f.strandedAt == 0 {
		f.strandedAt = p.now
	}
	return p.now.Sub(f.strandedAt) >= dropsAfter
}

// misled reports whether a call has just renounced its epoch for a core that turns out to have lost its anchor. It has been
// silent since it set out, so it has no time to wait for that anchor.
func (p *phone) misled(own *shardView) bool {
	return p.now.Sub(p.arrivedAt) < dropsAfter && p.steady(own) && !own.reaches(p.cfg.Topology.AnchorOf(p.address)) &&
		!p.bringsVoice() && p.pass.Ticket == p.secretOf(p.epoch).Renunciation(p.epoch, p.servedBy)
}

// refuge returns the next core in cover that is heard steadily and would serve the phone, or zero.
// That is one which is able to take it, or the one that holds its epoch.
func (p *phone) refuge() session.CoreID {
	for core := range p.otherCores {
		shard := p.shardAt(core)
		if a := p.monitor.shard(shard); p.steady(a) && (p.able(a) || shard == p.servedBy && p.mayReturn()) {
			return core
		}
	}
	return 0
}

// prepare has a call that will move ask for its grant, and for a way back, so that a death costs it no trip to the home.
func (p *phone) prepare() {
	if p.askAt == 0 || !p.inCall(p.now) || p.now < p.deafUntil {
		return
	}
	if p.preparedAt == 0 {
		p.preparedAt = p.now
	}
	m := &radio.Prepare{Target: p.nextTarget()}
	m.Shard = p.shardToName(m.Target)
	if until := p.beacons[p.beacon(p.node.Core())].Until; until != mono.Never {
		m.CoveredFor = until.Sub(p.now)
	}
	p.signalLegs(true, m)
}
