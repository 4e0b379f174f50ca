package home

import (
	"slices"

	"baton/internal/protocol/admin"
)

// A subscriber's month and its bundles are bytes that expire. The bill draws on the month, then on the bundle that expires first.
// Cores know nothing of them. For a prepaid subscriber they are a part of the balance, which rises and falls with them.
// For a postpaid one they decide only whether its plan slows it.

// allowances grants, draws on and expires the months and the bundles of subscribers.
//
// Invariant: a subscriber gets each month of its plan once, however often that is renewed: see renewal.go.
type allowances struct {
	*env
	subscribers *subscribers
	plans       *plans
	bundles     *bundles
	profiles    *profiles
	notices     *notices

	renewals renewals
}

// credit adds bytes to the balance, if there is one.
func (sub *subscriber) credit(bytes uint64) {
	if sub.prepaid {
		sub.allowance += bytes
	}
}

// forfeit takes bytes that expire out again, but for those that have paid off a debt.
func (sub *subscriber) forfeit(bytes uint64) {
	if sub.prepaid {
		sub.allowance -= min(bytes, uint64(max(sub.balance(), 0)))
	}
}

// expiring returns all that is left of a subscriber's month and bundles.
func (bs *bundles) expiring(sub *subscriber) uint64 {
	left := admin.Allowances{MonthBytes: sub.monthBytes, Bundles: bs.of[sub.imsi]}
	return left.Bytes()
}

// hasBalance reports whether a subscriber's balance is so many bytes, either as it is shown or as it is set, which is without those that expire.
func (bs *bundles) hasBalance(sub *subscriber, bytes uint64) bool {
	shown := uint64(max(sub.balance(), 0))
	return bytes == shown || bytes == shown-min(shown, bs.expiring(sub))
}

// lastingPart returns how much of a request's balance does not expire. It reports false if that would be less than nothing.
func (bs *bundles) lastingPart(sub *subscriber, in *admin.Subscriber) (uint64, bool) {
	if !sub.prepaid || !in.Terms.Has(admin.WholeBalance) {
		return in.BalanceBytes, true
	}
	expiring := bs.expiring(sub)
	return in.BalanceBytes - min(in.BalanceBytes, expiring), in.BalanceBytes >= expiring
}

func (bs *bundles) allowances(sub *subscriber) admin.Allowances {
	return admin.Allowances{Month: sub.month, MonthSize: sub.monthSize, MonthBytes: sub.monthBytes, Bundles: slices.Clone(bs.of[sub.imsi])}
}

// draw takes billed bytes from a subscriber's month, and then from its bundles.
func (al *allowances) draw(row Row, bytes uint64) {
	al.renewIfDue(row)
	sub := al.subscribers.at(row)
	al.notices.notifyOfAllowance(sub, bytes)
	switch {
	case bytes < sub.monthBytes:
		sub.monthBytes -= bytes
	case al.bundles.expiring(sub) > 0:
		before := al.profiles.of(sub)
		al.bundles.draw(sub.imsi, bytes-sub.monthBytes)
		sub.monthBytes = 0
		al.profiles.reprofile(row, before)
	}
}

// planChanged gives a plan's subscribers their new profiles, and ends their months if it has no allowance any more.
func (al *allowances) planChanged(plan int, was admin.Plan) {
	if was.Tariff.AllowanceBytes != 0 && al.plans.list[plan].Tariff.AllowanceBytes == 0 {
		al.renewals.set(plan, nil)
	}
	al.subscribers.planChanged(plan)
	al.profiles.feedPlan(plan)
}
