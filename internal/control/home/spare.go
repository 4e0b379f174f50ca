package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Beside the grant that its owner asked for, a session may have a spare. Nobody is given a spare's ticket, so only the
// phone can wake it, by renouncing all earlier epochs. Opening one therefore disturbs no owner, and the home may withdraw it at any time.

// stage feeds a dormant grant to its target, and returns its ticket. A spare has no source.
func (s *State) stage(l *live, g session.Grant, source session.ShardID, request session.Tag) session.Ticket {
	ticket := l.ticketKey.Ticket(g.Epoch, g.Target)
	stage := peer.Stage{Context: s.context(l, g.Epoch, g.Target), Digest: ticket.Digest(), Source: source}
	if !s.books.upgraded {
		s.feed(g.Target, &stage, true)
		return ticket
	}
	lock := session.Lock(ticket, l.root.Renunciation(g.Epoch, g.Target))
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
	s.feed(g.Target, &peer.Drop{Ref: session.Ref{ID: l.id, Epoch: g.Epoch}}, false)
	s.await(g.Target, l.address)
	*g = session.Grant{}
}

// openWayBack lets a call return to its owner at once, should the grant's target fail it.
func (s *State) openWayBack(l *live) {
	hasOne := l.spare.Target == l.owner && l.spare.Epoch > l.grant.Epoch
	if l.grant.Epoch != 0 && !l.recalled && !hasOne {
		s.openSpare(l, l.owner, session.Tag{})
	}
}

// needsSpare reports whether a claim must not be granted by the home's word alone. Its phone may go back to its own
// epoch, or be using a grant that the home does not know to be awake; or else some owner may have to be renounced.
func (l *live) needsSpare(k *Claim) bool {
	return !k.Attach && !l.provesSurrender(k) && (l.owner != 0 || !l.wasSurrendered(k))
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
	s.openSpare(l, k.Shard, l.root.ResumeTag(k.Held, k.Attempt, k.Shard.Core()))
}

// renounced takes a target's word that the phone has woken a grant there, and so has left every earlier epoch.
func (s *State) renounced(from session.ShardID, r *peer.Renounced, unixMs int64) {
	l := s.sessions.Get(r.ID)
	if l == nil || r.Epoch <= l.epoch || !session.Same(r.Ticket, l.ticketKey.Ticket(r.Epoch, from)) {
		return
	}
	l.proved, l.whereabouts.Radio = r.Epoch, r.Radio
	s.dismissOwner(l)
	switch r.Epoch {
	case l.grant.Epoch:
		l.grant = session.Grant{}
	case l.spare.Epoch:
		l.spare = session.Grant{}
		s.withdraw(l, &l.grant)
	default: // the grant was withdrawn, and its target is about to drop it
		if l.owner != 0 {
			s.park(l, unixMs)
		}
		s.serveWaiter(l, unixMs)
		return
	}
	s.setOwner(l, from, r.Epoch, admin.ByRenunciation, unixMs)
	if sub := s.subscribers.at(l.row); sub.prepaid { // no voucher came with the phone
		s.feedProfile(sub)
	}
	s.serveWaiter(l, unixMs)
}

// clearToWake reports whether the home may wake a grant that its source has released to. The phone may have missed its ticket and
// woken an earlier grant, so those are withdrawn and dropped first. The source repeats its report meanwhile. A new phone does not wait.
func (s *State) clearToWake(l *live) bool {
	if l.spare.Epoch < l.grant.Epoch {
		s.withdraw(l, &l.spare)
	}
	return !s.isAwaited(l.address) || l.waiter != nil || l.doomed
}

// dismissOwner tells an owner that its phone has left it. Only the session's address waits for its answer.
func (s *State) dismissOwner(l *live) {
	if s.books.upgraded && l.owner != 0 {
		s.feed(l.owner, &peer.Drop{Ref: l.ref()}, true)
		s.await(l.owner, l.address)
	}
}
