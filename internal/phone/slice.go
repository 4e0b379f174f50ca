package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A prepaid UE goes on spending at its source after the snapshot, and its target may never get the last state. So the snapshot
// divides the credit. The source tells the UE to go only if it has spent no more than its slice, and a target that has no last state
// leaves that slice unspent. No round trip is added to the handover. spec/slices.pml is the model.
//
// The reservation falls to what the source really spent, as soon as the source says so. What is left of it is ended by the home,
// whose bill has those bytes once every core and gateway has flushed its usage. No timer ends it.

const (
	// maxSliceBytes is more than a UE can move while its handover is prepared.
	maxSliceBytes = 64 << 20
	// askBillEvery repeats the question. The home answers only a repeat that finds the flush done.
	askBillEvery = 2 * time.Second
)

// slice is a wallet's part in that.
type slice struct {
	ceiling  session.Spend // at a source: the most that may be spent or open when the UE is told to go
	reserved uint64        // at a target: the most that earlier edges may have spent beyond its own figure

	// The rest is not handed on.
	blindAt, last uint64 // what was spent or open at the latest commit with no last state, and the slice that it reserved
	mark          spendMark
}

// spendMark is where a wallet stood when it began to ask the home for its bill.
type spendMark struct {
	at, askedAt mono.Time // zero while it does not ask
	spent       uint64
	question    uint32
}

func (s *slice) code(c *wire.Codec) {
	s.ceiling.Code(c)
	wire.Int(c, &s.reserved)
}

func (w *wallet) spent() uint64 { return w.credit.Spent.Under(w.profile.CreditVersion) }

func (w *wallet) spentOrOpen() uint64 { return w.spent() + w.open }

// stopsAtBalance is false for a plan that forgives what passes the balance.
func (w *wallet) stopsAtBalance() bool { return w.profile.Prepaid && !w.profile.Grace }

// ReserveSlice precedes a Snapshot. It gives the source half of the credit that is left.
func (b *Beam) ReserveSlice(i Index) { b.phones[i].wallet.setCeiling() }

func (w *wallet) setCeiling() {
	w.slice.ceiling = session.Spend{}
	if w.stopsAtBalance() {
		half := (w.left() - min(w.left(), w.open)) / 2
		w.slice.ceiling = session.Spend{CreditVersion: w.profile.CreditVersion, Bytes: w.spentOrOpen() + min(half, maxSliceBytes)}
	}
}

// WithinSlice reports whether a target may still go on from the snapshot. Under a balance that has been set since, the slice is empty.
func (b *Beam) WithinSlice(i Index) bool {
	w := &b.phones[i].wallet
	return !w.stopsAtBalance() || w.spentOrOpen() <= w.slice.ceiling.Under(w.profile.CreditVersion)
}

// SpentOrOpen returns the most that a source's phone has spent, for SourceSpent.
func (b *Beam) SpentOrOpen(i Index) session.Spend {
	w := &b.phones[i].wallet
	return session.Spend{CreditVersion: w.profile.CreditVersion, Bytes: w.spentOrOpen()}
}

// leaveSlice follows a commit with no last state.
func (w *wallet) leaveSlice() {
	s := &w.slice
	ceiling := s.ceiling.Under(w.profile.CreditVersion)
	s.blindAt = w.spentOrOpen()
	s.last = ceiling - min(ceiling, s.blindAt)
	s.reserved += s.last
}

// SourceSpent takes the word of a source that has stopped for good.
func (b *Beam) SourceSpent(now mono.Time, i Index, most session.Spend) {
	p := b.at(now, i)
	s := &p.wallet.slice
	if s.last > 0 && most.CreditVersion == p.wallet.profile.CreditVersion {
		p.wallet.reserve(p, s.reserved-s.last+most.Bytes-min(most.Bytes, s.blindAt))
	}
}

// reserve replaces the reservation.
func (w *wallet) reserve(host walletHost, bytes uint64) {
	if bytes < w.slice.reserved {
		w.shortAt = 0
	}
	w.slice = slice{ceiling: w.slice.ceiling, reserved: bytes}
	w.refunded = true
	host.reportBy(host.clock().Add(reportAfter)) // its home holds the reservation if the session ends
	host.outdate()
	w.balance(host)
	w.tellOfCredit(host)
}

// markSpend begins to ask the home, once the reservation is as large as the credit beside it, or has stopped a packet.
func (w *wallet) markSpend(host walletHost) {
	s := &w.slice
	if s.reserved > 0 && s.mark.at == 0 && (w.left() <= s.reserved || w.shortAt != 0) {
		s.mark = spendMark{at: host.clock(), spent: w.spent()}
		w.closeBy(host, host.clock().Add(session.PhoneCountTakes))
	}
}

// askForBill is part of the tick. It waits until every byte from before the mark is counted in some core's log.
func (w *wallet) askForBill(host walletHost) {
	mark, now := &w.slice.mark, host.clock()
	if mark.at == 0 {
		return
	}
	final := mark.at.Add(session.PhoneCountTakes)
	if now >= max(final, mark.askedAt.Add(askBillEvery)) {
		bill := session.Count{Account: session.Account{Session: host.sessionID(), Credit: w.profile.CreditVersion}, Kind: session.Billed}
		mark.question, mark.askedAt = host.askHomeFor(bill, now.Sub(final)), now
	}
	w.closeBy(host, max(final, mark.askedAt.Add(askBillEvery)))
}

// takeBill takes the home's answer. What that has beyond the spend at the mark is the earlier edges', or has been spent here since.
func (w *wallet) takeBill(host walletHost, key session.Key, m *radio.CountIs) {
	mark := w.slice.mark
	if mark.askedAt == 0 || mark.question != m.Number || !session.Same(m.Tag, key.CountIs(m.Number, m.Bytes)) {
		return
	}
	if w.spentOrOpen() == mark.spent {
		w.told = max(w.told, m.Bytes)
		w.reserve(host, 0)
		return
	}
	w.reserve(host, min(w.slice.reserved, m.Bytes-min(m.Bytes, mark.spent)))
}
