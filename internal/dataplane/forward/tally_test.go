package forward

import (
	"testing"

	"baton/internal/control/serving"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

func TestWithoutCreditOnlyRepeatsThatWerePaidForPass(t *testing.T) {
	var key session.VoucherKey
	var paid session.Window
	paid.First(3)
	paid.First(5)
	receipt := &radio.Tally{Paid: paid, Receipt: key.Receipt(2, paid)}
	for name, c := range map[string]struct {
		tally         *radio.Tally
		creditVersion session.Version
		barred        bool
		want          uint64
	}{
		"a receipt":               {receipt, 1, false, 2},
		"no receipt":              {nil, 1, false, 0},
		"a receipt for fewer":     {&radio.Tally{Paid: session.WindowUpTo(5), Receipt: receipt.Receipt}, 1, false, 0},
		"an earlier epoch's":      {&radio.Tally{Paid: paid, Receipt: key.Receipt(1, paid)}, 1, false, 0},
		"the balance is set to 0": {receipt, 2, false, 0},
		"a bar":                   {receipt, 1, true, 0},
	} {
		b := newBench(federationtest.Plane, 1, serving.Staged)
		h, spent := b.held[0], session.Spend{CreditVersion: 1, Bytes: 120}
		h.Profile.Prepaid, h.Profile.CreditVersion, h.Profile.Barred = true, c.creditVersion, c.barred
		if c.creditVersion == spent.CreditVersion {
			h.Profile.AllowanceBytes = spent.Bytes
		}
		b.Hold(h)
		b.counter++
		pass := radio.Pass{Ticket: h.Ticket, Spent: spent, Voucher: key.Vouch(2, spent), Tally: c.tally}
		b.phones.Signal(b.toNode(), b.ciphers[0], b.header(0, radio.KindSignal), &radio.Activate{Pass: pass})
		for n := range session.Number(8) {
			b.counter++
			b.phones.Packet(b.toNode(), b.ciphers[0], b.header(0, radio.KindRepeat), n+1, voice(make([]byte, 60), h.Address, farEnd))
		}
		b.hear()
		if carried, refused := b.counters[packetsUp], b.counters[droppedPolicy]; carried != c.want || refused != 8-c.want {
			t.Errorf("%s: %d repeats were carried and %d refused", name, carried, refused)
		}
		if next := b.bearers.Get(h.ID).tallyFor(3); next != nil {
			t.Errorf("%s: repeats alone have earned %+v", name, next)
		}
	}
}
