package phone

import (
	"slices"
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Bug 358. The interface takes five packets, and then none.
func TestAPhonePaysOnlyForWhatWasWrittenAndNeverPastItsCredit(t *testing.T) {
	const size = 1000
	for name, c := range map[string]struct{ allowance, want uint64 }{"postpaid": {0, 5 * size}, "prepaid": {3500, 3 * size}} {
		r := newReporter()
		p, written, writes := r.phone, 0, 0
		p.wallet.profile.Prepaid, p.wallet.profile.AllowanceBytes = c.allowance > 0, c.allowance
		r.beam.cfg.Write = func() {
			var taken []bool
			for ; written < r.accepted; written++ {
				taken = append(taken, written < 5)
			}
			writes++
			r.beam.Written(r.now, taken)
		}
		for number := range frame.Number(10) {
			packet := frame.Pack(nil, p.incarnation(), frame.Data, number+1, pathtest.UDP(farHost, p.address, 9, 9, size, false))
			p.takePacket(Stamp{Node: p.node, Epoch: p.epoch}, true, append((&frame.Origin{ID: 1}).Append(nil), packet.Bytes...))
		}
		p.report()
		if got := p.flows.received.reading(); got != c.want || writes != 1 {
			t.Errorf("%s: it has counted %d bytes of %d packets, in %d writes", name, got, written, writes)
		}
		for _, report := range r.reports {
			if !slices.ContainsFunc(report.Counts, func(n session.Count) bool { return n.Kind == session.Received && n.Bytes == c.want }) {
				t.Errorf("%s: it has reported %+v", name, report.Counts)
			}
		}
	}
}
