package home

import (
	"math"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// oldCharge takes billed bytes from the balance, if they were carried under the present one.
func (sub *subscriber) oldCharge(credit session.Version, bytes uint64) {
	if sub.prepaid && credit == sub.creditVersion {
		sub.spent = min(sub.spent+bytes, math.MaxInt64)
		sub.own = sub.spent
	}
}

// oldSpendCount takes a count of the kinds Spent and Remembered. An outbox may still bring one after the upgrade,
// when it means nothing any more.
func (s *State) oldSpendCount(row Row, n session.Count, by billing.Source) {
	switch {
	case !s.old:
	case n.Kind == session.Spent:
		s.noteSpend(row, n.Session, session.Spend{CreditVersion: n.Credit, Bytes: n.Bytes}, by)
	default:
		s.oldRemembered(row, n)
	}
}

// oldChargeRecord is Charge for a record that has its warrant.
func (s *State) oldChargeRecord(row Row, b *peer.Bill, byOwner bool) bool {
	if s.books.open && !s.oldAdmitRecord(row, &b.Usage, byOwner) {
		return false
	}
	sub := s.subscribers.at(row)
	if b.Kind != session.UsageMetered || !sub.prepaid || b.CreditVersion != sub.creditVersion {
		return true
	}
	sub.oldCharge(b.CreditVersion, b.UplinkBytes+b.DownlinkBytes)
	l := s.sessions.Get(sub.latest)
	if l != nil && l.epoch > b.Epoch && (l.proved != l.epoch || sub.spent >= sub.allowance) {
		s.feedProfile(sub)
	}
	return true
}

// oldAdmitRecord counts a record against its session's arrears, or its subscriber's if that has been forgotten.
func (s *State) oldAdmitRecord(row Row, u *session.Usage, byOwner bool) bool {
	if byOwner && s.books.tabs.Get(u.Session) == nil {
		return new(billing.Arrears).OldAdmitRecord(u, true)
	}
	t, sub := s.tab(u.Session), s.subscribers.at(row)
	if t != nil {
		return Row(t.Row) == row && t.OldArrears().OldAdmitRecord(u, byOwner)
	}
	return u.Session.Home() == s.self && u.Session <= sub.latest && sub.arrears.OldAdmitRecord(u, false)
}

func (s *State) codeOldBooks(c *wire.Codec) {
	b := &s.books
	c.Bool(&b.open)
	if c.Since(2) {
		c.Bool(&b.upgraded)
		b.oldHolds.code(c)
	}
	b.tabs.Code(c)
	wire.List(c, &b.gateways, func(g *incarnation, c *wire.Codec) {
		wire.Int(c, &g.node)
		wire.Int(c, &g.boot)
		wire.Int(c, &g.batches)
	})
	for row := range Row(s.subscribers.rows) {
		c.MakeRoom()
		sub := s.subscribers.at(row)
		wire.Int(c, &sub.reported)
		if !c.Since(2) {
			wire.Int(c, new(uint64)) // the spend by the phone's own count
		}
		wire.Int(c, &sub.writtenOff)
		sub.codeDoubts(c)
		s.listSlowed(row)
	}
}
