package home

import (
	"slices"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A subscriber's month and its bundles are bytes that expire. The bill draws on the month, then on the bundle that expires first.
// Cores know nothing of them. For a prepaid subscriber they are a part of the balance, which rises and falls with them.
// For a postpaid one they decide only whether its plan slows it.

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

// expiring returns all that is left of them.
func (s *State) expiring(sub *subscriber) uint64 {
	left := admin.Allowances{MonthBytes: sub.monthBytes, Bundles: s.desk.bundles.of[sub.imsi]}
	return left.Bytes()
}

// hasBalance reports whether a subscriber's balance is so many bytes, either as it is shown or as it is set, which is without those that expire.
func (s *State) hasBalance(sub *subscriber, bytes uint64) bool {
	shown := uint64(max(sub.balance(), 0))
	return bytes == shown || bytes == shown-min(shown, s.expiring(sub))
}

// lastingPart returns how much of a request's balance does not expire. It reports false if that would be less than nothing.
func (s *State) lastingPart(sub *subscriber, in *admin.Subscriber) (uint64, bool) {
	if !sub.prepaid || !in.Terms.Has(admin.WholeBalance) {
		return in.BalanceBytes, true
	}
	expiring := s.expiring(sub)
	return in.BalanceBytes - min(in.BalanceBytes, expiring), in.BalanceBytes >= expiring
}

func (s *State) allowances(sub *subscriber) admin.Allowances {
	return admin.Allowances{Month: sub.month, MonthSize: sub.monthSize, MonthBytes: sub.monthBytes, Bundles: slices.Clone(s.desk.bundles.of[sub.imsi])}
}

// pastAllowance reports whether a subscriber's plan slows it now. One that has yet to get its first month is not.
func (s *State) pastAllowance(sub *subscriber) bool {
	tariff := &s.plans[sub.plan].Tariff
	if sub.prepaid {
		return s.overdrawn(sub)
	}
	return tariff.SlowedBitsPerS != 0 && (sub.month != 0 || tariff.AllowanceBytes == 0) && s.expiring(sub) == 0
}

// drawAllowances takes billed bytes from them.
func (s *State) drawAllowances(row Row, bytes uint64) {
	s.renewIfDue(row)
	sub := s.subscribers.at(row)
	s.notifyOfAllowance(sub, bytes)
	switch {
	case bytes < sub.monthBytes:
		sub.monthBytes -= bytes
	case s.expiring(sub) > 0:
		before := s.profile(sub)
		s.desk.bundles.draw(sub.imsi, bytes-sub.monthBytes)
		sub.monthBytes = 0
		s.reprofile(row, before)
	}
}

// reprofile follows a change that the calendar or the bill has made. If the profile differs, chores feed it to the cores, as fast as each takes them.
func (s *State) reprofile(row Row, before session.Profile) {
	sub := s.subscribers.at(row)
	if s.profile(sub) == before {
		return
	}
	sub.version++
	s.oweProfile(row)
	if s.pastAllowance(sub) {
		s.note(sub, event.Event{Kind: event.Slowed})
	}
}
