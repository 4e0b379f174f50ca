package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A phone with no core visits those that cover it, and asks each to resume its session. Unless it was
// surrendered it keeps its epoch meanwhile, so its own core serves it again if that comes back. It gives
// the epoch up only for a later one: an Offer, which it takes by renouncing, or the home's own grant.
const (
	// It asks every signalPatience. A call asks every callResumeRetry at its own core, and elsewhere until it has dropped.
	callResumeRetry = 70 * time.Millisecond
	// longestAttempt is how long it asks under one attempt. The home opens only one grant for each.
	longestAttempt = 2500 * time.Millisecond
	// answerableAttempts is how many earlier attempts of a visit an offer may answer.
	answerableAttempts = 4
	// answerPatience is how long a call that could go back waits for a core that hears it, beyond a round trip. A grant waits for its next visit.
	answerPatience = 160 * time.Millisecond
)

// visit is a searching phone's stay at one core.
type visit struct {
	askedAt   mono.Time // first
	attemptAt mono.Time
	visits    uint8 // before this one
	renewals  uint8 // how many attempts this visit has had before the present one
	inherited bool  // the edge's last process was at this core
}

// search starts with the core that lasts longest, or a relayed phone's with its edge's.
func (p *phone) search() {
	var best Beacon
	if len(p.beacons) > 0 {
		best = p.beacons[p.beacon(p.nextCore())]
	}
	if p.relayed != nil {
		best = p.beacons[0]
	}
	for _, beacon := range p.beacons {
		if beacon.Until > best.Until {
			best = beacon
		}
	}
	p.flee(best.Core)
}

// abandon leaves a core that does not answer. With no other worth asking, it asks that one anew.
func (p *phone) abandon() { p.flee(cmp.Or(p.alternative(), p.node.Core())) }

// paged takes the home's word that the session was parked while the phone could not be heard. One that has resumed since has a later epoch.
// A page with no fence says that its core is out of reach. It comes from another, as a beacon does, and only makes the phone probe its own.
func (p *phone) paged(from session.NodeID, m *radio.Page) {
	switch {
	case p == nil || p.state != served || p.ticket != nil || p.frozen() || !session.Same(m.Tag, p.root.PageTag(m.Fence)):
	case m.Fence >= p.epoch && p.hears(from):
		p.flee(from.Core())
	case m.Fence == 0 && p.covered(from.Core()):
		p.probe()
	}
}

// flee begins a search at a core, or with none in cover.
func (p *phone) flee(to session.CoreID) {
	p.endInterval()
	p.leave(Event{})
	if p.quit {
		p.withdraw()
	}
	p.beginVisit(to, 0)
}

// beginVisit makes a new attempt. No answer to an earlier visit counts from here on: asking here may withdraw its grant.
func (p *phone) beginVisit(core session.CoreID, visits uint8) {
	if core != 0 {
		p.tune(core)
	}
	p.visit = visit{visits: visits}
	p.attempt++
	p.enter(searching)
}

// mayReturn reports whether the phone still has an epoch, at a core that covers it.
func (p *phone) mayReturn() bool { return p.fence == p.epoch && p.covered(p.servedBy.Core()) }

// alternative returns the next core that is worth asking, or zero. A call that may yet be saved goes only to a refuge.
func (p *phone) alternative() session.CoreID {
	if to := p.refuge(); to != 0 || p.inCall(p.now) && (p.state == served || p.now.Sub(p.leftAt) < dropsAfter) {
		return to
	}
	for core := range p.otherCores {
		// An overloaded core's beacons are late and say the worst, but it may well serve a phone whose epoch it holds.
		shard := p.shardAt(core)
		worthATry := shard == p.servedBy || p.state == searching && p.now.Sub(p.askedAt) >= longestAttempt
		if !p.hopeless(core) || worthATry && p.now.Sub(p.monitor.shard(shard).heardAt) < radio.ListenLasts {
			return core
		}
	}
	return 0
}

// moveOn takes a searching phone to another core if it has a reason to, and reports whether it has. A call looks with each frame.
func (p *phone) moveOn() bool {
	var to session.CoreID
	switch {
	case len(p.beacons) == 0:
	case !p.covered(p.node.Core()):
		to = p.nextCore()
	case p.askedAt == 0:
	case p.turnsBack():
		to, p.fledFrom = p.servedBy.Core(), 0
	case p.hasStayedEnough():
		to = p.alternative()
	}
	if to != 0 {
		p.beginVisit(to, min(p.visits, 254)+1)
	}
	return to != 0
}

// turnsBack reports whether a call should return to a core that was only late. If a slow retune leaves
// little time for that, it first waits for an offer that is due.
func (p *phone) turnsBack() bool {
	own := p.monitor.shard(p.servedBy)
	if p.fledFrom == 0 || !p.mayReturn() || p.node.Shard() == p.servedBy || own.heardAt <= p.deafUntil || p.now.Sub(own.heardAt) > steadyGap {
		return false
	}
	back := p.cfg.Retune + own.roundTrip()
	inTime := p.now.Sub(p.fledFrom)+back+2*frameEvery < dropsAfter-leastPatience
	return inTime || back < p.offerTakes-p.now.Sub(p.askedAt) || p.now.Sub(p.askedAt) > p.offerTakes+frameEvery
}

// hasStayedEnough ends a visit. Each round of visits is twice as patient as the last, for cores that are only slow.
func (p *phone) hasStayedEnough() bool {
	stayed, trip, inCall := p.now.Sub(p.askedAt), p.roundTrip(), p.inCall(p.now)
	waited := func(patience time.Duration) bool {
		return stayed >= min((trip+patience)<<min(int(p.visits)/len(p.beacons), 6), longestAttempt)
	}
	switch {
	case !waited(steadyGap):
		return false
	case !inCall && !waited(otherSlack):
		return p.hopeless(p.node.Core())
	case p.ignored(p.askedAt) || p.hopeless(p.node.Core()):
		return true
	case !p.mayReturn():
		return stayed >= longestAttempt
	}
	return p.node.Shard() == p.servedBy || waited(answerPatience)
}

func (p *phone) askToResume() {
	switch {
	case p.now.Sub(p.heardAt) >= session.AddressLifetime:
		p.startAfresh()
		return
	case len(p.beacons) == 0:
		p.retry(p.heardAt.Add(session.AddressLifetime))
		return
	case p.moveOn(), p.turnToOtherShard():
		return
	case p.askedAt == 0:
		p.askedAt, p.attemptAt = p.now, p.now
	default:
		p.turnToNextReplica()
	}
	if p.now.Sub(p.attemptAt) >= longestAttempt {
		p.attempt, p.attemptAt, p.renewals = p.attempt+1, p.now, min(p.renewals+1, answerableAttempts)
	}
	inCall, atOwn := p.inCall(p.now), p.node.Shard() == p.servedBy && p.mayReturn()
	if atOwn { // its own core may be back
		p.askForService(inCall)
	}
	p.sendResume(inCall)
	p.askSecretIfOverdue()
	wait := p.vary(signalPatience)
	if inCall && (atOwn || p.now.Sub(p.leftAt) < dropsAfter) {
		wait = callResumeRetry
	}
	p.retry(p.now.Add(wait))
}

func (p *phone) sendResume(inCall bool) {
	if !p.isLent() {
		p.clearToLegs(inCall, p.resumeRequest(inCall))
	}
}

func (p *phone) resumeRequest(inCall bool) *radio.Resume {
	m := &radio.Resume{
		Held: session.Ref{ID: p.id, Epoch: p.epoch}, Attempt: p.attempt, Cell: p.cell,
		Tag: p.requestTag(p.attempt), Proof: p.surrendered,
		Spent: p.pass.Spent, Voucher: p.pass.Voucher, Leaving: p.askedToLeave == p.epoch, Doubt: p.doubt(),
	}
	if (inCall || p.voiceFlows(p.leftAt)) && !p.staged() { // a staged phone's edge speaks for it
		p.wish(m)
	}
	return m
}

// wish lets a core that holds the phone's grant check its request, and so send for the call's voice at once.
func (p *phone) wish(m *radio.Resume) {
	p.wishes++
	m.Number = p.wishes
	for i := range m.Wishes {
		e := p.epoch + 1 + session.Epoch(i)
		if secret := p.secretOf(e); secret != nil {
			key := secret.EpochKey(e)
			m.Wishes[i] = key.Wish(m.Number, p.askedCore())
		}
	}
}

// requestTag names the phone's epoch, an attempt and the core that it is asking.
func (p *phone) requestTag(attempt uint32) session.Tag {
	return p.secretOf(p.epoch).ResumeTag(p.epoch, attempt, p.askedCore())
}

// answers reports whether a shard's offer answers a request of this visit.
func (p *phone) answers(shard session.ShardID, m *radio.Offer) bool {
	key := p.secretOf(m.Grant.Epoch).EpochKey(m.Grant.Epoch)
	for ago := range uint32(p.renewals) + 1 {
		if session.Same(m.Tag, key.OfferTag(p.requestTag(p.attempt-ago), shard, m.Version)) {
			return true
		}
	}
	return false
}

// clearToLegs sends a clear message by leg 0, or by both legs.
func (p *phone) clearToLegs(both bool, m wire.Coder) {
	p.sendClear(p.node, m)
	if both && p.second() != p.node {
		p.sendClear(p.second(), m)
	}
}

// forgetLateVoice keeps a phone from repeating what a silent core has lost. All its calls
// arrive somewhere at once, and frames that are too late to play would hold up those that are not.
func (p *phone) forgetLateVoice() {
	if p.flows != nil {
		p.flows.recent.expireVoice(p.now)
	}
}

// offered renounces every epoch below a grant, if the offer answers this visit. The phone then moves as with a ticket.
func (p *phone) offered(from session.NodeID, m *radio.Offer) {
	if p.reselects() {
		p.offeredElsewhere(from, m)
		return
	}
	if !p.heeds(from) || p.state != searching || m.Grant.Epoch <= p.epoch || m.Version < p.version {
		return
	}
	if p.relayed == nil && from.Shard() != p.node.Shard() { // the home chooses a relayed phone's shard, by its own file
		return
	}
	if p.awaitsSecret(from, m) || !p.answers(from.Shard(), m) || p.holdsOffer(from, m) {
		return
	}
	there := p.monitor.shard(from.Shard())
	if p.mayReturn() && p.inCall(p.now) && p.now.Sub(p.leftAt) < dropsAfter && p.steady(there) && !there.reaches(p.cfg.Topology.AnchorOf(p.address)) {
		return // it has lost the anchor since the phone set out, so only the phone's own core can still save the call
	}
	if p.mayReturn() {
		p.forgetLateVoice()
	}
	p.renounce(from, m)
}

// renounce takes a genuine offer.
func (p *phone) renounce(from session.NodeID, m *radio.Offer) {
	p.emit(Event{Kind: Left, Target: from.Core(), NextEpoch: m.Grant.Epoch, Renounced: true})
	if !p.renounced { // or it has not been served since the last
		p.farewell = radio.Farewell{To: p.servedBy, Tag: p.cipher.Key.Farewell()}
	}
	p.heardAt, p.renounced = p.now, true
	if p.relayed != nil {
		p.relayed.grantVersion = m.Version
	}
	pass := radio.Pass{Ticket: p.secretOf(m.Grant.Epoch).Renunciation(m.Grant.Epoch, from.Shard())}
	p.moveTo(session.Grant{Target: from.Shard(), Epoch: m.Grant.Epoch}, pass)
}
