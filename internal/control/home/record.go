package home

import (
	"baton/internal/control/billing"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Charge checks that a shard had the right to bill a record, and returns the subscriber's row.
// Only the first release put bytes in records. They are taken from the balance as that release took them.
func (s *State) Charge(from session.ShardID, b *peer.Bill) (Row, bool) {
	ref := session.Ref{ID: b.Session, Epoch: b.Epoch}
	row, warranted := s.warranted(from, ref, b.IMSI, b.Warrant)
	if !warranted || s.books.open && !s.admitRecord(row, &b.Usage, s.owned(from, ref) != nil) {
		return 0, false
	}
	sub := s.subscribers.at(row)
	if b.Kind != session.UsageMetered || !sub.prepaid || b.CreditVersion != sub.creditVersion {
		return row, true
	}
	sub.charge(b.CreditVersion, b.UplinkBytes+b.DownlinkBytes)
	l := s.sessions.Get(sub.latest)
	if l != nil && l.epoch > b.Epoch && (l.proved != l.epoch || sub.spent >= sub.allowance) {
		s.feedProfile(sub)
	}
	return row, true
}

// admitRecord counts a record against its session's arrears. A saved record is billed however
// late it comes, so one whose session has been forgotten counts against its subscriber's.
func (s *State) admitRecord(row Row, u *session.Usage, byOwner bool) bool {
	if byOwner && s.books.tabs.Get(u.Session) == nil {
		return new(billing.Arrears).AdmitRecord(u, true)
	}
	t, sub := s.tab(u.Session), s.subscribers.at(row)
	if t != nil {
		return Row(t.Row) == row && t.Arrears.AdmitRecord(u, byOwner)
	}
	return u.Session.Home() == s.self && u.Session <= sub.latest && sub.arrears.AdmitRecord(u, false)
}
