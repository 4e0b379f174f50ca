package edge_test

import (
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// bothTerms plays a story with a postpaid UE, and with one that has little credit.
func bothTerms(t *testing.T, story func(r *rig, terms admin.Subscriber)) {
	t.Helper()
	for _, terms := range []admin.Subscriber{{}, {Prepaid: true, BalanceBytes: 1 << 20}} {
		t.Run(fmt.Sprint("prepaid ", terms.Prepaid), func(t *testing.T) { story(newRig(t, federation.Access{}, nil), terms) })
	}
}

// Bug 1801. The source's gNB reads N3 late, and then answers for all.
func TestAHandoverWaitsForNoEcho(t *testing.T) {
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		p := r.switchOn(r.provisioned(1, terms)[0], r.a1)
		hangUp := r.call(p)
		r.wait(second)
		r.a1.echoesAt = r.Now().Add(400 * ms)
		r.wait(30 * ms)
		r.handOver(p, r.b1)
		hangUp()
		r.requireWhole(p, 70*ms)
		r.requireExactBills()
	})
}

// The UE has moved twice more by the time that its first gNB's path goes down.
func TestAVerdictFollowsAUEFromEdgeToEdge(t *testing.T) {
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		p, _ := r.servedIntoACut(terms)
		for moves, to := range []*cell{r.b1, r.a2, r.b1} {
			r.require(p.Cell().HandOver(p.UE, to.GNB, nr.Completes), "the UE cannot be handed over")
			r.Await(second, "the UE arrives", func() bool { return p.Handovers > moves })
			r.trickle(p, 30*ms)
		}
		r.wait(15 * second)
		if terms.Prepaid {
			left, used := r.atHome(p).BalanceBytes, p.up.bytes+p.down.bytes
			r.require(left == int64(terms.BalanceBytes-used), "%d bytes are left, after %d", left, used)
		}
		r.requireExactBills()
	})
}

func TestATargetBillsTheLastPacketsIfItsSourceDies(t *testing.T) {
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		p := r.switchOn(r.provisioned(1, terms)[0], r.a1)
		r.a1.echoesAt = r.Now().Add(400 * ms)
		r.trickle(p, 100*ms)
		r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
		r.Await(300*ms, "the UE arrives", func() bool { return p.Handovers == 1 })
		r.a.kill()
		r.wait(5 * second)
		r.ping(p)
		r.requireExactBills()
	})
}

// handedOverInACut returns a UE that has just arrived at b1, and whose source has yet to learn what N3 has lost.
func (r *rig) handedOverInACut(terms admin.Subscriber) *phone {
	p, _ := r.servedIntoACut(terms)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.Await(300*ms, "the UE arrives", func() bool { return p.Handovers == 1 })
	return p
}

// Bug 2050.
func TestAVerdictCountsThoughItsUEHasDeregistered(t *testing.T) {
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		r.handedOverInACut(terms).Deregister(true)
		r.wait(15 * second)
		r.requireExactBills()
	})
}

func TestAVerdictCountsHoweverLateItComes(t *testing.T) {
	known.Bug(t, 2051, withAndWithout(t, func(r *rig, isLate bool) error {
		p := r.handedOverInACut(admin.Subscriber{})
		if isLate {
			r.cutOff(r.a.id)
		}
		r.wait(3 * second)
		r.Drop = nil
		r.wait(15 * second)
		if billed := r.finalBills()[p.IMSI][1]; billed != p.down.bytes {
			return fmt.Errorf("%d bytes are billed, and %d arrived", billed, p.down.bytes)
		}
		return nil
	}))
}
