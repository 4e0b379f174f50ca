package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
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
}

// search starts with the core that lasts longest, or a relayed phone's with its edge's.
func (b *Beam) search(p *phone) {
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
	b.flee(p, best.Core)
}

// abandon leaves a core that does not answer. With no other worth asking, it asks that one anew.
func (b *Beam) abandon(p *phone) { b.flee(p, cmp.Or(b.alternative(p), p.node.Core())) }

// paged takes the home's word that the session was parked while the phone could not be heard. One that has resumed since has a later epoch.
// A page with no fence says that its core is out of reach. It comes from another, as a beacon does, and only makes the phone probe its own.
func (b *Beam) paged(p *phone, from session.NodeID, m *radio.Page) {
	switch {
	case p == nil || p.state != served || p.ticket != nil || p.frozen() || !session.Same(m.Tag, p.root.PageTag(m.Fence)):
	case m.Fence >= p.epoch && b.hears(p, from):
		b.flee(p, from.Core())
	case m.Fence == 0 && p.covered(from.Core()):
		b.Probe(b.now, p.index)
	}
}

// flee begins a search at a core, or with none in cover.
func (b *Beam) flee(p *phone, to session.CoreID) {
	if b.leave(p, Event{}); p.quit {
		b.withdraw(p)
	}
	b.beginVisit(p, to, 0)
}

// beginVisit makes a new attempt. No answer to an earlier visit counts from here on: asking here may withdraw its grant.
func (b *Beam) beginVisit(p *phone, core session.CoreID, visits uint8) {
	if core != 0 {
		b.tune(p, core)
	}
	p.visit = visit{visits: visits}
	p.attempt++
	b.enter(p, searching)
}

// mayReturn reports whether the phone still has an epoch, at a core that covers it.
func (p *phone) mayReturn() bool { return p.fence == p.epoch && p.covered(p.servedBy.Core()) }

// alternative returns the next core that is worth asking, or zero. A call that may yet be saved goes only to a refuge.
func (b *Beam) alternative(p *phone) session.CoreID {
	if to := b.refuge(p); to != 0 || p.inCall(b.now) && (p.state == served || b.now.Sub(p.leftAt) < dropsAfter) {
		return to
	}
	for core := range p.otherCores {
		// An overloaded core's beacons are late and say the worst, but it may well serve a phone whose epoch it holds.
		shard := b.shardAt(p, core)
		worthATry := shard == p.servedBy || p.state == searching && b.now.Sub(p.askedAt) >= longestAttempt
		if !b.hopeless(p, core) || worthATry && b.now.Sub(b.airOf(shard).heardAt) < radio.ListenLasts {
			return core
		}
	}
	return 0
}

// moveOn takes a searching phone to another core if it has a reason to, and reports whether it has. A call looks with each frame.
func (b *Beam) moveOn(p *phone) bool {
	var to session.CoreID
	switch {
	case len(p.beacons) == 0:
	case !p.covered(p.node.Core()):
		to = p.nextCore()
	case p.askedAt == 0:
	case b.turnsBack(p):
		to, p.fledFrom = p.servedBy.Core(), 0
	case b.hasStayedEnough(p):
		to = b.alternative(p)
	}
	if to != 0 {
		b.beginVisit(p, to, min(p.visits, 254)+1)
	}
	return to != 0
}

// turnsBack reports whether a call should return to a core that was only late. If a slow retune leaves
// little time for that, it first waits for an offer that is due.
func (b *Beam) turnsBack(p *phone) bool {
	own := b.airOf(p.servedBy)
	if p.fledFrom == 0 || !p.mayReturn() || p.node.Shard() == p.servedBy || own.heardAt <= p.deafUntil || b.now.Sub(own.heardAt) > steadyGap {
		return false
	}
	back := b.cfg.Retune + own.roundTrip()
	inTime := b.now.Sub(p.fledFrom)+back+2*frameEvery < dropsAfter-leastPatience
	return inTime || back < p.offerTakes-b.now.Sub(p.askedAt) || b.now.Sub(p.askedAt) > p.offerTakes+frameEvery
}

// hasStayedEnough ends a visit. Each round of visits is twice as patient as the last, for cores that are only slow.
func (b *Beam) hasStayedEnough(p *phone) bool {
	stayed, trip, inCall := b.now.Sub(p.askedAt), b.roundTrip(p), p.inCall(b.now)
	waited := func(patience time.Duration) bool {
		return stayed >= min((trip+patience)<<min(int(p.visits)/len(p.beacons), 6), longestAttempt)
	}
	switch {
	case !waited(steadyGap):
		return false
	case !inCall && !waited(otherSlack):
		return b.hopeless(p, p.node.Core())
	case b.ignored(p, p.askedAt) || b.hopeless(p, p.node.Core()):
		return true
	case !p.mayReturn():
		return stayed >= longestAttempt
	}
	return p.node.Shard() == p.servedBy || waited(answerPatience)
}

func (b *Beam) askToResume(p *phone) {
	switch {
	case b.now.Sub(p.heardAt) >= session.AddressLifetime:
		b.startAfresh(p)
		return
	case len(p.beacons) == 0:
		b.retry(p, p.heardAt.Add(session.AddressLifetime))
		return
	case b.moveOn(p), b.turnToOtherShard(p):
		return
	case p.askedAt == 0:
		p.askedAt, p.attemptAt = b.now, b.now
	default:
		b.turnToNextReplica(p)
	}
	if b.now.Sub(p.attemptAt) >= longestAttempt {
		p.attempt, p.attemptAt, p.renewals = p.attempt+1, b.now, min(p.renewals+1, answerableAttempts)
	}
	inCall, atOwn := p.inCall(b.now), p.node.Shard() == p.servedBy && p.mayReturn()
	if atOwn { // its own core may be back
		b.askForService(p, inCall)
	}
	b.sendResume(p, inCall)
	b.askSecretIfOverdue(p)
	wait := b.vary(signalPatience)
	if inCall && (atOwn || b.now.Sub(p.leftAt) < dropsAfter) {
		wait = callResumeRetry
	}
	b.retry(p, b.now.Add(wait))
}

func (b *Beam) sendResume(p *phone, inCall bool) {
	if b.mayHaveLeft(p) {
		return
	}
	m := radio.Resume{
		Held: session.Ref{ID: p.id, Epoch: p.epoch}, Attempt: p.attempt, Cell: p.cell,
		Tag: p.requestTag(p.attempt), Proof: p.surrendered,
		Spent: p.pass.Spent, Voucher: p.pass.Voucher, Leaving: p.askedToLeave == p.epoch, Doubt: p.doubt(),
	}
	if inCall || p.voiceFlows(p.leftAt) {
		p.wish(&m)
	}
	b.clearToLegs(p, inCall, &m)
}

// wish lets a core that holds the phone's grant check its request, and so send for the call's voice at once.
func (p *phone) wish(m *radio.Resume) {
	p.wishes++
	m.Number = p.wishes
	for i := range m.Wishes {
		e := p.epoch + 1 + session.Epoch(i)
		if secret := p.secretOf(e); secret != nil {
			key := secret.EpochKey(e)
			m.Wishes[i] = key.Wish(m.Number, p.node.Core())
		}
	}
}

// requestTag names the phone's epoch, an attempt and the core that it is asking.
func (p *phone) requestTag(attempt uint32) session.Tag {
	return p.secretOf(p.epoch).ResumeTag(p.epoch, attempt, p.node.Core())
}

// answers reports whether an offer answers a request of this visit.
func (p *phone) answers(m *radio.Offer) bool {
	key := p.secretOf(m.Grant.Epoch).EpochKey(m.Grant.Epoch)
	for ago := range uint32(p.renewals) + 1 {
		if session.Same(m.Tag, key.OfferTag(p.requestTag(p.attempt-ago), p.node.Shard(), m.Version)) {
			return true
		}
	}
	return false
}

// clearToLegs sends a clear message by leg 0, or by both legs.
func (b *Beam) clearToLegs(p *phone, both bool, m wire.Coder) {
	b.writer.Clear(b.path(p.node), m)
	if both && p.second() != p.node {
		b.writer.Clear(b.path(p.second()), m)
	}
}

// forgetLateVoice keeps a phone from repeating what a silent core has lost. All its calls
// arrive somewhere at once, and frames that are too late to play would hold up those that are not.
func (b *Beam) forgetLateVoice(p *phone) {
	if p.flows == nil {
		return
	}
	for i := range p.flows.recent.ring {
		if s := &p.flows.recent.ring[i]; s.packet.Class == frame.Voice && b.now.Sub(s.at) > steadyGap {
			s.at = s.at.Add(-recentFor)
		}
	}
}

// offered renounces every epoch below a grant, if the offer answers this visit. The phone then moves as with a ticket.
func (b *Beam) offered(p *phone, from session.NodeID, m *radio.Offer) {
	if !b.heeds(p, from) || p.state != searching || from.Shard() != p.node.Shard() || m.Grant.Epoch <= p.epoch || m.Version < p.version {
		return
	}
	if b.awaitsSecret(p, from, m) || !p.answers(m) || b.holdsOffer(p, from, m) {
		return
	}
	there := b.airOf(from.Shard())
	if p.mayReturn() && p.inCall(b.now) && b.now.Sub(p.leftAt) < dropsAfter && b.steady(p, there) && !there.reaches(b.cfg.Topology.AnchorOf(p.address)) {
		return // it has lost the anchor since the phone set out, so only the phone's own core can still save the call
	}
	if p.mayReturn() {
		b.forgetLateVoice(p)
	}
	b.renounce(p, from, m)
}

// renounce takes a genuine offer.
func (b *Beam) renounce(p *phone, from session.NodeID, m *radio.Offer) {
	b.emit(p, Event{Kind: Left, Target: from.Core(), NextEpoch: m.Grant.Epoch, Renounced: true})
	if !p.renounced { // or it has not been served since the last
		p.farewell = radio.Farewell{To: p.servedBy, Tag: p.cipher.Key.Farewell()}
	}
	p.heardAt, p.renounced = b.now, true
	pass := radio.Pass{Ticket: p.secretOf(m.Grant.Epoch).Renunciation(m.Grant.Epoch, from.Shard())}
	b.moveTo(p, session.Grant{Target: from.Shard(), Epoch: m.Grant.Epoch}, pass)
}
