package home

import (
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/billing"
)

// A prepaid subscriber's live session has two figures. The bill is what has reached the home of the receivers' counts,
// and lowers the balance. The spend is the most that anybody knows them to have taken, and is where a new owner starts.

// An owner's figure always trails the home's by what is on its way. It is told of a gap that is over one part in gapOneIn of the credit left.
const gapOneIn = 64

func (sub *subscriber) spend() session.Spend {
	return session.Spend{CreditVersion: sub.creditVersion, Bytes: max(sub.own, sub.reported)}
}

// allowed returns the allowance of the subscriber's live session, or of its next.
func (sub *subscriber) allowed() uint64 { return sub.allowance - min(sub.earlier, sub.allowance) }

// held returns the part of the balance that holds keep back.
func (sub *subscriber) held() uint64 {
	if !sub.prepaid {
		return 0
	}
	usable := int64(sub.allowed() - min(sub.own, sub.allowed()))
	return uint64(max(sub.balance()-usable, 0))
}

// unusable is held, with what the live session keeps back itself: for receivers that are silent, and as a silent source's slice.
func (bk *books) unusable(sub *subscriber) uint64 {
	l := bk.sessions.Get(sub.latest)
	if !sub.prepaid || !sub.inSession || l == nil {
		return sub.held()
	}
	toGateways, toPhones := bk.tabs.Get(l.id).Stalled(bk.loggedUnixMs, l.secrets != nil && len(l.secrets.silent) > 0)
	billedSince := sub.own - min(sub.own, sub.reported)
	held := sub.held() - min(sub.held(), bk.holds.untoldOf(sub)) // those have left the balance
	return min(held+toPhones+toGateways-min(toGateways, billedSince), uint64(max(sub.balance(), 0)))
}

func (sub *subscriber) isIn(id session.ID) bool { return sub.inSession && id == sub.latest }

// hasRoomForBalance reports whether the subscriber's session can keep the counts of another credit version apart.
func (hs *holds) hasRoomForBalance(sub *subscriber) bool {
	return !sub.inSession || !hs.tabs.Get(sub.latest).AccountsFull(hs.barriers.safeMinute())
}

// newCredit starts a credit version. The session's counts under the last one may still be on their way.
func (bk *books) newCredit(sub *subscriber, credit session.Version, allowance uint64) {
	l := bk.sessions.Get(sub.latest)
	if l != nil && bk.tab(l.id) != nil {
		since := l.epoch
		if l.terminated && !bk.old { // its cores are fed no more profiles
			since = sub.epoch + 1
		}
		bk.tab(l.id).OpenAccount(billing.Terms{Version: credit, Balance: credit, Rated: sub.rated}, since, bk.minute, bk.barriers.safeMinute())
		l.unheard = unheard{} // they will never hear of this one
	}
	if sub.overdrew {
		sub.chargedFrom, sub.overdrew = credit, false
	}
	sub.creditVersion, sub.allowance = credit, allowance
	sub.spent, sub.own, sub.reported, sub.earlier, sub.writtenOff = 0, 0, 0, 0, 0
	sub.denied, sub.slowed, sub.ranOut, sub.grace = 0, false, false, 0
	sub.firstBalance = false
}

// noteSpend merges the spend of a session that a serving shard reports.
func (bk *books) noteSpend(row Row, id session.ID, spent session.Spend, by billing.Source) {
	sub := bk.subscribers.at(row)
	if sub.prepaid && spent.CreditVersion == sub.creditVersion && (bk.old || sub.isIn(id)) {
		before := sub.standing()
		sub.reported = max(sub.reported, bk.holds.credible(sub, spent.Bytes))
		bk.profiles.tellOwner(sub, before, by.Epoch)
	} else if h := bk.holds.holdFor(row, session.Account{Session: id, Credit: spent.CreditVersion}); h != nil {
		bk.holds.revise(h, func() { h.spend = max(h.spend, bk.holds.credible(sub, spent.Bytes)) })
	}
}

// standing is a subscriber's spend and bill at one moment.
type standing struct{ spend, bill uint64 }

func (sub *subscriber) standing() standing { return standing{sub.spend().Bytes, sub.own} }

// tellOwner feeds the owner if a count that was made under an epoch has told the home something that the owner
// cannot know. That the bill has used up the allowance stops a phone that lies.
func (pr *profiles) tellOwner(sub *subscriber, before standing, under session.Epoch) {
	allowed := pr.plans.toldAllowance(sub)
	usedUp := before.spend < allowed && sub.own >= allowed
	if !usedUp && (sub.spend().Bytes == before.spend || under >= sub.epoch) { // the usual case, which need not touch the session
		return
	}
	l := pr.sessions.Get(sub.latest)
	if l != nil && (usedUp || !l.knowsOf(under)) && !pr.feedFull(sub) {
		pr.feedProfile(sub)
	}
}

// knowsOf reports whether the owner has what was counted under an epoch: its own, or the one that handed it a voucher.
func (l *liveSession) knowsOf(e session.Epoch) bool {
	vouched := l.proved == l.epoch && l.recent[len(l.recent)-1].How != admin.ByRenunciation
	return e >= l.epoch || vouched && e == l.recent[len(l.recent)-2].Epoch
}

// correct feeds an owner that has reported less spend than the home knows of.
func (pr *profiles) correct(row Row, spent session.Spend) {
	sub := pr.subscribers.at(row)
	known, allowed := sub.spend().Bytes, pr.plans.toldAllowance(sub)
	if !sub.prepaid || spent.CreditVersion != sub.creditVersion || spent.Bytes >= known || pr.feedFull(sub) {
		return
	}
	if !pr.upgraded || known-spent.Bytes >= (allowed-min(known, allowed))/gapOneIn {
		pr.feedProfile(sub)
	}
}
