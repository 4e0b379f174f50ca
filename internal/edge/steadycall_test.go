package edge_test

import (
	"testing"
	"time"

	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// The calls are out of step, so that each takeover finds their intervals at different ages. Every third successor is killed before
// it has restored any UE.
func TestSuccessorsBillSteadyCallsExactlyFromTheJournal(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.provisioned(2, admin.Subscriber{})
	r.provisioned(2, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})
	var hangUps []func()
	for _, p := range r.phones {
		hangUps = append(hangUps, r.call(r.switchOn(p, r.a1)))
		r.wait(23 * ms)
	}
	pages := func() int { return r.a.FirstProxy().Records().Len(records.Journal) }
	for i := range 12 {
		r.wait(1200*ms + time.Duration(i)*47*ms)
		r.require(pages() > 0 && pages() < 500, "the journal has %d pages", pages())
		if r.a.takeOver(0); i%3 == 0 {
			r.a.Edge = nil
			r.a.resume()
		}
	}
	r.wait(second)
	for _, hangUp := range hangUps {
		hangUp()
	}
	r.wait(2 * second)
	r.require(pages() == 0, "the journal keeps %d pages after the calls", pages())
	r.requireExactBills()
}

// Bug 2380: an interval that began before a gNB's first packet named no gNB, so a successor billed its unproven frames.
func TestASuccessorBillsNoFrameThatWentToAGNBWhichHadHadNone(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	hangUp := r.call(p)
	r.wait(1100 * ms)
	r.a2.dead = true
	r.require(r.a1.HandOverXn(p.UE, r.a2.GNB), "the UE cannot be handed over")
	r.wait(100 * ms)
	r.a.takeOver(0)
	hangUp()
	r.wait(second)
	r.a2.dead = false
	r.wait(2 * second)
	r.requireExactBills()
}
