package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A phone with no core visits those that cover it in turn, and asks each to resume its session. Unless it was
// surrendered it keeps its epoch meanwhile, so its own core serves it again if that comes back. It gives
// the epoch up only for a later one: an Offer, which it takes by renouncing, or the home's own grant.
const (
	resumeRetry = 250 * time.Millisecond
	// longestVisit is how long it asks one core, under one attempt.
	longestVisit = 2500 * time.Millisecond
	// A call asks this often at its own core, and elsewhere for callResumeFor: a dead replica must not cost it a whole resumeRetry.
	callResumeRetry = 70 * time.Millisecond
	callResumeFor   = 300 * time.Millisecond
	// lateVoice is the oldest frame that it repeats after leaving a silent core.
	lateVoice = 25 * time.Millisecond
	// These are how long it stays away from its own core, at one that has asked the home. That is brief enough for a call
	// to outlive a short fade. The grant waits for its next visit.
	homePatience     = 400 * time.Millisecond
	callHomePatience = 160 * time.Millisecond
)

// visit is a searching phone's stay at one core.
type visit struct {
	stayUntil mono.Time
	visits    uint8 // before this one
	answered  bool  // the core has shown that it is alive
}

// search starts with the core that lasts longest.
func (b *Beam) search(p *phone) { b.searchAvoiding(p, 0) }

// abandon leaves a silent core, for now.
func (b *Beam) abandon(p *phone) {
	b.leave(p, Event{})
	b.searchAvoiding(p, p.node.Core())
}

func (b *Beam) searchAvoiding(p *phone, silent session.CoreID) {
	if p.quit {
		b.withdraw(p)
	}
	if len(p.beacons) > 0 {
		best := p.beacons[p.beacon(p.nextCore())]
		for _, beacon := range p.beacons {
			if beacon.Until > best.Until && beacon.Core != silent {
				best = beacon
			}
		}
		b.tune(p, best.Core)
	}
	b.beginVisit(p, 0)
}

// beginVisit makes a new attempt. No answer to an earlier one counts from here on.
func (b *Beam) beginVisit(p *phone, visits uint8) {
	p.visit = visit{stayUntil: mono.Never, visits: visits}
	p.attempt++
	b.enter(p, searching)
}

// mayReturn reports whether the phone still has an epoch, at a core that covers it.
func (p *phone) mayReturn() bool { return p.fence == p.epoch && p.covered(p.servedBy.Core()) }

func (p *phone) rounds() int { return int(p.visits) / len(p.beacons) }

// stayFor returns how long to wait at a core that does not answer. It doubles with each
// round, but little at another core while the phone's own may come back at any moment.
func (b *Beam) stayFor(p *phone) time.Duration {
	if !p.hasOtherCover() {
		return longestVisit
	}
	doublings := min(p.rounds(), 6)
	if p.mayReturn() && p.node.Shard() != p.servedBy {
		doublings /= 3
	}
	return min(b.answerWithin(p)<<doublings, longestVisit)
}

func (b *Beam) askToResume(p *phone) {
	if p.tries > 0 && b.now >= p.stayUntil && b.now.Sub(b.lastAnswer(p)) < b.answerWithin(p) {
		b.awaitOffer(p) // it is answering others, and a whole footprint may be ahead in the queue
	}
	switch {
	case b.now.Sub(p.heardAt) >= session.AddressLifetime:
		b.startAfresh(p)
		return
	case len(p.beacons) == 0:
		b.retry(p, p.heardAt.Add(session.AddressLifetime))
		return
	case !p.covered(p.node.Core()) || b.now >= p.stayUntil:
		b.tune(p, p.nextCore())
		b.beginVisit(p, min(p.visits, 254)+1)
		return
	case p.tries > 0:
		b.turnToNextReplica(p)
	default:
		p.stayUntil = b.now.Add(b.stayFor(p))
	}
	inCall, atOwn := p.inCall(b.now), p.node.Shard() == p.servedBy && p.mayReturn()
	if atOwn {
		b.signalLegs(p, inCall, b.activation(p)) // its core may be back
	}
	b.clearToLegs(p, inCall, &radio.Resume{
		Held: session.Ref{ID: p.id, Epoch: p.epoch}, Attempt: p.attempt, Cell: p.cell,
		Tag: p.requestTag(), Proof: p.surrendered,
		Spent: p.pass.Spent, Voucher: p.pass.Voucher, Leaving: p.askedToLeave == p.epoch,
	})
	wait := b.vary(resumeRetry)
	if inCall && (atOwn || b.now.Sub(p.leftAt) < callResumeFor) {
		wait = callResumeRetry
	}
	b.retry(p, min(b.now.Add(wait), p.stayUntil))
}

// requestTag names the phone's epoch, its attempt and the core that it is asking.
func (p *phone) requestTag() session.Tag { return p.root.ResumeTag(p.epoch, p.attempt, p.node.Core()) }

// clearToLegs sends a clear message by leg 0, or by both legs.
func (b *Beam) clearToLegs(p *phone, both bool, m wire.Coder) {
	b.writer.Clear(b.path(p, p.node), m)
	if both && p.second() != p.node {
		b.writer.Clear(b.path(p, p.second()), m)
	}
}

// awaitOffer prolongs a visit, once, at a core that is alive but has not made its offer yet.
func (b *Beam) awaitOffer(p *phone) {
	if p.state != searching || p.answered || !p.hasOtherCover() {
		return
	}
	p.answered = true
	stay := homePatience
	switch {
	case !p.mayReturn():
		stay = longestVisit
	case p.inCall(b.now):
		stay = callHomePatience
	}
	p.stayUntil = max(p.stayUntil, b.now.Add(min(stay<<min(p.rounds()/3, 5), longestVisit)))
}

// forgetLateVoice keeps a phone from repeating what a silent core has lost. All its calls
// arrive elsewhere at once, and frames that are too late to play would hold up those that are not.
func (b *Beam) forgetLateVoice(p *phone) {
	if p.flows == nil {
		return
	}
	for i := range p.flows.recent.ring {
		if s := &p.flows.recent.ring[i]; s.packet.Class == frame.Voice && b.now.Sub(s.at) > lateVoice {
			s.at = s.at.Add(-recentFor)
		}
	}
}

// offered renounces every epoch below a grant, if the offer answers the latest request. The phone then moves as with a ticket.
func (b *Beam) offered(p *phone, from session.NodeID, m *radio.Offer) {
	if !b.hears(p, from) || p.state != searching || from.Shard() != p.node.Shard() || m.Grant.Epoch <= p.epoch || m.Version < p.version {
		return
	}
	key := p.root.EpochKey(m.Grant.Epoch)
	if !session.Same(m.Tag, key.OfferTag(p.requestTag(), from.Shard(), m.Version)) {
		return
	}
	if p.mayReturn() {
		b.forgetLateVoice(p)
	}
	b.emit(p, Event{Kind: Left, Target: from.Core(), NextEpoch: m.Grant.Epoch, Renounced: true})
	p.heardAt, p.renounced = b.now, true
	pass := radio.Pass{Ticket: p.root.Renunciation(m.Grant.Epoch, from.Shard())}
	b.moveTo(p, session.Grant{Target: from.Shard(), Epoch: m.Grant.Epoch}, pass)
}
