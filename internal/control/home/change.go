package home

import (
	"math"

	"baton/internal/base/flaw"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/usage/balance"
)

// Change makes one edit.
func (pv *provisioning) Change(ch *admin.Change, unixMs int64) admin.Result {
	if ch.Action == admin.MarkSole {
		return admin.Result{Outcome: pv.subscribers.markSole(ch.IMSI)}
	}
	_, sub := pv.subscribers.find(ch.IMSI)
	if sub == nil && pv.directory.MovedTo(ch.IMSI) != 0 {
		return admin.Result{Outcome: admin.Rehomed}
	}
	if sub == nil {
		return admin.Result{Outcome: admin.NoSubscriber}
	}
	if ch.Action != admin.Bar && ch.Action != admin.Delete && pv.profiles.feedFull(sub) {
		return admin.Result{Outcome: admin.FeedFull, Version: sub.version}
	}
	return pv.apply(sub, ch, unixMs)
}

func (pv *provisioning) apply(sub *subscriber, ch *admin.Change, unixMs int64) admin.Result {
	sub.edited = pv.operation
	outcome := pv.edit(sub, ch, unixMs)
	if outcome == admin.Updated {
		pv.noteChange(sub, ch)
	}
	return admin.Result{Outcome: outcome, Version: sub.version}
}

func (pv *provisioning) edit(sub *subscriber, ch *admin.Change, unixMs int64) admin.Outcome {
	switch ch.Action {
	case admin.Bar, admin.Unbar:
		if ch.Action == admin.Unbar && sub.barred && ch.IfVersion != 0 && ch.IfVersion != sub.version && pv.AtLevel(level.V4) {
			return admin.OtherVersion
		}
		return pv.setBarred(sub, ch.Action == admin.Bar)
	case admin.FixAddress:
		return pv.fixAddress(sub, ch.Address)
	case admin.UnfixAddress:
		return pv.setFixed(sub, 0)
	case admin.Delete:
		pv.remove(sub, unixMs)
		return admin.Updated
	case admin.TopUp, admin.AddBundle:
		return pv.topUp(sub, ch)
	case admin.SetPlan:
		plan := pv.plans.toJoin(ch.Plan, sub)
		if plan < 0 {
			return admin.NoPlan
		}
		if plan == int(sub.plan) {
			return admin.Unchanged
		}
		pv.subscribers.setPlan(sub, uint16(plan))
		pv.allowances.grantMonth(sub)
	case admin.SetBalance:
		if ch.Bytes > math.MaxInt64 {
			return admin.Invalid
		}
		if !pv.books.holds.hasRoomForBalance(sub) {
			return admin.AccountsFull
		}
		pv.allowances.setBalance(sub, ch.Bytes)
	case admin.SetPostpaid:
		if !sub.prepaid {
			return admin.Unchanged
		}
		sub.prepaid = false
	default:
		return admin.Invalid
	}
	pv.profiles.newProfile(sub)
	return admin.Updated
}

func (pv *provisioning) setBarred(sub *subscriber, barred bool) admin.Outcome {
	if sub.barred == barred {
		return admin.Unchanged
	}
	sub.barred = barred
	if barred {
		pv.subscribers.terminateIMS(sub)
	} else {
		pv.books.forgiveDenial(sub)
		pv.mailboxes.Reachable(sub.imsi)
	}
	pv.profiles.newProfile(sub)
	if l := pv.sessions.Get(sub.latest); l != nil && !flaw.On(flaw.Revocation) {
		pv.addresses.feedAnchors(l.address, &peer.Bar{ID: l.id, Barred: barred || l.terminated}, true)
	}
	return admin.Updated
}

// remove bars a subscriber at once, erases its keys and ends its session.
func (pv *provisioning) remove(sub *subscriber, unixMs int64) {
	if pv.AtLevel(level.V5) {
		pv.mailboxes.Removing(sub.imsi, sub.latest)
	}
	pv.setBarred(sub, true)
	pv.setFixed(sub, 0)
	row, _ := pv.subscribers.rowOf(sub.imsi)
	pv.subscribers.renumbered(row, sub.msisdn, session.MSISDN{})
	sub.k, sub.opc, sub.msisdn, sub.anchor = [16]byte{}, [16]byte{}, session.MSISDN{}, 0
	pv.subscribers.noteErasure()
	pv.subscribers.setDeleted(sub, true)
	sub.month, sub.monthSize = 0, 0
	sub.thisMonth, sub.lastMonth = balance.Grant{}, balance.Grant{}
	pv.bundles.remove(sub.imsi)
	pv.mobility.terminate(sub, unixMs)
	if pv.AtLevel(level.V4) {
		pv.mailboxes.Removed(sub.imsi, sub.latest)
	}
}

func (pv *provisioning) fixAddress(sub *subscriber, a session.Address) admin.Outcome {
	l := pv.sessions.Get(sub.latest)
	if l != nil && a == 0 && pv.AtLevel(level.V7) && pv.books.isOfLastHolder(l) { // only an operator who names that address gets it
		l = nil
	}
	switch {
	case sub.fixed != 0 && (a == 0 || a == sub.fixed):
		return admin.Unchanged
	case l != nil && (a == 0 || a == l.address):
		return pv.setFixed(sub, l.address)
	}
	rested := pv.addresses.takeResting(sub, a)
	switch {
	case rested != 0:
		a = rested
	case a == 0:
		p := pv.addresses.poolFor(sub, pv.self)
		if p == nil {
			return admin.AddressTaken
		}
		a = p.allocate()
	case pv.addresses.poolOf(a) == nil:
		return admin.AddressForeign
	case !pv.addresses.poolOf(a).reserve(a):
		return admin.AddressTaken
	}
	return pv.setFixed(sub, a)
}

// setFixed replaces the fixed address with one that is already held, or with none.
func (pv *provisioning) setFixed(sub *subscriber, a session.Address) admin.Outcome {
	old := sub.fixed
	if old == a {
		return admin.Unchanged
	}
	sub.fixed = a
	if l := pv.sessions.Get(sub.latest); old != 0 && (l == nil || l.address != old) {
		pv.subscribers.terminateIMS(sub)
		pv.addresses.retire(old, sub.latest)
	}
	return admin.Updated
}
