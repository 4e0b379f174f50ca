package home

import (
	"slices"

	"baton/internal/base/table"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// Receipts applies a gateway's counts.
func (s *State) Receipts(m *peer.Receipts) { s.LateReceipts(&peer.LateReceipts{Receipts: *m}) }

// LateReceipts applies counts that may have ages.
func (s *State) LateReceipts(m *peer.LateReceipts) {
	ages := m.AgesS
	s.books.tabs.Hear(m.Latest, m.Number, s.minute)
	for part := range slices.Chunk(m.Uplinks, table.BatchSize) {
		for _, u := range part {
			s.books.tabs.Want(session.NewID(s.self, u.Serial))
		}
		s.prefetchTabs()
		for _, u := range part {
			unixMs := s.date(0)
			if len(ages) > 0 {
				unixMs, ages = s.date(unixMs-1000*int64(ages[0])), ages[1:]
			}
			t := s.tabOfUplink(u)
			if t == nil {
				continue
			}
			to := frame.GatewayIncarnation(m.Latest.Gateway(), m.Latest.Life()-u.Before)
			n := session.Count{Account: session.Account{Credit: u.Credit}, Receiver: uint64(to), Bytes: u.Bytes}
			s.bill(t, u.Epoch, func(charge billing.Charger) bool { return s.books.tabs.AddGateway(t, n, unixMs, charge) })
		}
	}
}

// tabOfUplink returns the tab that a gateway's count is for, or nil.
func (s *State) tabOfUplink(u peer.Uplink) *billing.Tab {
	t := s.tab(session.NewID(s.self, u.Serial))
	switch {
	case t == nil:
		s.books.refused++
	case u.Epoch > t.Tenure.Epoch:
		s.followOwner(t, u.Epoch)
	}
	return t
}

// followOwner has a tab name the shard that holds an epoch, if that is the session's owner or its grantee.
func (s *State) followOwner(t *billing.Tab, e session.Epoch) {
	l := s.sessions.Get(t.Session)
	switch {
	case l == nil || l.owner == 0:
	case e == l.epoch:
		t.Tenure = l.tenure()
	case e == l.grant.Epoch:
		t.Tenure = billing.Tenure{Shard: l.grant.Target, Epoch: e}
	case e == l.spare.Epoch:
		t.Tenure = billing.Tenure{Shard: l.spare.Target, Epoch: e}
	}
}
