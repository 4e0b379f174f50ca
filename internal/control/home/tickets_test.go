package home

import (
	"testing"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

func TestAnEpochKeepsItsTicketAcrossFinalise(t *testing.T) {
	f := newFixture(t)
	f.Upgrade()
	f.SetLevel(level.V4)
	l := f.staged()
	staged := fed[*peer.LockedStage](f, target)[0]
	f.SetLevel(level.V5)
	f.Rehoming.Report(source, &peer.AskBack{Ref: l.ref()}, 0)
	s := f.reopened()
	l = s.Mobility.sessions.Get(l.id)
	ticket := s.Mobility.ticket(l, l.grant.Epoch, target)
	f.require(ticket.Digest() == staged.Digest, "the target does not know its ticket")
	back := session.GroundTicket(&s.key, session.Ref{ID: l.id, Epoch: l.spare.Epoch}, l.address, source)
	f.require(s.Mobility.ticket(l, l.spare.Epoch, source) == back, "only the anchor can check a later epoch's")
}
