package phone

import (
	"math"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A source that has lent a prepaid UE spends only the slice of the credit that its target is known to leave it: see slice.go.
// It takes a new slice once it has used half of the last, or the balance has been set. That goes to the target in a checkpoint, and
// counts once the target has confirmed it. spec/departures.pml is the model.

const (
	// maxSliceBytes is more than a UE can move while a slice is confirmed.
	maxSliceBytes = 64 << 20
	// A slice is half of what is left, but the last undividedBytes go whole. Ever smaller halves would be used up faster than they came.
	undividedBytes = 16 << 10
)

// loan is a wallet's state at the source of a handover.
//
// Invariant: confirmed is no more than the ceiling of any state that the target may go on from.
type loan struct {
	renews    bool   // a handover is under way
	renewAt   uint64 // what is spent or open when the next slice is due
	confirmed session.Spend
}

// beginLoan precedes a snapshot. A target that answers has that, so the first slice needs no other confirmation.
func (w *wallet) beginLoan() {
	w.setCeiling()
	w.loan.renews, w.loan.confirmed = true, w.slice.ceiling
}

// endLoan stops the renewals. The last slice binds for as long as the phone may have left.
func (w *wallet) endLoan() { w.loan.renews = false }

func (w *wallet) setCeiling() {
	w.slice.ceiling = w.nextCeiling()
	w.loan.renewAt = (w.spentOrOpen() + w.slice.ceiling.Bytes) / 2
}

func (w *wallet) nextCeiling() session.Spend {
	if !w.stopsAtBalance() {
		return session.Spend{}
	}
	bytes := w.left() - min(w.left(), w.open)
	if bytes > undividedBytes {
		bytes = min(bytes/2, maxSliceBytes)
	}
	return session.Spend{CreditVersion: w.profile.CreditVersion, Bytes: w.spentOrOpen() + bytes}
}

// sliceRunsLow reports whether a new slice is due, and would be greater.
func (w *wallet) sliceRunsLow() bool {
	if !w.loan.renews || !w.stopsAtBalance() {
		return false
	}
	ceiling := w.slice.ceiling
	return ceiling.CreditVersion != w.profile.CreditVersion || w.spentOrOpen() >= w.loan.renewAt && w.nextCeiling().Bytes > ceiling.Bytes
}

// watchSlice follows a change of the figures. The phone's step takes the new slice.
func (w *wallet) watchSlice(host walletHost) {
	if w.sliceRunsLow() {
		host.wake(host.clock())
	}
}

// untilRenewal returns how much may be spent with no thought of the slice.
func (w *wallet) untilRenewal() uint64 {
	if !w.loan.renews || !w.stopsAtBalance() {
		return math.MaxUint64
	}
	limit := min(w.loan.renewAt, w.loan.confirmed.Under(w.profile.CreditVersion))
	return limit - min(limit, w.spentOrOpen())
}

// fitsSlice reports whether the slice allows a packet. One for which there is no credit at all is left to affords.
func (w *wallet) fitsSlice(host walletHost, bytes int) bool {
	if !w.stopsAtBalance() {
		return true
	}
	w.watchSlice(host)
	return !host.isLent() || w.withinSlice(uint64(bytes)) || !w.covers(uint64(bytes))
}

func (w *wallet) withinSlice(more uint64) bool {
	return w.loan.confirmed.CreditVersion == w.profile.CreditVersion && w.spentOrOpen()+more <= w.loan.confirmed.Bytes
}

// WithinSlice reports whether a target could go on from the last state that it has confirmed.
func (b *Beam) WithinSlice(i Index) bool {
	w := &b.phone(i).wallet
	return !w.stopsAtBalance() || w.withinSlice(0)
}

// Slices returns the ceiling in a phone's present state, and the one that its target has confirmed. It changes nothing, so a Relay may call it.
func (b *Beam) Slices(i Index) (offered, confirmed session.Spend) {
	w := &b.phones[i].wallet
	return w.slice.ceiling, w.loan.confirmed
}

// ConfirmSlice takes the target's word that it has a state with that ceiling.
func (b *Beam) ConfirmSlice(now mono.Time, i Index, ceiling session.Spend) {
	p := b.at(now, i)
	p.wallet.confirmSlice(ceiling)
	p.takeKept()
}

// confirmSlice passes over a slice that a later profile has ended.
func (w *wallet) confirmSlice(ceiling session.Spend) {
	if ceiling.Bytes <= w.slice.ceiling.Under(ceiling.CreditVersion) {
		w.loan.confirmed = ceiling
	}
}

// RestoreSlice gives a restored phone the slice that its predecessor's target had confirmed. With renews that handover goes on.
func (b *Beam) RestoreSlice(i Index, confirmed session.Spend, renews bool) {
	b.phone(i).wallet.restoreLoan(confirmed, renews)
}

func (w *wallet) restoreLoan(confirmed session.Spend, renews bool) {
	w.slice.ceiling, w.loan = w.slice.ceiling.Max(confirmed), loan{renews: renews, confirmed: confirmed}
}
