package home

import (
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Invariant: an epoch has one ticket. A target keeps the digest that it was first staged with, also across `finalise`.

// issueEpoch is the only source of epochs.
func (mb *mobility) issueEpoch(l *liveSession) session.Epoch {
	sub := mb.subscribers.at(l.row)
	sub.epoch++
	if l.groundTicketsFrom == 0 && mb.AtLevel(level.V5) {
		l.groundTicketsFrom = sub.epoch
	}
	return sub.epoch
}

// ticket returns what proves that a shard serves a session under an epoch.
func (mb *mobility) ticket(l *liveSession, e session.Epoch, owner session.ShardID) session.Ticket {
	if l.groundTicketsFrom == 0 || e < l.groundTicketsFrom {
		return l.ticketKey.Ticket(e, owner)
	}
	return session.GroundTicket(&mb.key, session.Ref{ID: l.id, Epoch: e}, l.address, owner)
}
