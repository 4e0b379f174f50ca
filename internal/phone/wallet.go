package phone

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

// wallet is a session's online charging: its profile, what it has spent, and the uplink whose fate is not yet known. Such bytes
// are open: sent, and neither taken nor lost as far as the phone has heard. flowaccount.go closes them, flow by flow.
//
// Invariants:
//   - open is the sum of the open bytes of the flow accounts of the present credit version.
//   - A prepaid packet, sent or received, is allowed only if it fits in the allowance beside the spend, the open bytes and any reserved slice.
//   - Under one credit version the spend never falls below what a report has stated.
type wallet struct {
	profile session.Profile
	credit  meter.Credit
	open    uint64
	told    uint64 // the greatest spend that a core has stated under the present credit version
	slice   slice
	rated   rated
	adopted uint64 // how much of the spend rests on a core's word alone
	// shortAt is when a packet did not fit, or zero. None does from then on, until credit comes back.
	shortAt mono.Time
	// risesBy is until when the allowance is likely to rise again, after a month or a bundle has ended.
	risesBy  mono.Time
	ranOut   bool // a packet has not fitted under this allowance
	refunded bool // a refund has left nothing open, and no report has said so yet
	final    bool // the phone is about to be switched off, and handles no more packets

	flowAccounts []flowAccount
	closeAt      mono.Time                     // of their next tick, or zero
	shelf        map[session.Count]flowAccount // the idle flow accounts, by the name of the receipt; nil until there are many
	loan         loan
}

// rated divides the spend between the present rating version and the last, for the profile's Remainder. Bytes whose version is in doubt count for neither.
type rated struct {
	from      uint64 // the spend beyond this is the present version's
	last      session.Version
	lastBytes uint64 // that have been taken under it
}

// walletHost is all that a wallet needs of its phone.
type walletHost interface {
	lostUplink(o *flowAccount, bytes uint64)
	waker
	noteSender
	sessionID() session.ID
	toldNoCredit() bool
	isRelayed() bool
	branch() session.Branch
	isLent() bool
	hasUnproven() bool
	unprovenSpend() uint64
	refreshStatus()
	expect(within time.Duration)
	outdate()
	opensAccount(beside int) bool
	reportBy(at mono.Time)
	reportReceipt(c **count, reading session.Count)
	countTakenByPhones(account session.Account, bytes uint64)
	askHomeFor(receipt session.Count, finalFor time.Duration) (question uint32)
}

// dry reports whether the credit has run out, with nothing open that could come back.
func (w *wallet) dry() bool { return w.credit.Dry(&w.profile) }

// left returns the allowance less the spend and any reserved slice. Open bytes may yet take some of it.
func (w *wallet) left() uint64 {
	allowance := w.profile.AllowanceBytes + w.profile.Remainder.Pays(w.rated.last, w.rated.lastBytes)
	return allowance - min(allowance, w.spent()+w.slice.reserved)
}

// covers reports whether so many more bytes would fit. It changes nothing.
func (w *wallet) covers(bytes uint64) bool { return !w.profile.Prepaid || w.open+bytes <= w.left() }

// carefreeBytes returns how much may be sent, and as much received, before the end of the credit comes into sight.
func (w *wallet) carefreeBytes() uint64 {
	switch {
	case w.refusesAll():
		return 0
	case !w.profile.Prepaid:
		return math.MaxUint64
	case w.dry() || w.slice.reserved > 0 || w.told > w.spentOrOpen() || w.credit.Spent.CreditVersion != w.profile.CreditVersion:
		return 0
	}
	return min((w.left()-min(w.left(), 2*w.open+crumbs))/3, w.untilRenewal()/2) // see hurried
}

// refusesAll reports whether the wallet is final, or has just refused a packet.
func (w *wallet) refusesAll() bool { return w.final || w.shortAt != 0 }

// finalise has the wallet refuse every further packet.
func (w *wallet) finalise() { w.final = true }

// reported notes that a report has stated the wallet's figures.
func (w *wallet) reported() { w.refunded = false }

// openUplink returns the open bytes, as the phone's next report states them. A reserved slice is among them.
func (w *wallet) openUplink() radio.Open {
	if !w.profile.Prepaid || w.open+w.slice.reserved == 0 {
		return radio.Open{}
	}
	open := radio.Open{Credit: w.profile.CreditVersion, Bytes: w.open + w.slice.reserved}
	for i := range w.flowAccounts {
		if o := &w.flowAccounts[i]; w.present(o) && o.flow.To.Phone() {
			open.ToPhones += o.open()
		}
	}
	return open
}

// affords reports whether there is credit for a packet.
func (w *wallet) affords(host walletHost, bytes int) bool {
	now := host.clock()
	switch {
	case w.final || !w.profile.Prepaid:
		return !w.final
	case w.shortAt != 0 || w.dry():
		return false
	case w.open+uint64(bytes) <= w.left():
		return true
	}
	w.shortAt, w.ranOut = now, true
	w.balance(host)
	w.closeBy(host, now)
	return false
}

// spend notes bytes that have been taken.
func (w *wallet) spend(host walletHost, bytes uint64) {
	if w.profile.Prepaid {
		w.credit.Add(&w.profile, bytes)
		w.balance(host)
	}
}

// unspend takes back bytes that no report has called spent: see unproven.go.
func (w *wallet) unspend(bytes uint64) {
	w.credit.Spent.Bytes -= bytes
	w.slice.mark.spent -= min(bytes, w.slice.mark.spent)
	w.shortAt = 0
}

// refund notes open bytes that never will be.
func (w *wallet) refund(host walletHost, bytes uint64) {
	w.open, w.shortAt = w.open-bytes, 0
	w.balance(host)
	if w.profile.Prepaid && w.open == 0 { // or its home would hold what the last report had open
		w.refunded = true
		host.reportBy(host.clock().Add(reportAfter))
	}
	if host.toldNoCredit() && !w.saysNoCredit(host) {
		host.refreshStatus()
	}
}

// balance follows a change of the figures. What a core has stated may include the open bytes, but
// the rest of it is spent. Once nothing is open or unproven the credit can run out, and the core is then told. That is final.
func (w *wallet) balance(host walletHost) {
	profile := &w.profile
	if !profile.Prepaid {
		return
	}
	if spent := w.credit.Spent.Under(profile.CreditVersion); w.told > spent+w.open {
		unknown := w.told - spent - w.open
		w.adopted, w.rated.from = w.adopted+unknown, w.rated.from+unknown
		w.credit.Add(profile, unknown)
		host.outdate()
		if profile.Held && host.isRelayed() { // its home may keep as much back until it has heard that
			w.refunded = true
			host.reportBy(host.clock().Add(reportAfter))
		}
	}
	stopped := w.credit.Spent.CreditVersion == profile.CreditVersion && w.credit.Spent.ShortOf >= profile.AllowanceBytes
	w.markSpend(host)
	w.watchSlice(host)
	switch {
	case stopped || w.open > 0 || w.slice.reserved > 0 || w.shortAt == 0 && w.left() > 0:
	case host.hasUnproven():
		w.tellOfCredit(host)
	default:
		w.credit.Stop(profile)
		host.reportBy(host.clock())
		host.expect(signalPatience)
	}
}

// crumbs is the credit that may come back at the very end.
const crumbs = 4 * session.MTU

// outOfCredit reports whether the credit has ended, but for crumbs.
func (w *wallet) outOfCredit() bool {
	if w.profile.Grace { // its home is about to slow it
		return false
	}
	return w.dry() || w.shortAt != 0 || w.ranOut && w.left() < crumbs
}

// saysNoCredit reports what the phone's user is told. A native phone uses the crumbs without a word.
// A standard UE could not, since its edge ends the PDU session at that word. For that reason it is not told while its credit is only held.
func (w *wallet) saysNoCredit(host walletHost) bool {
	if !host.isRelayed() {
		return w.outOfCredit()
	}
	mayRise := w.profile.Held || host.clock() < w.risesBy
	return w.outOfCredit() && !mayRise && (w.dry() || w.shortAt != 0 && w.open+w.slice.reserved == 0)
}

// tellOfCredit asks for the Status with which the user is told that the credit has run out, or come back. It reports whether one is needed.
func (w *wallet) tellOfCredit(host walletHost) bool {
	news := w.saysNoCredit(host) != host.toldNoCredit()
	if news {
		host.refreshStatus()
	}
	return news
}

// takeProfile follows a Status.
func (w *wallet) takeProfile(host walletHost, m *radio.Status) {
	was := w.profile
	if m.Profile.RatingVersion > was.Rating() { // the accounts that end now stay until the next, for late answers
		w.dropFinished()
		proven := w.spent() - min(w.spent(), host.unprovenSpend())
		w.rated = rated{from: w.spentOrOpen(), last: was.Rating(), lastBytes: proven - min(proven, w.rated.from)}
	}
	w.profile = m.Profile
	profile := &w.profile
	if profile.Rating() != was.Rating() {
		w.shelf = nil
	}
	if profile.CreditVersion != was.CreditVersion {
		w.told, w.adopted, w.open, w.rated = 0, 0, 0, rated{}
	}
	if profile.CreditVersion != was.CreditVersion || !profile.Prepaid {
		w.slice, w.loan = slice{}, loan{renews: w.loan.renews}
	}
	if profile.CreditVersion != was.CreditVersion || profile.AllowanceBytes != was.AllowanceBytes || !profile.Prepaid {
		w.shortAt, w.ranOut = 0, false
	}
	if profile.Prepaid && profile.RatingVersion > was.Rating() && profile.CreditVersion == was.CreditVersion && profile.AllowanceBytes < was.AllowanceBytes {
		w.awaitRise(host)
	}
	stated := m.Spent
	w.told, stated.Bytes = max(w.told, stated.Under(profile.CreditVersion)), 0 // balance takes it, less what is open
	w.credit.Merge(profile, stated)
	w.balance(host)
}

// lateChargeTakes is ample for a count to reach the home, and for the new allowance to come back.
const lateChargeTakes = 2 * time.Second

// awaitRise follows the end of a month or a bundle. The allowance rises when the home has the counts that the part has yet to pay for.
// The profile's Remainder anticipates that, but not for a phone that has missed a version, nor for bytes that another edge has carried.
func (w *wallet) awaitRise(host walletHost) {
	w.risesBy = host.clock().Add(lateChargeTakes)
	w.closeBy(host, w.risesBy)
	host.reportBy(host.clock())
}

// endSession empties the wallet at the end of a session, or of an attempt at one. It leaves the figures in last, for the next attach to state.
// Spend that is not proven counts as open.
func (w *wallet) endSession(id session.ID, proven session.Spend, last *session.LastSpend) {
	switch credit := w.profile.CreditVersion; {
	case w.profile.Prepaid:
		unproven := w.credit.Spent.Under(credit) - proven.Under(credit)
		*last = session.LastSpend{Session: id, CreditVersion: credit, Bytes: proven.Under(credit), Open: w.open + unproven}
	case w.profile.Version != 0:
		*last = session.LastSpend{}
	case id != 0: // the home may have begun it
		last.Unused = append(last.Unused[max(len(last.Unused)+1-session.MaxUnused, 0):], id)
	}
	*w = wallet{final: w.final}
}
