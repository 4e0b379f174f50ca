package home

import (
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/balance"
)

// A plan may slow a prepaid subscriber whose balance is gone, in place of stopping it. A phone stops itself at its profile's
// allowance, and its home hears of that only afterwards. So such a profile allows more than was paid, and the home forgives the rest:
//
//	while it has credit that is not held   session.GraceBytes more, which keeps a call up until its bill has come
//	once it has none                       any amount, at the slow rate
//
// The forgiven bytes are in the charging records, and never become a debt. The credit that ends an overdraft begins a
// credit version, and no count of an earlier one is charged. So a top-up is usable in full, however late those come.
//
// The exception is the counts of a session whose credit is held. Its hold is carried into the new version, with a ceiling:
// what the balance could still have paid for it before the new credit came.
const endlessBytes = 1 << 62

func (ps *plans) mayOverdraw(sub *subscriber) bool {
	tariff := &ps.list[sub.plan].Tariff
	return sub.prepaid && tariff.SlowsPrepaid && tariff.SlowedBitsPerS != 0
}

// overdrawn reports whether a prepaid subscriber is slowed where another plan would stop it.
func (ps *plans) overdrawn(sub *subscriber) bool {
	return ps.mayOverdraw(sub) && (sub.balance() <= 0 || ps.AtLevel(level.V5) && sub.own >= sub.allowed())
}

// toldAllowance returns the allowance in a subscriber's profile.
func (ps *plans) toldAllowance(sub *subscriber) uint64 {
	switch {
	case !ps.mayOverdraw(sub):
		return sub.allowed()
	case ps.overdrawn(sub):
		return endlessBytes
	}
	return sub.allowed() + session.GraceBytes
}

func (ps *plans) noteOverdraft(sub *subscriber) {
	sub.overdrew = sub.prepaid && sub.overdrew || ps.mayOverdraw(sub) && sub.balance() <= 0
	sub.ranOut = sub.prepaid && sub.ranOut || ps.overdrawn(sub)
}

// renewGrace precedes new credit. The phone may have passed its balance already, at a core that has yet to say so.
func (ps *plans) renewGrace(sub *subscriber) {
	if ps.mayOverdraw(sub) {
		sub.grace = session.GraceBytes
	}
}

// endOverdraft starts a credit version if a subscriber has a balance again.
func (al *allowances) endOverdraft(sub *subscriber) {
	if !sub.overdrew || sub.balance() <= 0 {
		return
	}
	if al.holds.hasRoomForBalance(sub) {
		al.forgiveUnbilled(sub)
	}
	sub.overdrew = false
}

// forgiveUnbilled starts a credit version with the same balance. What the phone has denied stands.
func (al *allowances) forgiveUnbilled(sub *subscriber) {
	denied, slowed := sub.denied, sub.slowed
	al.newCredit(sub, uint64(sub.balance()))
	sub.chargedFrom = sub.creditVersion
	al.plans.renewGrace(sub)
	sub.denied, sub.slowed = denied, slowed
}

// openForCredit is open for a change that adds credit. It first ends the overdraft of a subscriber whose whole balance is held.
func (al *allowances) openForCredit(sub *subscriber) balance.Parts {
	al.plans.renewGrace(sub)
	parts := al.open(sub)
	if !sub.ranOut || sub.balance() <= 0 || sub.own < sub.allowed() || !al.holds.hasRoomForBalance(sub) {
		return parts
	}
	held := al.holds.of(sub)
	al.forgiveUnbilled(sub)
	sub.version++ // the same log entry may go on to start another credit version
	trial := parts.Clone()
	for _, h := range held {
		trial.Charge(h.open(), h.ended)
		unpaid := uint64(max(-trial.Lasting, 0))
		trial.Forgive(unpaid)
		h.ceiling = h.bytes() - unpaid
		h.carriedInto = sub.creditVersion
		sub.spent += h.billed
		sub.allowance += h.billed
		sub.earlier += h.kept()
	}
	return parts
}
