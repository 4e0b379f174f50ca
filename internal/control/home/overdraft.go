package home

import "baton/internal/model/session"

// A plan may slow a prepaid subscriber whose balance is gone, in place of stopping it. A phone stops itself at its profile's
// allowance, and its home hears of that only afterwards. So such a profile allows more than was paid, and the home forgives the rest:
//
//	while it has a balance   graceBytes more, which keeps a call up until its bill has come
//	once it has none         any amount, at the slow rate, and none of it as voice
//
// The forgiven bytes are in the charging records. They never become a debt, so a top-up is usable in full.
const (
	graceBytes   = 512 << 10
	endlessBytes = 1 << 62
)

func (ps *plans) mayOverdraw(sub *subscriber) bool {
	tariff := &ps.list[sub.plan].Tariff
	return sub.prepaid && tariff.SlowsPrepaid && tariff.SlowedBitsPerS != 0
}

func (ps *plans) overdrawn(sub *subscriber) bool { return ps.mayOverdraw(sub) && sub.balance() <= 0 }

// toldAllowance returns the allowance in a subscriber's profile.
func (ps *plans) toldAllowance(sub *subscriber) uint64 {
	switch {
	case !ps.mayOverdraw(sub):
		return sub.allowed()
	case ps.overdrawn(sub):
		return endlessBytes
	}
	return sub.allowed() + graceBytes
}

// forgiveOverdraft follows the taking of some bytes from a balance.
func (al *allowances) forgiveOverdraft(row Row, bytes uint64) {
	sub := al.subscribers.at(row)
	if !al.plans.overdrawn(sub) {
		return
	}
	beyond := uint64(-sub.balance())
	sub.credit(min(beyond, bytes))
	if beyond < bytes { // it had a balance until now
		al.profiles.reprofile(row, session.Profile{})
	}
}
