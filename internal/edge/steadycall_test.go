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

// A call reports twice a second, and each report stores its books. Neither pauses nor a late loop may add much to that.
func TestACallSecondStoresNoMoreWhenItPausesOrItsEdgeIsLate(t *testing.T) {
	const calls, seconds = 100, 6
	for _, kind := range []struct {
		name           string
		pauses, stalls bool
	}{{"steady", false, false}, {"pausing", true, false}, {"late", false, true}, {"pausing and late", true, true}} {
		t.Run(kind.name, func(t *testing.T) {
			c := newCallBench(t, calls, 30, 10)
			c.r.wait(1500 * ms)
			c.pauses, c.stalls, c.stored, c.heard, c.spoken = kind.pauses, kind.stalls, map[records.Kind]int{}, 0, 0
			c.r.wait(seconds * second)
			c.requireCarried()
			books, checkpoints := float64(c.stored[records.Counters])/calls/seconds, float64(c.stored[records.Checkpoint])/calls/seconds
			t.Logf("%.2f books and %.2f checkpoints", books, checkpoints)
			c.require(books >= 2 && books < 2.75 && checkpoints <= 0.5, "a call-second has stored %.2f books and %.2f checkpoints", books, checkpoints)
		})
	}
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

// Intervals last through pauses, changes of legs and shedding, so takeovers find them in all of those.
func TestSuccessorsBillPausingCallsBetweenUEsExactlyThoughTheirEdgeIsLate(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.provisioned(3, admin.Subscriber{})
	r.provisioned(5, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 24})
	for _, p := range r.phones {
		r.switchOn(p, r.a1)
	}
	over := false
	for i, from := range r.phones {
		to, turn := r.phones[i^1], 29*i
		var frame func()
		frame = func() {
			if turn++; turn%104 < 50 || turn%8 == 0 {
				from.Send(r.packet(to, from.Address, to.Address, to.down.sent, true))
				to.down.sent++
			}
			if !over {
				r.After(20*ms, frame)
			}
		}
		frame()
		r.wait(3 * ms)
	}
	draw := func(most time.Duration) time.Duration { return time.Duration(r.Rand.Uint64() % uint64(most)) }
	for i := range 60 {
		if r.a.behindBy = 0; i%3 == 1 {
			r.a.Pressed(r.Now())
			r.a.SetHaste(3)
			r.a.behindBy = draw(6 * patience)
		}
		r.wait(200*ms + draw(second))
		r.a.takeOver(draw(100 * ms))
	}
	r.a.behindBy = 0
	r.wait(second)
	over = true
	r.wait(2 * second)
	for i, p := range r.phones {
		p.up.bytes = r.phones[i^1].down.bytes // the rig counts only what a gateway takes
	}
	r.requireExactBills()
}
