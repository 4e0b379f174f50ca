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
func (s *State) stage(l *live, g session.Grant, source session.ShardID, request session.Tag) session.Ticket {
	ticket := l.ticketKey.Ticket(g.Epoch, g.Target)
	stage := peer.Stage{Context: s.context(l, g.Epoch, g.Target), Digest: ticket.Digest(), Source: source}
	if !s.books.upgraded {
		s.feed(g.Target, &stage, true)
		return ticket
	}
	lock := session.Lock(ticket, s.secret(l, g.Epoch).Renunciation(g.Epoch, g.Target))
	s.feed(g.Target, &peer.LockedStage{Stage: stage, Lock: lock, Request: request}, true)
	return ticket
}

func (s *State) openSpare(l *live, at session.ShardID, request session.Tag) {
	if s.streams.To(feedKey(at)).Len() >= maxFeedEntries {
		return
	}
	s.withdraw(l, &l.spare)
	l.spare = session.Grant{Target: at, Epoch: s.issueEpoch(l)}
	s.stage(l, l.spare, 0, request)
}

// withdraw closes a grant, if it is open. The phone may have woken it already, so its target is awaited.
func (s *State) withdraw(l *live, g *session.Grant) {
	if g.Epoch == 0 {
		return
	}
	s.feed(g.Target, &peer.Drop{Ref: session.Ref{ID: l.id, Epoch: g.Epoch}}, !s.old && l.waiter != nil)
	s.await(g.Target, l.address, g.Epoch)
	s.noteUnheard(l, &l.unheard.grantees, g.Target, g.Epoch)
	*g = session.Grant{}
}

// giveUpGrant follows the owner's word that it will never release to its grant.
func (s *State) giveUpGrant(l *live) {
	if !l.isSought(l.grant) {
		s.withdraw(l, &l.grant)
		return
	}
	s.withdraw(l, &l.spare)
	l.spare, l.grant = l.grant, session.Grant{}
	s.stage(l, l.spare, 0, session.Tag{})
}

func (l *live) isSought(g session.Grant) bool { return g.Epoch != 0 && g.Epoch == l.sought }

// openWayBack lets a call return to its owner at once, should the grant's target fail it.
func (s *State) openWayBack(l *live) {
	hasOne := l.spare.Target == l.owner && l.spare.Epoch > l.grant.Epoch
	if l.grant.Epoch != 0 && !l.recalled && !hasOne && !l.isSought(l.spare) {
		s.openSpare(l, l.owner, session.Tag{})
	}
}

// needsSpare reports whether a claim must not be granted by the home's word alone. Its phone may go back to its own
// epoch, or be using a grant that the home does not know to be awake; or else some owner may have to be renounced.
func (s *State) needsSpare(l *live, k *Claim) bool {
	switch {
	case k.Attach:
		return false
	case !l.wasSurrendered(k) || l.owner != 0 && k.Held < l.epoch:
		return true
	case s.old || k.Held == l.lastOwned() || k.Held == l.grant.Epoch:
		return false
	}
	// The proof is not the owner's, which may therefore have handed out the ticket of a later grant.
	return l.grant.Epoch > k.Held || s.mayBeAwakeAbove(l, k.Held)
}

// hasSpareFor reports whether the core that is asked would offer the spare that is open already.
func (l *live) hasSpareFor(k *Claim) bool {
	return !k.Attach && k.Proof == session.Tag{} && l.spare.Target == k.Shard && l.spare.Epoch > k.Held
}

// spareFor answers a resumption, and leaves any owner alone.
func (s *State) spareFor(l *live, k *Claim) {
	if l.hasSpareFor(k) {
		return
	}
	l.waiter, l.attempt, l.whereabouts = nil, k.Attempt, k.Whereabouts
	s.openSpare(l, k.Shard, s.secret(l, k.Held).ResumeTag(k.Held, k.Attempt, k.Shard.Core()))
	if !s.old && l.spare.Target == k.Shard {
		l.sought = l.spare.Epoch
	}
}

// renounced takes a target's word that the phone has woken a grant there, and so has left every earlier epoch.
func (s *State) renounced(from session.ShardID, r *peer.Renounced, unixMs int64) {
	l := s.sessions.Get(r.ID)
	if l == nil || !session.Same(r.Ticket, l.ticketKey.Ticket(r.Epoch, from)) {
		return
	}
	if r.Epoch <= l.epoch {
		if !s.old { // so a request from before the waking is not current
			l.proved = max(l.proved, r.Epoch)
		}
		return
	}
	l.proved, l.whereabouts.Radio = r.Epoch, r.Radio
	s.dismissOwner(l)
	s.withdrawStaleSpare(l, r.Epoch)
	switch r.Epoch {
	case l.grant.Epoch:
		l.grant = session.Grant{}
	case l.spare.Epoch:
		l.spare = session.Grant{}
		s.withdraw(l, &l.grant)
	default: // the grant was withdrawn, and its target is about to drop it
		switch {
		case l.owner == 0:
		case l.isSought(l.spare) && l.spare.Epoch > r.Epoch && l.waiter == nil: // the phone has gone on, and may be waking that
			s.parkUnder(l, r.Epoch, unixMs)
		default:
			s.park(l, unixMs)
		}
		s.serveWaiter(l, unixMs)
		return
	}
	l.unheard.stated(r.Epoch) // the spend that its phone brought came just before this report
	s.setOwner(l, from, r.Epoch, admin.ByRenunciation, unixMs)
	if sub := s.subscribers.at(l.row); sub.prepaid { // no voucher came with the phone
		s.feedProfile(sub)
	}
	s.serveWaiter(l, unixMs)
}

// clearToWake reports whether the home may wake a grant that its source has released to. The phone may have missed its ticket and
// woken an earlier grant, so those are withdrawn and dropped first. The source repeats its report meanwhile.
func (s *State) clearToWake(l *live) bool {
	if l.spare.Epoch < l.grant.Epoch {
		s.withdraw(l, &l.spare)
	}
	if s.old {
		return !s.isAwaited(l.address) || l.waiter != nil || l.doomed
	}
	return !s.mayBeAwake(l, l.epoch, l.grant.Epoch)
}

// clearToReplace reports whether a new session may take the place of a parked one. The last
// phone may have woken any grant, and the new one cannot renounce it. So all are withdrawn, dropped and reckoned first.
func (s *State) clearToReplace(l *live, k *Claim) bool {
	if s.old {
		return true
	}
	s.withdraw(l, &l.spare)
	return !s.awaitsGrantees(l) && !s.expectsReckoning(l, k)
}

// awaitsGrantees reports whether all that is left of a session is grants that are being withdrawn.
func (s *State) awaitsGrantees(l *live) bool {
	return l.owner == 0 && l.spare.Epoch == 0 && s.mayBeAwakeAbove(l, l.lastOwned())
}

// dismissOwner tells an owner that its phone has left it, which not all its replicas may know. Only the session's address waits for its answer.
func (s *State) dismissOwner(l *live) {
	if s.books.upgraded && l.owner != 0 {
		s.feed(l.owner, &peer.Drop{Ref: l.ref()}, true)
		s.await(l.owner, l.address, 0)
	}
}
