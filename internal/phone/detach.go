package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A session that its phone drops in silence stays at a core, and if that core is then
// cut off, the next attach waits out its lease. Only a phone that is served can tell
// a core. So one that is between cores withdraws: it finishes its attach or
// resumption, unseen by its user, and then says goodbye.
//
// An edge has told its UE that the session is over, and has no battery to spare. So a relayed phone goes on until its core or its
// home confirms the end, for as long as it would search. It never goes on with an attach, which could end its UE's next session.
const (
	detachRetry = 250 * time.Millisecond
	detachTries = 12
	// withdrawFor is how long it goes on asking. After that it only listens for an answer.
	withdrawFor = detachTries * detachRetry
)

// Detach drops the phone's address at once, and has the network end its session.
// In mid-handover it waits until the phone has arrived.
func (b *Beam) Detach(now mono.Time, i Index) {
	switch p := b.at(now, i); {
	case p.state == off || p.state == detaching || p.withdrawBy != 0:
	case p.state == moving && !p.renounced || p.ticket != nil:
		p.quit = true
	case p.state == served:
		p.detach()
	case p.mayHaveSession():
		p.withdraw()
	default:
		p.forget()
	}
}

// Idle reports whether a phone has no session, and is not trying to get one or to end one.
func (b *Beam) Idle(i Index) bool { return b.phone(i).state == idle }

// mayHaveSession reports whether a core may hold a session for the phone, or be about to.
func (p *phone) mayHaveSession() bool {
	return p.state != idle && (p.state != identifying || p.abandoned)
}

// OwesGoodbye reports whether a relayed phone that has been detached has a session whose end nobody has confirmed.
func (b *Beam) OwesGoodbye(i Index) bool { return b.phone(i).owesGoodbye() }

func (p *phone) owesGoodbye() bool { return p.relayed != nil && p.id != 0 && p.attaching == nil }

func (p *phone) withdraw() {
	p.dropAddress(session.CauseNone)
	p.quit, p.flows, p.withdrawBy = false, nil, p.now.Add(withdrawFor)
	if p.owesGoodbye() {
		p.withdrawBy = mono.Never
	}
}

func (p *phone) detach() {
	p.dropAddress(session.CauseNone)
	p.withdrawBy, p.trial = 0, trial{}
	p.enter(detaching)
}

func (p *phone) sayGoodbye() {
	if p.tries == detachTries || !p.covered(p.node.Core()) {
		p.goodbyeUnanswered()
		return
	}
	if p.tries > 0 {
		p.turnToNextReplica()
	}
	p.askToDetach()
	p.retry(p.now.Add(detachRetry))
}

// goodbyeUnanswered has a relayed phone search. A core that has ended the session is silent too, and only the home can say so.
func (p *phone) goodbyeUnanswered() {
	if !p.owesGoodbye() {
		p.forget()
		return
	}
	p.withdraw()
	p.search()
}

// askToDetach first hands over the phone's counts, and an RP-ACK that has yet to be logged. The core saves them as it surrenders the session.
func (p *phone) askToDetach() {
	if p.usage.hasUnsaved() {
		p.report()
	}
	p.handInAcknowledgement()
	p.signal(p.node, &radio.Leave{Detach: true, Spent: p.provenSpend()})
}
