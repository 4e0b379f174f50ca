package pair_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"baton/internal/edge/pair"
	"baton/internal/edge/pair/pairtest"
)

const ms = time.Millisecond

var (
	seeds = flag.Uint64("seeds", 20, "how many seeds each test of chaos plays")
	steps = flag.Bool("steps", false, "log each fault and change of role")
)

// A limit. A mirror that has stalled answers for many turns at once, and word of their leaving is lost. takeBack holds the bound.
func TestMembersThatAreCutApartLeaveOnlyTheirLastTurnsUnbilled(t *testing.T) {
	y := settledToy(t, 1)
	active, mirror := y.awaitPair(ms)
	mirror.Pause(20 * ms)
	y.run(20*ms + 20*time.Microsecond)
	mirror.Deafen(10 * ms)
	y.run(5 * ms)
	active.Die(time.Hour)
	y.run(pairtest.Settled)
	if line := y.lineages[0]; line.successors != 1 || line.unbilled < 2 {
		t.Errorf("%d successors have left %d turns unbilled", line.successors, line.unbilled)
	}
}

// Bug 2522. The witnesses grant the mirror's claim. It releases the pairing before it hears so, and that word is late.
func TestAMemberThatLosesItsClaimGoesOnIfTheWinnerHasReleasedThePairing(t *testing.T) {
	y := settledToy(t, 1)
	active, mirror := y.awaitPair(ms)
	active.Pause(70 * ms)
	mirror.Deafen(65 * ms)
	y.run(64 * ms)
	mirror.CutFromWitnesses(100 * ms)
	y.run(6*ms + 230*time.Microsecond)
	y.Split(100 * ms)
	y.run(90 * ms)
	if mirror.Role() != pair.Copying {
		t.Fatalf("the mirror is %v", mirror.Role())
	}
	y.run(pairtest.Settled)
	y.awaitPair(time.Second)
	y.requireUnharmed(200 * ms)
}

func TestAPairOutlivesEachFaultAtEachStepOfATurn(t *testing.T) {
	for _, fault := range pairtest.Faults {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			y := settledToy(t, 1)
			for skip := range 7 {
				active, mirror := y.awaitPair(ms)
				y.OnStep = func(*pairtest.Machine) {
					if skip--; skip < 0 {
						y.OnStep = nil
						fault.Cause(y.Pair, active, mirror)
					}
				}
				y.run(pairtest.Settled)
				y.requireUnharmed(pair.MirrorPatience + 10*ms)
			}
		})
	}
}

// Fault 2792. Each is taken over once, as a member that has never stalled must be.
func TestMembersThatBothKeepStallingDoNotTakeTurns(t *testing.T) {
	y := settledToy(t, 3)
	active, mirror := y.awaitPair(ms)
	for range 3 {
		mirror.Pause(60 * ms)
		y.run(300 * ms)
	}
	for range 10 {
		y.awaitPair(time.Second)
		active.Pause(100 * ms)
		y.run(200 * ms)
		mirror.Pause(60 * ms)
		if y.run(100 * ms); y.lineages[0].successors != 2 || !active.Role().Serves() {
			t.Fatalf("it has been taken over %d times, and the first member is %v", y.lineages[0].successors, active.Role())
		}
	}
	y.awaitPair(time.Second)
	active.Die(time.Second)
	if y.run(160 * ms); !mirror.Role().Serves() {
		t.Errorf("after a death the mirror is %v", mirror.Role())
	}
}

func TestAYieldLeavesNothingUnbilledAndIsNotHeard(t *testing.T) {
	y := settledToy(t, 2)
	for range 5 {
		active, _ := y.awaitPair(100 * ms)
		active.Yield()
		y.run(100 * ms)
	}
	if y.requireUnharmed(5 * ms); y.lineages[0].unbilled != 0 || y.lineages[0].successors != 5 {
		t.Errorf("%+v", y.lineages[0])
	}
}

// Fault 2140.
func TestAYieldThatNoWitnessCanGrantIsARestartInPlace(t *testing.T) {
	y := settledToy(t, 2)
	active, _ := y.awaitPair(ms)
	for i := range pairtest.Witnesses {
		y.RebootWitness(i)
	}
	active.Yield()
	y.run(time.Second)
	y.requireUnharmed(120 * ms)
}

func TestAMirrorThatWasOnlyLateNeedsNoNewCopy(t *testing.T) {
	y := settledToy(t, 3)
	active, mirror := y.awaitPair(ms)
	mirror.Pause(time.Second)
	y.run(1100 * ms)
	y.awaitPair(ms)
	counts := map[string]uint64{}
	active.Counters(counts)
	active.Die(time.Hour)
	y.run(100 * ms)
	if y.requireUnharmed(60 * ms); counts["edge_copies"] != 1 {
		t.Error(counts)
	}
}

// With two witnesses away the third is enough, and with none the edge goes on with no mirror.
func TestWitnessesThatGoAwayStopNoEdge(t *testing.T) {
	y := settledToy(t, 4)
	y.CutWitness(0, time.Hour)
	y.CutWitness(1, time.Hour)
	y.run(time.Second)
	active, _ := y.awaitPair(ms)
	active.Die(100 * ms)
	y.run(time.Second)
	_, mirror := y.awaitPair(ms)
	y.CutWitness(2, time.Hour)
	y.run(time.Second)
	mirror.Die(time.Hour)
	y.run(time.Second)
	y.requireUnharmed(60 * ms)
}

func TestAnEmptyMemberBeginsOnlyOnceTheOtherIsSurelyAway(t *testing.T) {
	y := settledToy(t, 5)
	_, mirror := y.awaitPair(ms)
	y.Split(10 * time.Second)
	mirror.Die(ms)
	y.run(11 * time.Second)
	y.requireUnharmed(60 * ms)

	active, mirror := y.awaitPair(ms)
	active.Die(time.Hour)
	mirror.Die(ms)
	mirror.Rob(0.5, func() bool { return !mirror.Role().Serves() })
	if y.run(pair.GiveUpAfter + 200*ms); mirror.Role() != pair.Alone || len(y.lineages) != 2 {
		t.Errorf("the one that is left is %v", mirror.Role())
	}
}

// Bug 4030.
func TestAMemberWithNoRecordsWaitsForOneThatHasStalled(t *testing.T) {
	for name, leave := range map[string]func(*pairtest.Machine, time.Duration){"killed": (*pairtest.Machine).Kill, "paused": (*pairtest.Machine).Pause, "cut off": (*pairtest.Machine).Cut} {
		t.Run(name, func(t *testing.T) {
			y := settledToy(t, 5)
			for range 2 {
				active, mirror := y.awaitPair(time.Second)
				mirror.Die(200 * ms)
				y.run(100 * ms)
				leave(active, 12*time.Second)
				y.run(12 * time.Second)
			}
			y.awaitPair(time.Second)
			y.run(10 * ms)
			y.requireUnharmed(12100 * ms)
		})
	}
}

// Bug 4041. The witnesses go when the file gives the edge another core.
func TestAMirrorThatIsStoppedJustAfterItsWitnessesHaveGoneStopsNoEdge(t *testing.T) {
	y := settledToy(t, 5)
	_, mirror := y.awaitPair(ms)
	for i := range pairtest.Witnesses {
		y.CutWitness(i, time.Hour)
	}
	y.run(100 * ms)
	mirror.Stop(50 * ms)
	y.run(time.Second)
	y.requireUnharmed(10 * ms)
}

// Bug 4133.
func TestAMemberThatWakesFromALongPauseDoesNotTakeItsLoopForHung(t *testing.T) {
	y := newToyOf(t, 5, 20*ms, 50)
	active, mirror := y.awaitPair(time.Second)
	mirror.Pause(100 * ms)
	y.run(110 * ms)
	active.Pause(4 * time.Second)
	if y.run(5 * time.Second); y.lineages[0].successors != 0 {
		t.Error("it has been taken over")
	}
}

func TestAMemberWhoseLoopHangsShutsItsGateAndYields(t *testing.T) {
	y := settledToy(t, 5)
	active, mirror := y.awaitPair(ms)
	hung := y.loops[active]
	for hung.hangs = true; !mirror.Member().Claims(); y.run(50 * time.Microsecond) {
		if y.now.Sub(y.sentAt) > 4*time.Second {
			t.Fatal("its mirror does not claim")
		}
	}
	if hung.runs {
		t.Error("its loop may take a turn")
	}
	y.run(100 * ms)
	y.requireUnharmed(3100 * ms)
}

// Bug 4134.
func TestAMirrorReleasesAPairingThatItNeverHad(t *testing.T) {
	y := settledToy(t, 5)
	active, mirror := y.awaitPair(ms)
	mirror.Pause(40 * ms)
	y.run(50 * ms)
	for id, _ := active.Member().Pairing(); id == 0; id, _ = active.Member().Pairing() {
		y.run(20 * time.Microsecond)
	}
	mirror.Kill(50 * ms)
	for i := range pairtest.Witnesses {
		y.RebootWitness(i)
	}
	y.run(time.Second)
	y.requireUnharmed(60 * ms)
}

// Bug 4132.
func TestAMemberKeepsItsRecordsIfItsMirrorDiesAsEveryWitnessRestarts(t *testing.T) {
	y := settledToy(t, 5)
	_, mirror := y.awaitPair(ms)
	mirror.Die(time.Hour)
	for i := range pairtest.Witnesses {
		y.RestartWitness(i)
	}
	y.run(time.Second)
	y.requireUnharmed(60 * ms)
}

// Fault 2405.
func TestTheMirrorTakesOverFromAMemberThatIsDeafOrHasLostItsCore(t *testing.T) {
	for name, strand := range map[string]func(*pairtest.Machine, time.Duration){"deaf": (*pairtest.Machine).Deafen, "no core": (*pairtest.Machine).CutFromWitnesses} {
		t.Run(name, func(t *testing.T) {
			y := settledToy(t, 7)
			for _, strandsMirror := range []bool{false, true} {
				stranded, other := y.awaitPair(ms)
				if strandsMirror {
					stranded, other = other, stranded
				}
				strand(stranded, 2*time.Second)
				if y.run(time.Second); other.Role() != pair.Alone {
					t.Fatalf("the stranded member is %v, and the other %v", stranded.Role(), other.Role())
				}
				y.run(2 * time.Second)
			}
			y.requireUnharmed(2*pair.MirrorPatience + 10*ms)
		})
	}
}

// Fault 2426.
func TestTheMirrorTakesOverWithinHalfACallsPatienceFromAMemberThatHasLostItsCore(t *testing.T) {
	y := settledToy(t, 7)
	for phase := range time.Duration(10) {
		active, mirror := y.awaitPair(ms)
		y.run(300*ms + phase*3*ms)
		active.CutFromWitnesses(time.Second)
		if y.run(140 * ms); mirror.Role() != pair.Alone {
			t.Fatalf("the active member is %v, and its mirror %v", active.Role(), mirror.Role())
		}
		y.run(2 * time.Second)
	}
}

func TestNobodyTakesOverWhenBothMembersLoseTheirCoreForAMoment(t *testing.T) {
	y := settledToy(t, 7)
	active, mirror := y.awaitPair(ms)
	for away := 10 * ms; away < 400*ms; away += 7 * ms {
		active.CutFromWitnesses(away)
		mirror.CutFromWitnesses(away)
		for range (away + 200*ms) / ms {
			if y.run(ms); active.Role() != pair.Active {
				t.Fatalf("with its core away for %v, the active member is %v", away, active.Role())
			}
		}
	}
}

// Faults 2400, 2406 and 4131. The member that begins afresh has a wrong date.
func TestAMemberThatReturnsWithOldRecordsRefusesNothingAndGivesWay(t *testing.T) {
	const away = pair.GiveUpAfter + 3*time.Second
	for name, leave := range map[string]func(*pairtest.Machine, time.Duration){"stopped": (*pairtest.Machine).Kill, "paused": (*pairtest.Machine).Pause, "cut off": (*pairtest.Machine).Cut} {
		t.Run(name, func(t *testing.T) {
			y := settledToy(t, 6)
			first, _ := y.awaitPair(ms)
			first.Yield()
			y.run(100 * ms)
			old, other := y.awaitPair(ms)
			other.SetDate(-time.Hour)
			other.Die(4 * time.Second)
			if y.run(3 * time.Second); !old.IsSure() {
				t.Error("alone with its witnesses, it is in doubt")
			}
			leave(old, away)
			for i := range pairtest.Witnesses {
				y.RebootWitness(i)
			}
			if y.run(away); len(y.lineages) != 2 || old.Role() != pair.Alone || old.IsSure() || !other.IsSure() {
				t.Fatalf("after %d beginnings it is %v, and sure: %v", len(y.lineages), old.Role(), old.IsSure())
			}
			y.run(100 * ms)
			if active, _ := y.awaitPair(ms); active != other || y.loops[active].Lineage != 1 {
				t.Error("the old records have replaced those in use")
			}
		})
	}
}

// Faults overlap, on a link that loses, repeats and delays. Records may be given up then, but never fork, and the pair always comes back.
func TestNoFaultsForkAnEdge(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			y := newToy(t, seed)
			y.Loss, y.LateBy = []float64{0, 0.01, 0.2}[seed%3], []time.Duration{ms, 100 * ms}[seed/3%2]
			y.OnStep = func(m *pairtest.Machine) {
				if y.random.IntN(400) == 0 {
					y.upset(m)
				}
			}
			for range 40 {
				y.run(y.while())
				y.upset(y.Machines[y.random.IntN(2)])
			}
			y.Loss, y.OnStep = 0, nil
			y.run(3 * time.Second)
			y.awaitPair(15 * time.Second)
			if y.run(10 * ms); y.now.Sub(y.sentAt) > 3*ms {
				t.Error("the pair sends nothing")
			}
		})
	}
}

func (y *toy) while() time.Duration {
	return time.Duration(y.random.Int64N(int64([]time.Duration{ms, 70 * ms, 70 * ms, 400 * ms, 400 * ms, 2500 * ms}[y.random.IntN(6)])))
}

func (y *toy) upset(m *pairtest.Machine) {
	switch i := y.random.IntN(pairtest.Witnesses); y.random.IntN(14) {
	case 0:
		m.Die(y.while())
	case 1, 2:
		m.Kill(y.while())
	case 3, 4:
		m.Pause(y.while())
	case 5, 6:
		m.Cut(y.while())
	case 7:
		m.Yield()
	case 8:
		y.Split(y.while())
	case 9:
		y.CutWitness(i, y.while())
	case 10:
		m.Deafen(y.while())
	case 11:
		m.CutFromWitnesses(y.while())
	default:
		y.RebootWitness(i)
	}
}
