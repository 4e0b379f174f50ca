package home

import (
	"math"
	"slices"

	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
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
	case in.Terms.Has(admin.Unkeyed) && sub.prepaid && slices.ContainsFunc(changes, func(c admin.Change) bool { return c.Action == admin.SetBalance }):
		return admin.Result{Outcome: admin.KeyNeeded, Version: sub.version}
	case !possible:
		return admin.Result{Outcome: admin.BalanceTooLow, Version: sub.version}
	}
	defer pv.allowances.notices.beginSteps(sub)()
	wasPrepaid := sub.prepaid
	result := pv.Put(in)
	if result.Outcome != admin.Updated && result.Outcome != admin.Unchanged {
		return result
	}
	if sub.keys() != keys {
		pv.subscribers.noteErasure()
		pv.subscribers.terminateIMS(sub)
		pv.mobility.terminate(sub, unixMs)
		if pv.AtLevel(level.V5) {
			pv.mailboxes.Rekeyed(sub.imsi, sub.latest)
		}
	}
	for i := range changes {
		result = pv.apply(sub, &changes[i], unixMs)
	}
	if !wasPrepaid {
		pv.allowances.noteFirstBalance(sub, in)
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
	otherBalance := in.Terms.Has(admin.GivesBalance) && !pv.allowances.hasBalance(sub, in)
	switch {
	case !in.Terms.Has(admin.GivesPayment):
	case in.Prepaid && (!sub.prepaid || otherBalance):
		bytes, possible := pv.allowances.lastingPart(sub, in)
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
	if sub.msisdn.Key() != before.msisdn.Key() {
		pv.subscribers.terminateIMS(sub)
	}
	switch {
	case fresh:
		pv.subscribers.setDeleted(sub, false)
		sub.barred, sub.prepaid = in.Barred, in.Prepaid
		pv.subscribers.setMaybeDoubled(sub, false)
		sub.version++
		pv.books.newCredit(sub, sub.version, in.BalanceBytes)
		sub.rating = 0
		if pv.AtLevel(level.V5) { // the counts of the IMSI's last holder may still come
			sub.chargedFrom = sub.creditVersion
		}
		pv.topUps.inherit(sub.imsi, in.TopUps)
		if in.Terms.Has(admin.Moved) {
			pv.topUps.past(sub.imsi).movedAt = pv.clock
		}
		if (known || in.Terms.Has(admin.Moved)) && pv.AtLevel(level.V5) {
			pv.mailboxes.Succeeded(sub.imsi, sub.epoch)
		}
		if pv.AtLevel(level.V6) {
			sub.holder = session.Holder{FirstEpoch: sub.epoch + 1, CreatedUnixMs: pv.unixMs}
		}
		sub.edited = pv.operation
		pv.notePut(sub, event.Created)
		pv.allowances.grantMonth(sub)
		pv.allowances.noteFirstBalance(sub, in)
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
