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
func (bk *books) oldSpendCount(row Row, n session.Count, by billing.Source) {
	switch {
	case !bk.old:
	case n.Kind == session.Spent:
		bk.noteSpend(row, n.Session, session.Spend{CreditVersion: n.Credit, Bytes: n.Bytes}, by)
	default:
		bk.holds.oldRemembered(row, n)
	}
}

// oldChargeRecord is Charge for a record that has its warrant.
func (bk *books) oldChargeRecord(row Row, b *peer.Bill, byOwner bool) bool {
	if bk.booksOpen && !bk.oldAdmitRecord(row, &b.Usage, byOwner) {
		return false
	}
	sub := bk.subscribers.at(row)
	if b.Kind != session.UsageMetered || !sub.prepaid || b.CreditVersion != sub.creditVersion {
		return true
	}
	sub.oldCharge(b.CreditVersion, b.UplinkBytes+b.DownlinkBytes)
	l := bk.sessions.Get(sub.latest)
	if l != nil && l.epoch > b.Epoch && (l.proved != l.epoch || sub.spent >= sub.allowance) {
		bk.profiles.feedProfile(sub)
	}
	return true
}

// oldAdmitRecord counts a record against its session's arrears, or its subscriber's if that has been forgotten.
func (bk *books) oldAdmitRecord(row Row, u *session.Usage, byOwner bool) bool {
	if byOwner && bk.tabs.Get(u.Session) == nil {
		return new(billing.Arrears).OldAdmitRecord(u, true)
	}
	t, sub := bk.tab(u.Session), bk.subscribers.at(row)
	if t != nil {
		return Row(t.Row) == row && t.OldArrears().OldAdmitRecord(u, byOwner)
	}
	return u.Session.Home() == bk.self && u.Session <= sub.latest && sub.arrears.OldAdmitRecord(u, false)
}

func (bk *books) codeOldBooks(c *wire.Codec) {
	c.Bool(&bk.booksOpen)
	if c.Since(2) {
		c.Bool(&bk.upgraded)
		bk.holds.oldHolds.code(c)
	}
	bk.tabs.Code(c)
	wire.List(c, &bk.gateways, func(g *incarnation, c *wire.Codec) {
		wire.Int(c, &g.node)
		wire.Int(c, &g.boot)
		wire.Int(c, &g.batches)
	})
	for row := range Row(bk.subscribers.rows) {
		c.MakeRoom()
		sub := bk.subscribers.at(row)
		wire.Int(c, &sub.reported)
		if !c.Since(2) {
			wire.Int(c, new(uint64)) // the spend by the phone's own count
		}
		wire.Int(c, &sub.writtenOff)
		sub.codeDoubts(c)
		bk.listSlowed(row)
	}
}
