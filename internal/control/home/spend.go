package home

import (
	"math"

	"baton/internal/base/wire"
	"baton/internal/control/billing"
	"baton/internal/model/session"
)

// A prepaid subscriber has two figures under its allowance. The bill is what was delivered, and sets the balance.
// The spend is what phones and owners have counted as they sent, and is where service stops. The spend runs
// ahead of the bill by what is on its way here and by what was lost. What was lost is given back by a write-off.

const (
	// leastWriteOff keeps the remainder of a balance, too small for a packet, from being written off for ever.
	leastWriteOff = 2 * session.MTU
	// freeWriteOffs is how much more may be written off a balance than was paid into it. Without
	// a limit, a phone that never acknowledges its downlink could take a little for nothing again and again.
	freeWriteOffs = 16 << 20
)

func (sub *subscriber) spend() session.Spend {
	return session.Spend{CreditVersion: sub.creditVersion, Bytes: max(sub.spent, sub.reported)}
}

// newCredit starts a credit version. The session's counts under the last one may still be on their way.
func (s *State) newCredit(sub *subscriber, credit session.Version, allowance uint64) {
	l := s.sessions.Get(sub.latest)
	if l != nil && s.tab(l.id) != nil {
		s.tab(l.id).OpenAccount(credit, l.epoch)
	}
	sub.creditVersion, sub.allowance = credit, allowance
	sub.spent, sub.reported, sub.admitted, sub.writtenOff = 0, 0, 0, 0
	sub.forgiveDenial()
}

// noteSpend merges the spend that a serving shard reports.
func (s *State) noteSpend(row Row, spent session.Spend, by billing.Source) {
	sub := s.subscribers.at(row)
	if !sub.prepaid || spent.CreditVersion != sub.creditVersion {
		return
	}
	before := sub.standing()
	sub.reported = max(sub.reported, min(spent.Bytes, sub.allowance))
	s.tellOwner(sub, before, by.Epoch)
	s.doubt(row)
}

// noteOwnSpend merges the phone's own count of its spending.
func (s *State) noteOwnSpend(row Row, spent session.Spend, by billing.Source) {
	sub := s.subscribers.at(row)
	if sub.prepaid {
		sub.admitted = max(sub.admitted, min(spent.Under(sub.creditVersion), sub.allowance))
	}
	s.noteSpend(row, spent, by)
}

// standing is a subscriber's spend and bill at one moment.
type standing struct{ spend, bill uint64 }

func (sub *subscriber) standing() standing { return standing{sub.spend().Bytes, sub.spent} }

// tellOwner feeds the owner if a count that was made under an epoch has told the home something that the owner
// cannot know. Replicas merge their spends by maximum, so only the bill adds up what a phone sends through several.
func (s *State) tellOwner(sub *subscriber, before standing, under session.Epoch) {
	usedUp := before.spend < sub.allowance && sub.spent >= sub.allowance
	if !usedUp && (sub.spend().Bytes == before.spend || under >= sub.epoch) { // the usual case, which need not touch the session
		return
	}
	l := s.sessions.Get(sub.latest)
	if l != nil && (usedUp || !l.knowsOf(under)) && !s.feedFull(sub) {
		s.feedProfile(sub)
	}
}

// knowsOf reports whether the owner has what was counted under an epoch: its own, or the one that handed it a voucher.
func (l *live) knowsOf(e session.Epoch) bool {
	return e >= l.epoch || l.proved == l.epoch && e == l.recent[len(l.recent)-2].Epoch
}

// correct feeds an owner that has reported less spend than the home knows of.
func (s *State) correct(row Row, spent session.Spend) {
	sub := s.subscribers.at(row)
	if sub.prepaid && spent.CreditVersion == sub.creditVersion && spent.Bytes < sub.spend().Bytes && !s.feedFull(sub) {
		s.feedProfile(sub)
	}
}

// holdBack counts half of a balance as spent, when a phone starts afresh while its last owner is silent. That owner
// may have carried bytes on board that nobody else knows of. The phone takes
// the figure for its own, so what was not carried returns by a write-off.
func (s *State) holdBack(l *live) {
	sub := s.subscribers.at(l.row)
	spend := sub.spend().Bytes
	if s.books.open && sub.prepaid && spend < sub.allowance {
		sub.reported = spend + (sub.allowance-spend+1)/2
	}
}

// excess returns how much of a spend could be written off, if all its counts were in.
func (sub *subscriber) excess(spend uint64) uint64 {
	paid := sub.allowance - sub.writtenOff
	room := min(paid+freeWriteOffs-sub.writtenOff, math.MaxInt64-sub.allowance)
	excess := min(spend-min(spend, sub.spent), room)
	if !sub.prepaid || sub.deleted || excess < leastWriteOff {
		return 0
	}
	return excess
}

// inDoubt reports whether a write-off would matter: it would give back at least about as much as is left.
func (sub *subscriber) inDoubt() bool {
	excess := sub.excess(sub.admitted)
	return excess > 0 && sub.allowance-sub.reported < excess+session.MTU
}

// doubt lists a subscriber for the Bookkeeper, if it is in doubt.
func (s *State) doubt(row Row) {
	sub := s.subscribers.at(row)
	if !sub.doubted && sub.inDoubt() {
		sub.doubted, s.books.doubted = true, append(s.books.doubted, row)
	}
}

// WriteOff says that every count of what these subscribers had spent has reached the home.
type WriteOff struct{ Spends []RowSpend }

// RowSpend is one subscriber's spend.
type RowSpend struct {
	Row Row
	session.Spend
}

// Code implements wire.Coder.
func (w *WriteOff) Code(c *wire.Codec) {
	wire.List(c, &w.Spends, func(r *RowSpend, c *wire.Codec) {
		wire.Int(c, &r.Row)
		r.Spend.Code(c)
	})
}

// WriteOff gives back what was spent and never delivered. A spend cannot fall, so it raises the
// allowance instead, and the bill with it, which leaves the balance as it was. A repeat finds nothing to give.
func (s *State) WriteOff(w *WriteOff) {
	for _, r := range w.Spends {
		sub := s.subscribers.at(r.Row)
		excess := sub.excess(r.Under(sub.creditVersion))
		if excess > 0 {
			sub.allowance += excess
			sub.spent += excess
			sub.writtenOff += excess
			s.newProfile(sub)
		}
	}
}
