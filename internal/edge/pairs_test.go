package edge_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"baton/internal/edge/pair/pairtest"
	"baton/internal/edge/records"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
	"baton/internal/verify/nr"
)

// strike causes a fault at one of the pair's next steps.
func (p *paired) strike(fault pairtest.Fault, afterSteps int) {
	p.OnStep = func(*pairtest.Machine) {
		if afterSteps--; afterSteps < 0 {
			p.OnStep = nil
			active, mirror := p.Paired()
			p.site.r.require(active != nil, "edge %v has no mirror", p.site.id)
			p.site.r.Logf("%v: at edge %v %s", p.site.r.Now(), p.site.id, fault.Name)
			fault.Cause(p.Pair, active, mirror)
		}
	}
}

// Bug 1160.
func TestACallOutlivesItsEdgesMachine(t *testing.T) {
	r := newPairedRig(t, 0)
	p, idle := r.served(r.a1), r.sleepers(1, 7)[0]
	hangUp := r.call(p)
	r.wait(second)
	active, _ := r.a.pair.Paired()
	active.Die(time.Hour)
	r.wait(5 * second)
	hangUp()
	r.wait(100 * ms)
	r.require(p.down.sent-len(p.down.heard) <= 4, "%d of %d frames of downlink have come", len(p.down.heard), p.down.sent)
	r.requireCall(p, 100*ms)
	r.reach(idle, second)
	r.requireUnbroken(p)
	r.requireUnbroken(idle)
	r.requireFairBills()
}

// Each fault strikes the source, and then the target, at some step of a call's handover. The seeds spread it over all the steps.
func TestAHandoverOutlivesEachFaultOfEitherPair(t *testing.T) {
	for seed := range max(*chaosSeeds, uint64(len(pairtest.Faults))) {
		fault := pairtest.Faults[seed%uint64(len(pairtest.Faults))]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newPairedRig(t, seed), rand.New(rand.NewPCG(seed, 0))
			r.a1.Forwards, r.b1.Forwards = random.IntN(2) == 0, random.IntN(2) == 0
			p := r.served(r.a1)
			hangUp := r.call(p)
			first := r.a.pair.latest
			for n, to := range []*cell{r.b1, r.a1} {
				r.wait(pairtest.Settled + time.Duration(random.IntN(20))*ms)
				r.After(time.Duration(random.IntN(70_000))*time.Microsecond, func() { r.a.pair.strike(fault, random.IntN(5)) })
				r.Await(2*second, "the UE reaches the target", func() bool {
					if p.Cell() != to.GNB && p.Handovers == n {
						p.Cell().HandOver(p.UE, to.GNB, nr.Completes) // it does nothing while one is under way
					}
					return p.Handovers > n
				})
			}
			r.wait(pairtest.Settled)
			hangUp()
			r.requireCall(p, 250*ms)
			r.requireNothingTwice(p)
			r.requireUnbroken(p)
			if r.b1.Forwards && r.a.pair.latest != first { // a source's successor may have missed a frame that came back, and takes the unproven one for that
				r.a.pair.unbilled[p] += 88
			}
			r.requireFairBills()
		})
	}
}

// This is TestProceduresThatCrossTakeovers with real pairs, whose turns may be lost whole, or leave late. `-seeds 20000` plays it at length.
func TestProceduresThatCrossTheFaultsOfPairs(t *testing.T) {
	for seed := range *chaosSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random := newPairedRig(t, seed), rand.New(rand.NewPCG(seed, 0))
			r.unprovenFor = 500 * ms
			cells := []*cell{r.a1, r.a2, r.b1}
			crowd := []*texter{r.texter(r.a1), r.texter(r.a1), r.texter(r.b1)}
			addresses := []netip.Addr{crowd[0].Address, crowd[1].Address, crowd[2].Address}
			for step := range 600 {
				switch p := crowd[random.IntN(len(crowd))]; {
				case step%125 == 20: // each pair has settled since its last
					[]*site{r.a, r.b}[step/125%2].pair.strike(pairtest.Faults[random.IntN(len(pairtest.Faults))], random.IntN(20))
				case random.IntN(40) == 0:
					p.SendText(crowd[random.IntN(len(crowd))].number, fmt.Sprint(step), "", text.Terms{})
				default:
					r.act(random, p.phone, cells)
				}
				r.wait(time.Duration(random.IntN(9000)) * time.Microsecond)
			}
			r.requireRecovery(crowd, addresses)
			r.requireFairBills()
		})
	}
}

// Bug 2422. One turn carries 200 ms of three calls and a download, and its machine dies after some piece of that.
func TestATakeoverLeavesOnePieceOfABacklogUnbilled(t *testing.T) {
	for pieces := range 9 {
		t.Run(fmt.Sprint(pieces), func(t *testing.T) {
			t.Parallel()
			r := newPairedRig(t, 0)
			calls, download := []*phone{r.served(r.a1), r.served(r.a1), r.served(r.a2)}, r.served(r.a1)
			var hangUps []func()
			for _, p := range calls {
				hangUps = append(hangUps, r.call(p))
			}
			r.ping(download)
			r.wait(second)
			r.a.turnAt = r.Now().Add(200 * ms)
			r.a.pair.diesAfterPiece = func() bool { pieces--; return pieces == -1 }
			r.sendDownFast(download, 400)
			r.wait(second)
			for _, hangUp := range hangUps {
				hangUp()
			}
			r.wait(second)
			r.require(pieces < 0, "the turn has had too few pieces")
			for _, p := range calls {
				r.require(r.a.pair.unbilled[p] <= 88, "%d bytes of a call may be free", r.a.pair.unbilled[p])
			}
			r.require(r.a.pair.unbilled[download] <= 32*88, "%d bytes of the download may be free", r.a.pair.unbilled[download])
			r.requireFairBills()
		})
	}
}

// Bug 2524. The member is paused on either side of the system call that sends a frame, and its mirror takes over.
func TestADeposedMemberSaysWhetherItsLastPieceLeft(t *testing.T) {
	for name, c := range map[string]struct {
		sent, unbilled bool
		twoMachines    bool
		pause          time.Duration
		meanwhile      func(*rig, *phone)
	}{
		"it has":                              {sent: true, pause: second},
		"it has not":                          {pause: second},
		"N3 may have been cut at its machine": {sent: true, pause: second, twoMachines: true, unbilled: true},
		"the word comes too late":             {sent: true, pause: 3 * second, unbilled: true},
		"the UE is handed over first":         {sent: true, pause: second, unbilled: true, meanwhile: func(r *rig, p *phone) { r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes) }},
		"the successor restarts first": {sent: true, pause: second, unbilled: true, meanwhile: func(r *rig, _ *phone) {
			r.a.pair.latest.machine.Kill(5 * ms)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newPairedRig(t, 0)
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
			hangUp := r.call(p)
			r.wait(second + 15*ms)
			pair, before := r.a.pair, p.down.bytes
			pair.onOneMachine = !c.twoMachines
			active, mirror := pair.Paired()
			pair.OnStep = func(m *pairtest.Machine) {
				if m == active && mirror.Store.Len(records.Deliveries) > 0 && (p.down.bytes > before) == c.sent {
					pair.OnStep = nil
					active.Pause(c.pause)
				}
			}
			r.wait(300 * ms)
			r.require(pair.latest.machine == mirror && pair.latest.awaitsLastPiece, "no successor is in doubt")
			if c.meanwhile != nil {
				c.meanwhile(r, p)
			}
			r.wait(c.pause + second)
			hangUp()
			r.wait(second)
			if c.unbilled {
				p.down.bytes -= 88
			}
			r.requireExactBills()
			r.require(r.atHome(p).BalanceBytes == 1<<20-int64(p.up.bytes+p.down.bytes), "its balance is %d", r.atHome(p).BalanceBytes)
		})
	}
}

// Bug 3423. A machine does not know that it is cut off. It loses both a frame and the word that that has left, and later steps down.
func TestAPieceThatAMemberSentIntoACutIsNotBilled(t *testing.T) {
	r := newPairedRig(t, 0)
	p := r.served(r.a1)
	r.sendDown(p, p.Address, true)
	r.wait(second)
	pair, before := r.a.pair, len(r.onN3)
	active, mirror := pair.Paired()
	r.a1.dead, pair.onOneMachine = true, true
	pair.OnStep = func(m *pairtest.Machine) {
		if m == active && len(r.onN3) > before {
			pair.OnStep = nil
			active.Cut(second)
			r.After(2*hop, func() { r.a1.dead = false })
		}
	}
	r.sendDown(p, p.Address, true)
	r.wait(300 * ms)
	r.require(pair.latest.machine == mirror && pair.latest.awaitsLastPiece && len(p.down.heard) == 1, "no successor is in doubt of a lost frame")
	r.requireBilledAsHeard(p)
}
