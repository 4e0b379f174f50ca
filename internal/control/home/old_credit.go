package home

import (
	"math"

	"baton/internal/model/session"
	"baton/internal/usage/balance"
)

// These are the rules for credit below level 5, which logs of that time follow, and the conversion of what they leave.
// They change the balance and its parts separately, and go by no count's date.

// ConvertCredit is for the entry that raises the log to level 5.
func (s *State) ConvertCredit() {
	for row := range Row(s.subscribers.rows) {
		s.Allowances.convert(s.subscribers.at(row))
	}
	for _, h := range s.Holds.list {
		s.Holds.convert(h)
	}
	for _, h := range s.Holds.list {
		if sub := s.subscribers.at(h.row); h.binds(sub) && h.isPending() { // its profile says Held from now on
			s.Holds.profiles.newProfile(sub)
		}
	}
	for plan, p := range s.Plans.list {
		if p.Tariff.SlowsPrepaid { // its subscribers' profiles differ from now on
			s.Allowances.planChanged(plan, p)
		}
	}
}

// convert takes from a month or a bundle the debt that it has paid. That changes no balance.
func (al *allowances) convert(sub *subscriber) {
	if !sub.prepaid || sub.deleted {
		return
	}
	parts := al.bundles.partsOf(sub)
	parts = parts.Clone()
	parts.PayDebt()
	al.bundles.store(sub, &parts)
	al.plans.noteOverdraft(sub)
}

// convert lowers a hold that has outlasted the credit which it kept back. The live session still has none left, so it needs no new profile.
func (hs *holds) convert(h *hold) {
	sub, before := hs.subscribers.at(h.row), h.kept()
	if taken := sub.earlier + sub.own; h.binds(sub) && taken > sub.allowance {
		h.guess -= min(h.guess, taken-sub.allowance)
		sub.earlier -= before - h.kept()
	}
}

func (sub *subscriber) level4Credit(bytes uint64) {
	if sub.prepaid {
		sub.allowance += bytes
	}
}

func (sub *subscriber) level4Forfeit(bytes uint64) {
	if sub.prepaid {
		sub.allowance -= min(bytes, uint64(max(sub.balance(), 0)))
	}
}

func (al *allowances) level4HasBalance(sub *subscriber, bytes uint64) bool {
	shown := uint64(max(sub.balance(), 0))
	return bytes == shown || bytes == shown-min(shown, al.bundles.expiring(sub))
}

func (bk *books) level4Charge(row Row, a session.Account, bytes uint64) {
	sub := bk.subscribers.at(row)
	if bk.old {
		sub.oldCharge(a.Credit, bytes)
		bk.holds.oldHolds.billed(row, a, bytes)
		return
	}
	if !sub.prepaid || a.Credit == sub.creditVersion {
		bk.allowances.level4Draw(row, bytes)
	}
	if !sub.prepaid || a.Credit != sub.creditVersion {
		return
	}
	bytes = min(bytes, math.MaxInt64-sub.spent)
	before := sub.balance()
	sub.spent += bytes
	bk.noteCharge(sub, before)
	bk.notices.notifyOfBalance(sub, before, sub.balance())
	bk.allowances.level4Forgive(row, bytes)
	bk.addToSession(row, a.Session, bytes)
}

func (al *allowances) level4Draw(row Row, bytes uint64) {
	al.renewIfDue(row)
	sub := al.subscribers.at(row)
	left := sub.thisMonth.Bytes
	al.notices.notifyOfAllowance(sub, left-min(bytes, left))
	switch {
	case bytes < left:
		sub.thisMonth.Bytes -= bytes
	case al.bundles.expiring(sub) > 0:
		before := al.profiles.of(sub)
		al.bundles.level4Draw(sub.imsi, bytes-left)
		sub.thisMonth.Bytes = 0
		al.profiles.reprofile(row, before)
	}
}

func (bs *bundles) level4Draw(imsi session.IMSI, bytes uint64) {
	parts := (&balance.Parts{Bundles: bs.of[imsi]}).Clone()
	parts.Draw(bytes, balance.Moment{UnixMs: math.MaxInt64})
	bs.put(imsi, parts.Bundles)
}

func (al *allowances) level4Forgive(row Row, bytes uint64) {
	sub := al.subscribers.at(row)
	if !al.plans.overdrawn(sub) {
		return
	}
	beyond := uint64(-sub.balance())
	sub.level4Credit(min(beyond, bytes))
	if beyond < bytes { // it had a balance until now
		al.profiles.reprofile(row, session.Profile{})
	}
}

func (al *allowances) level4Expire(sub *subscriber) (unused uint64) {
	unused, before := al.bundles.of[sub.imsi][0].Bytes, sub.balance()
	al.bundles.level4Draw(sub.imsi, unused)
	sub.level4Forfeit(unused)
	al.notices.notifyOfBalance(sub, before, sub.balance())
	return unused
}

func (sub *subscriber) level4BeginMonth() {
	sub.level4Forfeit(sub.thisMonth.Bytes)
	sub.thisMonth.Bytes = sub.monthSize
	sub.level4Credit(sub.monthSize)
}
