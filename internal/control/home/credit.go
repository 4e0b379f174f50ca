package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Charge checks that a shard had the right to bill a record, and takes its
// bytes from the balance. It returns the subscriber's row.
func (s *State) Charge(from session.ShardID, b *peer.Bill) (Row, bool) {
	row, warranted := s.warranted(from, session.Ref{ID: b.Session, Epoch: b.Epoch}, b.IMSI, b.Warrant)
	if !warranted {
		return 0, false
	}
	sub := s.subscribers.at(row)
	if b.Kind != session.UsageMetered || !sub.prepaid || b.CreditVersion != sub.creditVersion {
		return row, true
	}
	sub.spent += b.UplinkBytes + b.DownlinkBytes
	// A handover carries the count with it. After a resumption, or once the
	// balance is gone, the owner may know less than the ledger does.
	if l := s.sessions.Get(sub.latest); l != nil && l.epoch > b.Epoch && (l.proved != l.epoch || sub.spent >= sub.allowance) {
		s.feedProfile(sub)
	}
	return row, true
}
