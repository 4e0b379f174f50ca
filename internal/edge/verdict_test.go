package edge_test

import (
	"fmt"
	"testing"
	"time"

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

// handedOverBeforeAnAnswer returns a UE that has just arrived at b1, and whose last packets at a1 are unproven. All have arrived.
func (r *rig) handedOverBeforeAnAnswer(terms admin.Subscriber) *phone {
	p := r.switchOn(r.provisioned(1, terms)[0], r.a1)
	r.a1.echoesAt = r.Now().Add(400 * ms)
	return r.handOverInADownload(p)
}

func (r *rig) handOverInADownload(p *phone) *phone {
	r.trickle(p, 100*ms)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.Await(300*ms, "the UE arrives", func() bool { return p.Handovers == 1 })
	return p
}

// Nobody knows what became of the ten listed packets. All others are billed.
func TestOnlyTheLastPacketsGoUnbilledIfASourceDiesForGood(t *testing.T) {
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		p := r.handedOverBeforeAnAnswer(terms)
		r.a.kill()
		r.wait(5 * second)
		r.ping(p)
		p.down.bytes -= 10 * 88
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

// Bug 2051. Of the listed packets some have arrived, and are billed.
func TestAVerdictCountsHoweverLateItComes(t *testing.T) {
	for _, cutFor := range []time.Duration{3 * second, time.Minute} {
		bothTerms(t, func(r *rig, terms admin.Subscriber) {
			whole := r.switchOn(r.provisioned(1, terms)[0], r.a2)
			lossy, _ := r.servedIntoACut(terms)
			r.a2.echoesAt = r.Now().Add(400 * ms)
			r.trickle(whole, 50*ms)
			r.a1.HandOver(lossy.UE, r.b1.GNB, nr.Completes)
			r.a2.HandOver(whole.UE, r.b1.GNB, nr.Completes)
			r.Await(300*ms, "the UEs arrive", func() bool { return lossy.Handovers+whole.Handovers == 2 })
			r.cutOff(r.a.id)
			r.wait(cutFor)
			r.ping(whole)
			r.Drop = nil
			r.wait(15 * second)
			r.requireExactBills()
		})
	}
}

// Either edge restarts while the source's gNB has yet to answer, or is about to be given up.
func TestAVerdictOutlivesARestartOfEitherEdge(t *testing.T) {
	restart := func(r *rig, c *cell, p *phone) {
		r.wait(20 * ms)
		c.site.kill()
		r.a1.mute = false
		c.site.resume()
		r.wait(15 * second)
		r.ping(p)
		r.requireExactBills()
	}
	bothTerms(t, func(r *rig, terms admin.Subscriber) { restart(r, r.a1, r.handedOverInACut(terms)) })
	bothTerms(t, func(r *rig, terms admin.Subscriber) { restart(r, r.b1, r.handedOverInACut(terms)) })
	bothTerms(t, func(r *rig, terms admin.Subscriber) { restart(r, r.b1, r.handedOverBeforeAnAnswer(terms)) })
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		p := r.switchOn(r.provisioned(1, terms)[0], r.a1)
		r.a1.echoesAt = r.Now().Add(400 * ms) // its answers reach the next process
		restart(r, r.a1, r.handOverInADownload(p))
	})
}

// Bug 2381. The first source is cut off until the UE has left its target too, or the target has restarted.
func TestAnOverdueVerdictCountsWhateverHasHappenedMeanwhile(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, p *phone){
		"the UE goes on to a third edge": func(r *rig, p *phone) {
			r.handOver(p, r.c1)
		},
		"the target restarts": func(r *rig, _ *phone) { r.b.takeOver(10 * ms) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigOfThree(t)
			p := r.handedOverBeforeAnAnswer(admin.Subscriber{})
			r.cutOff(r.a.id)
			r.trickle(p, 3*second)
			meanwhile(r, p)
			r.trickle(p, 3*second)
			r.Drop = nil
			r.wait(15 * second)
			r.requireExactBills()
		})
	}
}

// Bug 2382.
func TestATargetAwaitsNoVerdictFromASourceThatHasLostItsRecords(t *testing.T) {
	bothTerms(t, func(r *rig, terms admin.Subscriber) {
		p := r.handedOverBeforeAnAnswer(terms)
		r.killWithItsMachine(func() { r.wait(5 * second) })
		r.wait(15 * second)
		r.require(r.b.Saved(), "the target has counts to save")
		p.down.bytes -= 10 * 88
		r.requireExactBills()
	})
}
