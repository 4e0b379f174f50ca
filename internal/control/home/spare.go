package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Beside the grant that its owner asked for, a session may have a spare. Nobody is given a spare's ticket, so only the
// phone can wake it, by renouncing all earlier epochs. Opening one therefore disturbs no owner, and the home may withdraw it at any time.
//
// But a phone that has asked for a spare may be waking it, and would lose its call with it. So nothing that the owner says
// withdraws that one: it becomes the grant if the owner asks for the same core, and a spare again if the owner gives that up.

// stage feeds a dormant grant to its target, and returns its ticket. A spare has no source.
func (mb *mobility) stage(l *liveSession, g session.Grant, source session.ShardID, request session.Tag) session.Ticket {
	ticket := mb.ticket(l, g.Epoch, g.Target)
	stage := peer.Stage{Context: mb.context(l, g.Epoch, g.Target), Digest: ticket.Digest(), Source: source}
	if !mb.upgraded {
		mb.feeds.feed(g.Target, &stage, true)
		return ticket
	}
	lock := session.Lock(ticket, new(mb.secret(l, g.Epoch)).Renunciation(g.Epoch, g.Target))
	mb.feeds.feed(g.Target, &peer.LockedStage{Stage: stage, Lock: lock, Request: request}, true)
	return ticket
}

func (mb *mobility) openSpare(l *liveSession, at session.ShardID, request session.Tag) {
	if mb.feeds.backlog(at) >= maxFeedEntries {
		return
	}
	mb.withdraw(l, &l.spare)
	l.spare = session.Grant{Target: at, Epoch: mb.issueEpoch(l)}
	mb.stage(l, l.spare, 0, request)
}

// withdraw closes a grant, if it is open. The phone may have woken it already, so its target is awaited.
func (mb *mobility) withdraw(l *liveSession, g *session.Grant) {
	if g.Epoch == 0 {
		return
	}
	mb.feeds.feed(g.Target, &peer.Drop{Ref: session.Ref{ID: l.id, Epoch: g.Epoch}}, !mb.old && l.waiter != nil)
	mb.addresses.await(g.Target, l.address, g.Epoch)
	mb.holds.noteUnheard(l, &l.unheard.grantees, g.Target, g.Epoch)
	*g = session.Grant{}
}

// giveUpGrant follows the owner's word that it will never release to its grant.
func (mb *mobility) giveUpGrant(l *liveSession) {
	if !l.isSought(l.grant) {
		mb.withdraw(l, &l.grant)
		return
	}
	mb.withdraw(l, &l.spare)
	l.spare, l.grant = l.grant, session.Grant{}
	mb.stage(l, l.spare, 0, session.Tag{})
}

func (l *liveSession) isSought(g session.Grant) bool { return g.Epoch != 0 && g.Epoch == l.sought }

// openWayBack lets a call return to its owner at once, should the grant's target fail it.
func (mb *mobility) openWayBack(l *liveSession) {
	hasOne := l.spare.Target == l.owner && l.spare.Epoch > l.grant.Epoch
	if l.grant.Epoch != 0 && !l.recalled && !hasOne && !l.isSought(l.spare) {
		mb.openSpare(l, l.owner, session.Tag{})
	}
}

// needsSpare reports whether a request must not be granted by the home's word alone. Its phone may go back to its own
// epoch, or be using a grant that the home does not know to be awake; or else some owner may have to be renounced.
func (mb *mobility) needsSpare(l *liveSession, k *SessionRequest) bool {
	switch {
	case k.Attach:
		return false
	case !l.wasSurrendered(k) || l.owner != 0 && k.Held < l.epoch:
		return true
	case mb.old || k.Held == l.lastOwned() || k.Held == l.grant.Epoch:
		return false
	}
	// The proof is not the owner's, which may therefore have handed out the ticket of a later grant.
	return l.grant.Epoch > k.Held || mb.addresses.mayBeAwakeAbove(l, k.Held)
}

// hasSpareFor reports whether the core that is asked would offer the spare that is open already.
func (l *liveSession) hasSpareFor(k *SessionRequest) bool {
	return !k.Attach && k.Proof == session.Tag{} && l.spare.Target == k.Shard && l.spare.Epoch > k.Held
}

// spareFor answers a resumption, and leaves any owner alone.
func (mb *mobility) spareFor(l *liveSession, k *SessionRequest) {
	if l.hasSpareFor(k) {
		return
	}
	l.waiter, l.attempt, l.whereabouts = nil, k.Attempt, k.Whereabouts
	mb.openSpare(l, k.Shard, new(mb.secret(l, k.Held)).ResumeTag(k.Held, k.Attempt, k.Shard.Core()))
	if !mb.old && l.spare.Target == k.Shard {
		l.sought = l.spare.Epoch
	}
}

// renounced takes a target's word that the phone has woken a grant there, and so has left every earlier epoch.
func (mb *mobility) renounced(from session.ShardID, r *peer.Renounced, unixMs int64) {
	l := mb.sessions.Get(r.ID)
	if l == nil || !session.Same(r.Ticket, mb.ticket(l, r.Epoch, from)) {
		return
	}
	if r.Epoch <= l.epoch {
		if !mb.old { // so a request from before the waking is not current
			l.proved = max(l.proved, r.Epoch)
		}
		return
	}
	l.proved, l.whereabouts.Radio = r.Epoch, r.Radio
	mb.dismissOwner(l)
	mb.withdrawStaleSpare(l, r.Epoch)
	switch r.Epoch {
	case l.grant.Epoch:
		l.grant = session.Grant{}
	case l.spare.Epoch:
		l.spare = session.Grant{}
		mb.withdraw(l, &l.grant)
	default: // the grant was withdrawn, and its target is about to drop it
		switch {
		case l.owner == 0:
		case l.isSought(l.spare) && l.spare.Epoch > r.Epoch && l.waiter == nil: // the phone has gone on, and may be waking that
			mb.parkUnder(l, r.Epoch, unixMs)
		default:
			mb.park(l, unixMs)
		}
		mb.serveWaiter(l, unixMs)
		return
	}
	l.unheard.stated(r.Epoch) // the spend that its phone brought came just before this report
	mb.setOwner(l, from, r.Epoch, admin.ByRenunciation, unixMs)
	if sub := mb.subscribers.at(l.row); sub.prepaid { // no voucher came with the phone
		mb.profiles.feedProfile(sub)
	}
	mb.serveWaiter(l, unixMs)
}

// clearToWake reports whether the home may wake a grant that its source has released to. The phone may have missed its ticket and
// woken an earlier grant, so those are withdrawn and dropped first. The source repeats its report meanwhile.
func (mb *mobility) clearToWake(l *liveSession) bool {
	if l.spare.Epoch < l.grant.Epoch {
		mb.withdraw(l, &l.spare)
	}
	if mb.old {
		return !mb.addresses.isAwaited(l.address) || l.waiter != nil || l.terminated
	}
	return !mb.addresses.mayBeAwake(l, l.epoch, l.grant.Epoch)
}

// clearToReplace reports whether a new session may take the place of a parked one. The last
// phone may have woken any grant, and the new one cannot renounce it. So all are withdrawn, dropped and reckoned first.
func (mb *mobility) clearToReplace(l *liveSession, k *SessionRequest) bool {
	if mb.old {
		return true
	}
	mb.withdraw(l, &l.spare)
	return !mb.awaitsGrantees(l) && !mb.feeds.expectsReckoning(l, k)
}

// awaitsGrantees reports whether all that is left of a session is grants that are being withdrawn.
func (mb *mobility) awaitsGrantees(l *liveSession) bool {
	return l.owner == 0 && l.spare.Epoch == 0 && mb.addresses.mayBeAwakeAbove(l, l.lastOwned())
}

// dismissOwner tells an owner that its phone has left it, which not all its replicas may know. Only the session's address waits for its answer.
func (mb *mobility) dismissOwner(l *liveSession) {
	if mb.upgraded && l.owner != 0 {
		mb.feeds.feed(l.owner, &peer.Drop{Ref: l.ref()}, true)
		mb.addresses.await(l.owner, l.address, 0)
	}
}
