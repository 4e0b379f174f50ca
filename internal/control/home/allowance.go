package home

import (
	"math"

	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/usage/balance"
)

// Package balance has the rules for a subscriber's month, its bundles and its lasting credit. Cores know nothing of those parts.
// For a prepaid subscriber they are told an allowance, which rises and falls with their sum.
// For a postpaid one the parts decide only whether its plan slows it.

// allowances makes every change to a subscriber's credit: it opens the parts, changes them, and commits them.
//
// Invariant: a subscriber gets each month of its plan once, however often that is renewed: see renewal.go.
type allowances struct {
	*env
	subscribers *subscribers
	plans       *plans
	bundles     *bundles
	profiles    *profiles
	notices     *notices
	holds       *holds
	// newCredit starts the credit version that a subscriber's next profile will have, with that allowance.
	newCredit func(sub *subscriber, allowance uint64)
	newRating func(sub *subscriber)

	renewals renewals
}

// open returns a copy of the parts of a subscriber's credit, for commit.
func (al *allowances) open(sub *subscriber) balance.Parts {
	al.plans.noteOverdraft(sub)
	parts := al.bundles.partsOf(sub)
	parts = parts.Clone()
	parts.SetBack(al.agreedUnixMs)
	return parts
}

// commit stores a subscriber's parts, and does all that follows from their change but for the new profile.
func (al *allowances) commit(sub *subscriber, parts *balance.Parts) {
	al.notices.notifyOfChange(sub, parts)
	al.bundles.store(sub, parts)
	al.follow(sub)
}

// follow brings the overdraft and the holds into line with the stored parts.
func (al *allowances) follow(sub *subscriber) {
	al.endOverdraft(sub)
	al.plans.noteOverdraft(sub)
	al.holds.cover(sub)
}

// topUp adds lasting credit to a prepaid balance.
func (al *allowances) topUp(sub *subscriber, bytes uint64) {
	if !al.AtLevel(level.V5) {
		sub.level4Credit(bytes)
		return
	}
	parts := al.openForCredit(sub)
	now := balance.Moment{UnixMs: al.agreedUnixMs}
	if parts.Grace > 0 && al.holds.hasRoomForBalance(sub) { // it must not pay for bytes that have passed the balance already
		now = al.beginRating(sub)
	}
	parts.TopUp(bytes, now)
	al.commit(sub, &parts)
}

// setBalance makes a subscriber prepaid, with so much lasting credit.
func (al *allowances) setBalance(sub *subscriber, bytes uint64) {
	expiring := al.bundles.expiring(sub)
	bytes = min(bytes, math.MaxInt64-expiring)
	if !al.AtLevel(level.V5) {
		sub.prepaid = true
		al.newCredit(sub, bytes+expiring)
		return
	}
	if expiring > 0 && sub.prepaid && sub.rated && sub.hasAttached() && al.AtLevel(level.V7) {
		al.replaceLasting(sub, min(bytes, math.MaxInt64-min(sub.spent+expiring, math.MaxInt64)))
		return
	}
	parts := al.open(sub)
	parts.SetLasting(bytes)
	al.notices.notifyOfChange(sub, &parts)
	sub.prepaid = true
	al.newCredit(sub, uint64(parts.Sum()))
	al.plans.renewGrace(sub)
	al.follow(sub)
}

// replaceLasting sets a balance beside a month or a bundle. Those have yet to pay for bytes that only the phone knows of.
// So its spend runs on, as through an expiry, and holds keep what would come from them.
func (al *allowances) replaceLasting(sub *subscriber, bytes uint64) {
	parts := al.openForCredit(sub)
	parts.ReplaceLasting(bytes, al.beginRating(sub))
	sub.denied, sub.slowed = 0, false
	al.commit(sub, &parts)
}

// partsMeant returns the parts that a request's balance is about. One that replaces it follows the month of any new plan.
func (al *allowances) partsMeant(sub *subscriber, in *admin.Subscriber) balance.Parts {
	parts := al.bundles.partsOf(sub)
	if al.AtLevel(level.V5) && in.Terms.Has(admin.ReplaceStanding) && al.changesPlan(sub, in) {
		parts = parts.Clone()
		parts.BeginMonth(al.monthSizeOf(al.plans.named(in.Plan)), balance.Moment{UnixMs: al.agreedUnixMs})
	}
	return parts
}

func (al *allowances) changesPlan(sub *subscriber, in *admin.Subscriber) bool {
	plan := al.plans.named(in.Plan)
	return plan >= 0 && plan != int(sub.plan)
}

// hasBalance reports whether a request gives the balance that a prepaid subscriber has.
func (al *allowances) hasBalance(sub *subscriber, in *admin.Subscriber) bool {
	if !al.AtLevel(level.V5) {
		return al.level4HasBalance(sub, in.BalanceBytes)
	}
	parts, given := al.partsMeant(sub, in), int64(min(in.BalanceBytes, math.MaxInt64))
	whole := in.Terms.Has(admin.WholeBalance)
	switch {
	case !in.Terms.Has(admin.ReplaceStanding): // it may repeat the request that created the subscriber, whose figure was the lasting part
		return given == max(parts.Lasting, 0) || whole && given == parts.Sum()
	case whole:
		return given == parts.Sum() || al.level5RepeatsFirstBalance(sub, in, parts.Lasting)
	}
	return given == max(parts.Lasting, 0) // as an export writes it
}

// lastingPart returns how much of a request's balance does not expire. It reports false if that would be less than nothing.
func (al *allowances) lastingPart(sub *subscriber, in *admin.Subscriber) (uint64, bool) {
	if !sub.prepaid || !in.Terms.Has(admin.WholeBalance) {
		return in.BalanceBytes, true
	}
	parts := al.partsMeant(sub, in)
	expiring := parts.Expiring()
	return in.BalanceBytes - min(in.BalanceBytes, expiring), in.BalanceBytes >= expiring
}

// planChanged gives a plan's subscribers their new profiles, and ends their months if it has no allowance any more.
func (al *allowances) planChanged(plan int, was admin.Plan) {
	if was.Tariff.AllowanceBytes != 0 && al.plans.list[plan].Tariff.AllowanceBytes == 0 {
		al.endMonths(plan)
	}
	al.subscribers.planChanged(plan)
	al.profiles.feedPlan(plan)
}
