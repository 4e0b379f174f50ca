package home

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

const (
	// parkedMinutes outlasts the time for which an unanswered phone keeps its address.
	parkedMinutes = uint64(session.AddressLifetime/time.Minute) + 5
	// maxStagingBacklog, about 2 MB, is the longest feed that staging adds to.
	// Renewals and revocations then never wait long, however thin the link.
	maxStagingBacklog = 16384
)

// applyReport applies a report of a serving shard. A report about
// an epoch that the sender no longer holds is late, and changes nothing.
func (s *State) applyReport(from session.ShardID, report wire.Coder, unixMs int64) {
	switch r := report.(type) {
	case *peer.Ask:
		if l := s.owned(from, r.Ref); l != nil && l.grant.Epoch == 0 && !l.recalled && r.Target != from && r.Target.Valid() {
			s.ask(l, r)
		}
	case *peer.Abort:
		if l := s.granted(r.Ref); l != nil && l.owner == from {
			s.giveUpGrant(l)
		}
	case *peer.AskBack:
		if l := s.owned(from, r.Ref); l != nil {
			s.openWayBack(l)
		}
	case *peer.Relocated:
		if l := s.owned(from, r.Ref); l != nil {
			l.whereabouts.Cell = r.Cell
		}
	case *peer.Unwanted:
		if l := s.sessions.Get(r.ID); l != nil && l.spare == (session.Grant{Target: from, Epoch: r.Epoch}) {
			s.withdraw(l, &l.spare)
		}
	case *peer.Counts:
		s.Counts(from, r)
	case *peer.Renounced:
		s.renounced(from, r, unixMs)
	case *peer.Released:
		if l := s.granted(r.Ref); l != nil && l.owner == from && s.clearToWake(l) {
			if l.recalled {
				s.noteUnheard(l, &l.unheard.owners, from, l.epoch)
			}
			s.wake(l, unixMs)
			s.serveWaiter(l, unixMs)
		}
	case *peer.Confirm:
		if l := s.granted(r.Ref); l != nil && session.Same(r.Ticket, l.ticketKey.Ticket(r.Epoch, from)) {
			l.proved, l.whereabouts.Radio = r.Epoch, r.Radio
			source := l.owner
			if s.completeGrant(l, unixMs); !s.old { // one of its replicas may not have applied the release
				s.await(source, l.address, 0)
			}
			s.serveWaiter(l, unixMs)
		}
	case *peer.Surrender:
		if l := s.owned(from, r.Ref); l != nil {
			if l.recalled && !r.Detach {
				s.noteUnheard(l, &l.unheard.owners, from, l.epoch)
			}
			if (l.spare.Epoch != 0 || l.isSought(l.grant)) && l.waiter == nil && !r.Detach { // the phone may have missed the surrender, and be waking its spare
				s.giveUpGrant(l)
				s.parkUnder(l, l.epoch, unixMs)
				return
			}
			s.park(l, unixMs)
			if r.Detach && l.waiter == nil {
				s.end(l, 0, detached)
			}
			if s.settles(l) {
				s.listSettling(l)
				return
			}
			s.serveWaiter(l, unixMs)
		}
	}
}

func (s *State) owned(by session.ShardID, r session.Ref) *live {
	if l := s.sessions.Get(r.ID); l != nil && l.owner == by && l.epoch == r.Epoch {
		return l
	}
	return nil
}

func (s *State) granted(r session.Ref) *live {
	if l := s.sessions.Get(r.ID); l != nil && l.grant.Epoch == r.Epoch && r.Epoch != 0 {
		return l
	}
	return nil
}

// issueEpoch is the only source of epochs.
func (s *State) issueEpoch(l *live) session.Epoch {
	s.subscribers.at(l.row).epoch++
	return s.subscribers.at(l.row).epoch
}

func (s *State) context(l *live, e session.Epoch, owner session.ShardID) session.Context {
	sub := s.subscribers.at(l.row)
	return session.Context{
		ID: l.id, Epoch: e, Address: l.address, IMSI: sub.imsi,
		Profile: s.profile(sub), Spent: sub.spend(), Whereabouts: l.whereabouts,
		Key:            s.secret(l, e).EpochKey(e),
		SurrenderProof: l.ticketKey.SurrenderProof(e),
		VoucherKey:     l.ticketKey.VoucherKey(),
		Warrant:        session.NewWarrant(&s.key, l.id, sub.imsi, e, owner),
	}
}

func (l *live) ref() session.Ref { return session.Ref{ID: l.id, Epoch: l.epoch} }

// lastOwned returns the epoch of the owner, or of the last one if the session is parked.
func (l *live) lastOwned() session.Epoch {
	if l.owner != 0 {
		return l.epoch
	}
	return l.recent[len(l.recent)-2].Epoch
}

func (l *live) grantRef() session.Ref { return session.Ref{ID: l.id, Epoch: l.grant.Epoch} }

func (s *State) ask(l *live, r *peer.Ask) {
	if backlog := s.streams.To(feedKey(r.Target)).Len(); backlog >= maxFeedEntries || !r.Urgent && backlog >= maxStagingBacklog {
		s.feed(l.owner, &peer.Granted{Ref: l.ref()}, false)
		return
	}
	s.openGrant(l, r.Target)
}

func (s *State) openGrant(l *live, target session.ShardID) {
	if l.spare.Target == target && s.old {
		s.withdraw(l, &l.spare)
	}
	if l.spare.Target == target { // the phone may have been offered it
		l.grant, l.spare = l.spare, session.Grant{}
	} else {
		l.grant = session.Grant{Target: target, Epoch: s.issueEpoch(l)}
	}
	ticket := s.stage(l, l.grant, l.owner, session.Tag{})
	s.feed(l.owner, &peer.Granted{Ref: l.ref(), Grant: l.grant, Ticket: ticket}, true)
}

func (s *State) completeGrant(l *live, unixMs int64) {
	s.feed(l.owner, &peer.Drop{Ref: l.ref()}, false)
	grant := l.grant
	l.grant = session.Grant{}
	s.setOwner(l, grant.Target, grant.Epoch, admin.ByHandover, unixMs)
}

// wake completes a grant whose target may never have been shown the ticket.
func (s *State) wake(l *live, unixMs int64) {
	s.feed(l.grant.Target, &peer.Wake{
		Ref: l.grantRef(), Ticket: l.ticketKey.Ticket(l.grant.Epoch, l.grant.Target),
		Spent: s.subscribers.at(l.row).spend(),
	}, true)
	s.completeGrant(l, unixMs)
}

func (s *State) setOwner(l *live, owner session.ShardID, e session.Epoch, how admin.How, unixMs int64) {
	if l.owner == 0 {
		s.parked--
		l.unheard.grantees = nil
	}
	if owner == 0 {
		s.parked++
	}
	s.noteMove(l, owner, e, how)
	s.mailboxes.Reachable(s.subscribers.at(l.row).imsi)
	l.owner, l.epoch, l.recalled = owner, e, false
	if l.spare.Epoch < e {
		s.withdraw(l, &l.spare)
	}
	copy(l.recent[:], l.recent[1:])
	l.recent[len(l.recent)-1] = admin.Transfer{To: owner.Core(), How: how, Epoch: e, UnixMs: unixMs}
	s.feedAnchors(l.address, &peer.Route{Ref: l.ref(), Owner: owner}, how != admin.ByHandover)
}

// park needs the owner to have stopped without releasing, or to have been dismissed. It uses up an epoch to raise the fence.
func (s *State) park(l *live, unixMs int64) { s.parkUnder(l, s.issueEpoch(l), unixMs) }

func (s *State) parkUnder(l *live, fence session.Epoch, unixMs int64) {
	s.withdraw(l, &l.grant)
	s.feed(l.owner, &peer.Drop{Ref: l.ref()}, false)
	s.noteOwner(l)
	s.setOwner(l, 0, fence, admin.ByParking, unixMs)
	s.fenceIfDoomed(l)
	if l.waiter == nil || s.settles(l) {
		s.listParked(l)
	}
}

func (s *State) listParked(l *live) { s.parkings = append(s.parkings, parking{l.ref(), s.minute}) }

// parkOnProof parks a session whose phone has shown the proof of a surrender that has not been reported.
func (s *State) parkOnProof(l *live, held session.Epoch, unixMs int64) {
	if held > l.epoch || !s.old {
		s.dismissOwner(l)
	}
	if held == l.grant.Epoch { // the phone has been to the target and left it again
		if s.completeGrant(l, unixMs); !s.old {
			s.dismissOwner(l)
		}
	}
	s.park(l, unixMs)
}

// mayTakeFromExpired reports whether the owner's lease has ended, and any grant of its own may be woken.
func (s *State) mayTakeFromExpired(l *live) bool {
	return l.owner != 0 && s.holder(l.owner).servesNothing() && (s.old || l.grant.Epoch == 0 || s.clearToWake(l))
}

// takeFromExpired leaves a session parked, or with an owner that has a lease, unless a withdrawn grant has to be waited for.
func (s *State) takeFromExpired(l *live, unixMs int64) {
	for s.mayTakeFromExpired(l) {
		owner, epoch := l.owner, l.epoch
		if l.grant.Epoch != 0 {
			s.wake(l, unixMs) // the source may have released
		} else {
			s.park(l, unixMs)
		}
		s.noteUnheard(l, &l.unheard.owners, owner, epoch)
	}
}

// take works towards parking a session, and reports whether it is parked.
func (s *State) take(l *live, unixMs int64) bool {
	s.takeFromExpired(l, unixMs)
	if l.owner != 0 && !l.recalled {
		l.recalled = true
		s.feed(l.owner, &peer.Recall{Ref: l.ref()}, true)
	}
	return l.owner == 0
}

// end closes a parked session. Its address is retired, unless it is fixed or is keep.
func (s *State) end(l *live, keep session.Address, how ending) {
	s.withdraw(l, &l.spare)
	s.feedAnchors(l.address, &peer.Close{ID: l.id}, false)
	s.register(assignment.Released, l, 0)
	s.note(s.subscribers.at(l.row), event.Event{Kind: event.Ended, Detached: how == detached, Address: l.address})
	s.endTab(l, how)
	s.sessions.Delete(l.id)
	s.parked--
	if !s.old {
		s.noteEnd(l.id, l.address)
	}
	if l.address != keep && l.address != s.subscribers.at(l.row).fixed {
		s.retire(l.address, l.id)
	}
}

// Minute records that a leader has seen at least a minute pass.
type Minute struct{}

// Code implements wire.Coder.
func (*Minute) Code(*wire.Codec) {}

// Minute ends the sessions that have been parked for longer than any phone keeps its address.
func (s *State) Minute() {
	s.minute++
	s.endOverdueParkings()
}

func (s *State) parkingIsOverdue() bool {
	return len(s.parkings) > 0 && s.parkings[0].minute+parkedMinutes < s.minute
}

func (s *State) endOverdueParkings() {
	for left := s.quota(); left.Any() && s.parkingIsOverdue(); left.Change() {
		if l := s.owned(0, s.parkings[0].ref); l != nil {
			s.end(l, 0, displaced)
		}
		s.parkings = s.parkings[1:]
	}
}
