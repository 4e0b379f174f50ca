package home

import (
	"math"

	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/balance"
)

// charge takes billed bytes of a credit version from the parts that were in force at their moment.
func (bk *books) charge(row Row, a session.Account, bytes uint64, carried balance.Moment) {
	if bk.old || !bk.AtLevel(level.V5) {
		bk.level4Charge(row, a, bytes)
		return
	}
	bk.allowances.renewIfDue(row)
	sub := bk.subscribers.at(row)
	h := bk.holds.holdFor(row, a)
	if h != nil {
		bytes = h.chargeable(h.billed+bytes) - h.billed
	} else if a.Credit < sub.chargedFrom {
		return
	}
	before, wasSlowed := bk.profiles.of(sub), bk.profiles.pastAllowance(sub)
	parts, ended := bk.allowances.open(sub), bk.allowances.bundles.partsOf(sub).Ended
	if carried.Version != 0 || carried.UnixMs > bk.agreedUnixMs { // beside a version, the time only says how long a payment is kept
		carried.UnixMs = bk.agreedUnixMs
	}
	if h != nil || sub.prepaid && a.Credit == sub.creditVersion {
		bk.chargeBalance(row, a.Session, &parts, min(bytes, math.MaxInt64-sub.spent), carried)
	} else { // any lasting credit that they were carried under has been replaced
		had := parts.LeftFor(sub.creditVersion)
		parts.Draw(bytes, carried)
		if sub.prepaid && sub.rated && bk.AtLevel(level.V7) { // they were postpaid, and the phone has been allowed what they have just taken
			parts.Grace = min(parts.Grace+had-min(had, parts.LeftFor(sub.creditVersion)), math.MaxUint32)
		}
		bk.allowances.commit(sub, &parts)
	}
	bk.noteLateBill(sub, ended, parts.Ended)
	switch {
	case sub.version == before.Version:
		bk.profiles.reprofile(row, before)
	case !wasSlowed && bk.profiles.pastAllowance(sub): // a hold has changed, and has fed the profile
		bk.note(sub, event.Event{Kind: event.Slowed})
	}
}

// chargeBalance is charge for bytes of the present credit version. It commits the parts, with the bill of the session between.
func (bk *books) chargeBalance(row Row, id session.ID, parts *balance.Parts, bytes uint64, carried balance.Moment) {
	sub := bk.subscribers.at(row)
	before, h := sub.balance(), bk.holds.holdOf(row, id)
	if h != nil && h.ended.UnixMs != 0 { // so what has covered the hold pays
		carried.UnixMs = min(carried.UnixMs, h.ended.UnixMs)
	}
	if h != nil && h.first != 0 {
		bk.holds.paidByEnded(h, parts.ChargeBeside(bytes, carried, h.ended.Version))
	} else {
		parts.Charge(bytes, carried)
	}
	if sub.overdrew || bk.allowances.plans.mayOverdraw(sub) {
		parts.Forgive(bytes)
	} else {
		parts.ForgiveByGrace(bytes)
	}
	bk.notices.notifyOfChange(sub, parts)
	sub.spent += bytes
	bk.allowances.bundles.store(sub, parts)
	bk.noteCharge(sub, before)
	bk.addToSession(row, id, bytes)
	bk.allowances.follow(sub)
}

// addToSession raises the bill of one of a prepaid subscriber's sessions.
func (bk *books) addToSession(row Row, id session.ID, bytes uint64) {
	sub := bk.subscribers.at(row)
	if sub.isIn(id) {
		sub.own += bytes
	} else if h := bk.holds.holdOf(row, id); h != nil {
		bk.holds.revise(h, func() { h.billed += bytes })
	} else {
		bk.holds.setEarlier(sub, sub.earlier+bytes)
	}
}
