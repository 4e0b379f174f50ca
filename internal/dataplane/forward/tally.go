package forward

import (
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A profile can change, and credit run out, between a packet and its copy. The copy
// shares the original's fate all the same: it is not delivered if the original was
// refused, and not refused for want of credit if the original was paid for. The
// phone takes what the source knows of both to the target, so it arrives in time.

func (b *bearer) keepTally() *radio.Tally {
	if b.tally == nil {
		b.tally = &radio.Tally{}
	}
	return b.tally
}

// refuse notes a downlink original that has ended unmetered. Its spares are dropped rather than
// metered in its place, since two replicas could each be sent one.
func (b *bearer) refuse(n session.Number) {
	if n != 0 {
		b.keepTally().Refused.First(n)
	}
}

func (b *bearer) refused(n session.Number) bool { return b.tally != nil && b.tally.Refused.Has(n) }

// paidFor reports whether the source has charged a repeat to the balance that has since run out.
func (b *bearer) paidFor(n session.Number, ip session.Packet) bool {
	return b.tally != nil && b.allows(ip) && b.Spent.CreditVersion == b.Profile.CreditVersion && b.tally.Paid.Take(n)
}

// tallyFor returns what the owner of a later epoch needs, or nil. A phone that
// has paid for no uplink here gets no receipt, or it could live on repeats.
func (b *bearer) tallyFor(e session.Epoch) *radio.Tally {
	var t radio.Tally
	if b.tally != nil {
		t.Refused = b.tally.Refused
	}
	if b.Profile.Prepaid && b.paidUplink {
		t.Paid, t.Receipt = b.taken, b.VoucherKey.Receipt(e, b.taken)
	}
	if t == (radio.Tally{}) {
		return nil
	}
	return new(t)
}

// takeTally takes the source's tally from the phone. One that hides a refusal gains no more than maxRepeats spares.
func (b *bearer) takeTally(t *radio.Tally) {
	if t == nil {
		return
	}
	own := b.keepTally()
	if own.Refused.Merge(t.Refused); session.Same(t.Receipt, b.VoucherKey.Receipt(b.Epoch, t.Paid)) {
		own.Paid = t.Paid
	}
}
