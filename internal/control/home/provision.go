package home

import (
	"math"
	"slices"

	"baton/internal/base/flaw"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// Part carries out some of a batch, or nothing if it lacks a claim.
func (pv *provisioning) Part(p *admin.Part, unixMs int64) *admin.PartDone {
	if !pv.hasClaims(p) {
		return &admin.PartDone{}
	}
	done := &admin.PartDone{Places: p.Places, Results: make([]admin.Result, 0, len(p.Places))}
	for i := range p.Change.Changes {
		done.Results = append(done.Results, pv.Change(&p.Change.Changes[i], unixMs))
	}
	for i := range p.Put.Subscribers {
		in, result := &p.Put.Subscribers[i], admin.Result{Outcome: admin.NumberTaken} // by an earlier row, under the same claim
		if _, sub := pv.subscribers.find(in.IMSI); !sub.lacks(in.MSISDN) || pv.subscribers.holdersOf(in.MSISDN) == 0 || sub == nil && !pv.directory.mayCreate(in) {
			result = pv.Provision(in, unixMs)
		}
		done.Results = append(done.Results, result)
	}
	for _, outcome := range p.Refusals {
		done.Results = append(done.Results, admin.Result{Outcome: outcome})
	}
	if pv.HasRehomed() {
		done.LeaveOutRehomed()
	}
	return done
}

// lacks reports whether a number is given, and is not that of the subscriber, which may be nil.
func (sub *subscriber) lacks(n session.MSISDN) bool {
	return n.Key() != 0 && (sub == nil || sub.msisdn.Key() != n.Key())
}

// Provision is Put on the request's terms. It ends a session that was begun under keys that the subscriber no longer has.
func (pv *provisioning) Provision(in *admin.Subscriber, unixMs int64) admin.Result {
	_, sub := pv.subscribers.find(in.IMSI)
	switch {
	case sub != nil:
	case pv.directory.mayCreate(in):
		return pv.Put(in)
	case pv.HasRehomed():
		return admin.Result{Outcome: admin.Rehomed}
	default:
		return admin.Result{Outcome: admin.Invalid}
	}
	keys := sub.keys()
	changes, possible := pv.standingChanges(sub, in)
	switch {
	case !pv.old && !in.KeepKeys && keys != (aka.Keys{K: in.K, OPc: in.OPc}) && !in.Terms.Has(admin.ReplaceKeys):
		return admin.Result{Outcome: admin.OtherKeys, Version: sub.version}
	case len(changes) > 0 && !in.Terms.Has(admin.ReplaceStanding):
		return admin.Result{Outcome: admin.OtherStanding, Version: sub.version}
	case !possible:
		return admin.Result{Outcome: admin.BalanceTooLow, Version: sub.version}
	}
	result := pv.Put(in)
	if result.Outcome != admin.Updated && result.Outcome != admin.Unchanged {
		return result
	}
	if sub.keys() != keys {
		pv.mobility.terminate(sub, unixMs)
	}
	for i := range changes {
		result = pv.apply(sub, &changes[i], unixMs)
	}
	return result
}

// standingChanges returns what would give a subscriber the bar, the way of paying and the balance that a request gives.
func (pv *provisioning) standingChanges(sub *subscriber, in *admin.Subscriber) (changes []admin.Change, possible bool) {
	switch {
	case !in.Terms.Has(admin.GivesBar) || in.Barred == sub.barred:
	case in.Barred:
		changes = append(changes, admin.Change{Action: admin.Bar})
	default:
		changes = append(changes, admin.Change{Action: admin.Unbar})
	}
	otherBalance := in.Terms.Has(admin.GivesBalance) && !pv.bundles.hasBalance(sub, in.BalanceBytes)
	switch {
	case !in.Terms.Has(admin.GivesPayment):
	case in.Prepaid && (!sub.prepaid || otherBalance):
		bytes, possible := pv.bundles.lastingPart(sub, in)
		return append(changes, admin.Change{Action: admin.SetBalance, Bytes: bytes}), possible
	case !in.Prepaid && sub.prepaid:
		changes = append(changes, admin.Change{Action: admin.SetPostpaid})
	}
	return changes, true
}

// balance is below zero after an overspend.
func (sub *subscriber) balance() int64 { return int64(sub.allowance - sub.spent) }

// Put creates or updates a subscriber. It never lowers an epoch, a version, or an SQN that is of any use.
func (pv *provisioning) Put(in *admin.Subscriber) admin.Result {
	row, known := pv.subscribers.rowOf(in.IMSI)
	fresh := !known || pv.subscribers.at(row).deleted
	plan := 0
	if in.Plan != "" {
		_, member := pv.subscribers.find(in.IMSI)
		plan = pv.plans.toJoin(in.Plan, member)
	} else if !fresh {
		plan = int(pv.subscribers.at(row).plan)
	}
	switch {
	case plan < 0:
		return admin.Result{Outcome: admin.NoPlan}
	case fresh && in.KeepKeys:
		return admin.Result{Outcome: admin.NoSubscriber}
	case in.IMSI.Key() == 0 || in.SQN > aka.MaxSQN || in.BalanceBytes > math.MaxInt64 || in.Anchor != 0 && !slices.Contains(pv.layout.Grounds, in.Anchor):
		return admin.Result{Outcome: admin.Invalid}
	case !fresh && pv.profiles.feedFull(pv.subscribers.at(row)):
		return admin.Result{Outcome: admin.FeedFull}
	case fresh:
		row = pv.rowFor(in)
	}
	sub := pv.subscribers.at(row)
	before := *sub
	pv.subscribers.setPlan(sub, uint16(plan))
	sub.merge(in)
	if !pv.old && aka.UsedUp(sub.sqn) && (fresh || sub.keys() != before.keys()) {
		sub.sqn = in.SQN % aka.MaxSQN // the last SIM's range is used up, and would leave this one too few challenges
	}
	pv.subscribers.renumbered(row, before.msisdn, sub.msisdn)
	switch {
	case fresh:
		pv.subscribers.setDeleted(sub, false)
		sub.barred, sub.prepaid = in.Barred, in.Prepaid
		pv.subscribers.setMaybeDoubled(sub, false)
		sub.version++
		pv.books.newCredit(sub, sub.version, in.BalanceBytes)
		pv.topUps.inherit(sub.imsi, in.TopUps)
		if in.Terms.Has(admin.Moved) {
			pv.topUps.past(sub.imsi).movedAt = pv.clock
		}
		sub.edited = pv.operation
		pv.notePut(sub, event.Created)
		pv.allowances.grantMonth(sub)
		return admin.Result{Outcome: admin.Created, Version: sub.version}
	case *sub == before:
		return admin.Result{Outcome: admin.Unchanged, Version: sub.version}
	case sub.plan != before.plan:
		pv.allowances.grantMonth(sub)
		pv.profiles.newProfile(sub)
	case sub.version != before.version:
		pv.profiles.newProfile(sub)
	}
	sub.edited = pv.operation
	pv.notePut(sub, event.Edited)
	return admin.Result{Outcome: admin.Updated, Version: sub.version}
}

func (sub *subscriber) merge(in *admin.Subscriber) {
	if !in.KeepKeys {
		sub.k, sub.opc = in.K, in.OPc
	}
	if in.MSISDN != (session.MSISDN{}) || in.Terms.Has(admin.NoNumber) {
		sub.msisdn = in.MSISDN
	}
	if in.Anchor != 0 {
		sub.anchor = in.Anchor
	}
	sub.raise(in)
}

func (sub *subscriber) raise(in *admin.Subscriber) {
	sub.sqn, sub.epoch, sub.version = max(sub.sqn, in.SQN), max(sub.epoch, in.Epoch), max(sub.version, in.Version)
}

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
		if !pv.books.hasRoomForBalance(sub) {
			return admin.AccountsFull
		}
		sub.prepaid = true
		pv.books.newCredit(sub, sub.version+1, min(ch.Bytes+pv.bundles.expiring(sub), math.MaxInt64))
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
	if !barred {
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
	pv.setBarred(sub, true)
	pv.setFixed(sub, 0)
	row, _ := pv.subscribers.rowOf(sub.imsi)
	pv.subscribers.renumbered(row, sub.msisdn, session.MSISDN{})
	sub.k, sub.opc, sub.msisdn, sub.anchor = [16]byte{}, [16]byte{}, session.MSISDN{}, 0
	pv.subscribers.setDeleted(sub, true)
	sub.month, sub.monthSize, sub.monthBytes = 0, 0, 0
	pv.bundles.draw(sub.imsi, math.MaxUint64)
	pv.mobility.terminate(sub, unixMs)
	pv.mailboxes.Removed(sub.imsi)
}

// terminate recalls a subscriber's session for good, and has its anchor bar it, in case the owner is out of reach.
// The session then stays parked, because the phone may not have heard and may keep its address.
func (mb *mobility) terminate(sub *subscriber, unixMs int64) {
	l := mb.sessions.Get(sub.latest)
	if l == nil {
		return
	}
	if !sub.barred {
		mb.addresses.feedAnchors(l.address, &peer.Bar{ID: l.id, Barred: true}, true)
	}
	l.terminated, l.waiter = true, nil
	mb.withdraw(l, &l.spare)
	mb.fenceIfTerminated(l)
	mb.take(l, unixMs)
}

// fenceIfTerminated tells the anchor of a session that is parked for good, so that those who send to it hear that it has gone.
func (mb *mobility) fenceIfTerminated(l *liveSession) {
	if l.terminated && l.owner == 0 && !mb.old {
		mb.addresses.feedAnchors(l.address, &peer.Route{Ref: session.Ref{ID: l.id, Epoch: session.EveryEpoch}}, false)
	}
}

func (pv *provisioning) fixAddress(sub *subscriber, a session.Address) admin.Outcome {
	l := pv.sessions.Get(sub.latest)
	switch {
	case sub.fixed != 0 && (a == 0 || a == sub.fixed):
		return admin.Unchanged
	case l != nil && (a == 0 || a == l.address):
		a = l.address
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
		pv.addresses.retire(old, sub.latest)
	}
	return admin.Updated
}
