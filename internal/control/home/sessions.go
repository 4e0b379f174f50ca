package home

import (
	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// sessions is the table of the sessions that have not ended.
//
// Invariants: each is its subscriber's latest, and parked counts those that have no owner.
type sessions struct {
	*env

	table.Table[session.ID, *liveSession]
	parked   int
	parkings []parking // oldest first; stale ones are skipped
}

// live is a session that has not ended.
type liveSession struct {
	id           session.ID
	row          Row
	address      session.Address
	owner        session.ShardID // zero while parked
	epoch        session.Epoch
	proved       session.Epoch // the highest that the phone is known to have used
	attempt      uint32        // of the last resumption granted
	grant        session.Grant
	spare        session.Grant // see spare.go
	sought       session.Epoch // of the last spare that the phone asked for
	unheard      unheard
	recalled     bool
	terminated   bool                       // its subscriber was deleted, or given other keys
	formerShards [recentTransfers - 1]uint8 // of the former owners in recent, within their cores; from level 4
	whereabouts  session.Whereabouts
	root         session.RootKey
	secrets      *secrets // nil unless an edge relays it
	ticketKey    session.TicketKey
	recent       [recentTransfers]admin.Transfer
	waiter       *SessionRequest

	groundTicketsFrom session.Epoch // the first that was issued at level 5, or zero
}

// parking says when a session was parked, and under which epoch.
type parking struct {
	ref    session.Ref
	minute uint64
}

func (ss *sessions) add(l *liveSession) {
	ss.Put(l.id, l)
	if l.owner == 0 {
		ss.parked++
	}
}

func (ss *sessions) remove(l *liveSession) {
	ss.Delete(l.id)
	if l.owner == 0 {
		ss.parked--
	}
}

// setOwner gives a session to a shard under an epoch. A zero shard parks it.
func (ss *sessions) setOwner(l *liveSession, owner session.ShardID, e session.Epoch) {
	if l.owner == 0 {
		ss.parked--
		l.unheard.grantees = nil
	}
	if owner == 0 {
		ss.parked++
	}
	l.owner, l.epoch, l.recalled = owner, e, false
}

// popParking drops the oldest parking, and returns its session if that is still parked under the same epoch.
func (ss *sessions) popParking() *liveSession {
	ref := ss.parkings[0].ref
	ss.parkings = ss.parkings[1:]
	return ss.owned(0, ref)
}

// owned returns a session if that shard owns it under that epoch, and otherwise nil.
func (ss *sessions) owned(by session.ShardID, r session.Ref) *liveSession {
	if l := ss.Get(r.ID); l != nil && l.owner == by && l.epoch == r.Epoch {
		return l
	}
	return nil
}

// granted returns a session if its open grant has that epoch, and otherwise nil.
func (ss *sessions) granted(r session.Ref) *liveSession {
	if l := ss.Get(r.ID); l != nil && l.grant.Epoch == r.Epoch && r.Epoch != 0 {
		return l
	}
	return nil
}

func (ss *sessions) listParked(l *liveSession) {
	ss.parkings = append(ss.parkings, parking{l.ref(), ss.minute})
}

func (ss *sessions) parkingIsOverdue() bool {
	return len(ss.parkings) > 0 && ss.parkings[0].minute+parkedMinutes < ss.minute
}

func (l *liveSession) ref() session.Ref { return session.Ref{ID: l.id, Epoch: l.epoch} }

func (l *liveSession) isRelayed() bool { return l != nil && l.secrets != nil }

func (l *liveSession) grantRef() session.Ref { return session.Ref{ID: l.id, Epoch: l.grant.Epoch} }

// lastOwned returns the epoch of the owner, or of the last one if the session is parked.
func (l *liveSession) lastOwned() session.Epoch {
	if l.owner != 0 {
		return l.epoch
	}
	return l.recent[len(l.recent)-2].Epoch
}
