package pair_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton/internal/base/known"
	"baton/internal/edge/pair"
	"baton/internal/edge/pair/pairtest"
)

func always() bool { return true }

// Bug 4035.
func TestAMemberWithNoCarrierGivesWayAtOnce(t *testing.T) {
	y := settledToy(t, 1)
	for range 2 {
		active, mirror := y.awaitPair(ms)
		active.Unplug(3 * time.Second)
		if y.run(20 * ms); !mirror.Role().Serves() {
			t.Fatalf("the sound member is %v", mirror.Role())
		}
		y.run(4 * time.Second)
	}
	if y.requireUnharmed(10 * ms); y.lineages[0].successors != 2 || y.lineages[0].unbilled != 0 {
		t.Errorf("%+v", y.lineages[0])
	}
}

// Bug 4034.
func TestAMirrorWithNoCarrierIsReportedAndTakesOverOnlyToSaveTheRecords(t *testing.T) {
	y := settledToy(t, 1)
	active, mirror := y.awaitPair(ms)
	mirror.Unplug(time.Minute)
	if y.run(20 * ms); !strings.Contains(active.Trouble(), "could not serve: it has no carrier") || mirror.Trouble() == "" {
		t.Errorf("they say %q and %q", active.Trouble(), mirror.Trouble())
	}
	active.Pause(200 * ms)
	y.run(time.Second)
	active.Kill(200 * ms)
	y.run(time.Second)
	restarts := y.lineages[0].successors
	active.Unplug(time.Second)
	if y.run(2 * time.Second); restarts != 1 || y.lineages[0].successors != 1 {
		t.Fatal("it has taken over")
	}
	active.Die(2 * time.Second)
	if y.run(3 * time.Second); !active.Role().Serves() || len(y.lineages) != 1 {
		t.Errorf("the sound member is %v, after %d beginnings", active.Role(), len(y.lineages))
	}
}

// Bug 4035.
func TestTheMirrorTakesOverFromALossyMemberWithinACallsPatience(t *testing.T) {
	for seed := range *seeds {
		y := newToyOf(t, seed, 2*ms, 50)
		active, mirror := y.awaitPair(100 * ms)
		y.run(400*ms + time.Duration(seed)*ms%(20*ms))
		active.Lose(0.7, time.Hour)
		if y.run(250 * ms); !mirror.Role().Serves() {
			t.Errorf("seed %d: the lossy member is %v, and the sound one %v", seed, active.Role(), mirror.Role())
		}
	}
}

// Bug 4035. Most runs of answers come whole at these rates.
func TestAMemberThatLosesSomeDatagramsGivesWayWithinSeconds(t *testing.T) {
	for seed, share := range []float64{0.1, 0.2, 0.3, 0.4} {
		y := newToyOf(t, uint64(seed), 2*ms, 50)
		active, mirror := y.awaitPair(100 * ms)
		active.Lose(share, time.Hour)
		y.run(3 * time.Second)
		soon := mirror.Role().Serves()
		if y.run(5 * time.Second); !soon || y.lineages[0].successors != 1 {
			t.Errorf("with a loss of %v it has given way: %v, and there were %d takeovers", share, soon, y.lineages[0].successors)
		}
	}
}

func TestALossyMirrorTakesNothingOver(t *testing.T) {
	for _, ofActive := range []float64{0, 0.25} {
		y := settledToy(t, 2)
		active, mirror := y.awaitPair(ms)
		active.Lose(ofActive, time.Hour)
		mirror.Lose(0.25, time.Hour)
		if y.run(10 * time.Second); y.lineages[0].successors != 0 {
			t.Errorf("beside a member that loses %v, there were %d takeovers", ofActive, y.lineages[0].successors)
		}
	}
}

func TestKnownAMemberThatGoesDeafJustAfterItsClaimKeepsTheEdge(t *testing.T) {
	y := settledToy(t, 2)
	active, mirror := y.awaitPair(ms)
	for mirror.Pause(40 * ms); !active.Member().Claims(); {
		y.run(20 * time.Microsecond)
	}
	active.Deafen(2 * time.Second)
	var wrong error
	if y.run(time.Second); !mirror.Role().Serves() {
		wrong = fmt.Errorf("the sound member is %v", mirror.Role())
	}
	y.run(1100 * ms)
	y.requireUnharmed(2100 * ms)
	known.Bug(t, 4137, wrong)
}

// Bug 4046.
func TestASlowMemberGivesWayToASoundOneAndToNoOther(t *testing.T) {
	for _, c := range []struct {
		ofActive, ofMirror float64
		takeovers          int
	}{{0.7, 0, 1}, {0.35, 0.03, 1}, {0.3, 0.3, 0}, {0.7, 0.5, 0}, {0, 0.7, 0}} {
		y := settledToy(t, 3)
		active, mirror := y.awaitPair(ms)
		for i, share := range []float64{c.ofActive, c.ofMirror} {
			if share > 0 {
				[]*pairtest.Machine{active, mirror}[i].Rob(share, always)
			}
		}
		y.run(3 * time.Second)
		soon := y.lineages[0].successors
		if y.run(12 * time.Second); soon != c.takeovers || y.lineages[0].successors != soon {
			t.Errorf("%+v: there were %d takeovers in 3 s, and %d in all", c, soon, y.lineages[0].successors)
		}
	}
}

// Bug 4046.
func TestOnlyAStormLeavesAMirrorUnpairedThatHasLostMostOfItsTime(t *testing.T) {
	for _, share := range []float64{0.25, 0.7} {
		y := settledToy(t, 3)
		active, mirror := y.awaitPair(ms)
		mirror.Rob(share, always)
		y.run(5 * time.Second)
		y.awaitPair(time.Second)
		active.Member().SetStorm(true)
		y.run(100 * ms)
		y.silence = 0
		if y.run(2 * time.Second); (y.silence < 3*ms && strings.Contains(active.Trouble(), "too slow")) != (share > 0.5) {
			t.Errorf("beside a mirror that loses %v it is silent for %v, and says %q", share, y.silence, active.Trouble())
		}
		active.Member().SetStorm(false)
		y.awaitPair(time.Second)
	}
}

// Bug 4342.
func TestAStormAloneLeavesNoMirrorUnpairedThatIsAsSlowAsTheActiveMember(t *testing.T) {
	y, active, _ := robbedToy(t, 0.5, 0.5)
	active.Member().SetStorm(true)
	y.run(time.Second)
	y.awaitPair(time.Second)
}

// Bug 4340.
func TestOnlyAPressedEdgeDoesWithoutAMirrorThatIsSlow(t *testing.T) {
	for _, c := range []struct {
		ofActive, ofMirror float64
		silence            time.Duration // zero if it keeps its mirror
	}{{0, 0.08, 0}, {0, 0.25, 3 * ms}, {0, 0.7, 3 * ms}, {0.3, 0.3, 43 * ms}, {0.6, 0.6, 43 * ms}} {
		y, active, _ := robbedToy(t, c.ofActive, c.ofMirror)
		active.Member().SetPressed(true)
		y.run(200 * ms)
		y.silence = 0
		pairings := countOf(active, "edge_pairings")
		y.run(3 * time.Second)
		if shuns := strings.Contains(active.Trouble(), "too slow"); shuns != (c.silence > 0) || shuns && (y.silence > c.silence || countOf(active, "edge_pairings") > pairings) {
			t.Errorf("%+v: it is silent for %v, and says %q", c, y.silence, active.Trouble())
		}
		active.Member().SetPressed(false)
		if y.awaitPair(time.Second); countOf(active, "edge_copies") != 1 || y.lineages[0].successors != 0 {
			t.Errorf("%+v: there were %d copies and %d takeovers", c, countOf(active, "edge_copies"), y.lineages[0].successors)
		}
	}
}

func TestAPressedEdgeKeepsAMirrorWhoseStallsAreShort(t *testing.T) {
	y := settledToy(t, 3)
	active, mirror := y.awaitPair(ms)
	active.Member().SetPressed(true)
	for range 150 {
		mirror.Pause(14 * ms)
		y.run(43 * ms)
	}
	steal := mirror.Member().Steal()
	active.Die(time.Hour)
	if y.run(100 * ms); steal < 20 || !mirror.Role().Serves() {
		t.Errorf("the mirror loses %d%%, and is %v", steal, mirror.Role())
	}
}

// Bug 4340.
func TestAPressedMemberPairsWithASlowMirrorToGiveWayToIt(t *testing.T) {
	for name, worsen := range map[string]func(*pairtest.Machine){
		"no carrier": func(m *pairtest.Machine) { m.Unplug(time.Hour) },
		"slower":     func(m *pairtest.Machine) { m.Rob(0.85, always) },
		"lossy":      func(m *pairtest.Machine) { m.Rob(0.25, always); m.Lose(0.15, time.Hour) },
	} {
		y, active, mirror := robbedToy(t, 0, 0.25)
		active.Member().SetPressed(true)
		y.run(200 * ms)
		worsen(active)
		if y.run(12 * time.Second); !mirror.Role().Serves() || y.lineages[0].successors != 1 {
			t.Errorf("%s: the sounder member is %v, after %d takeovers", name, mirror.Role(), y.lineages[0].successors)
		}
	}
}

// Bug 4340.
func TestAYieldWaitsOutTheStallOfAMirrorThatIsKnownToBeSlow(t *testing.T) {
	y, active, mirror := robbedToy(t, 0, 0.3)
	y.awaitPair(time.Second)
	mirror.Pause(45 * ms)
	y.run(3 * ms)
	active.Yield()
	if y.run(150 * ms); !mirror.Role().Serves() {
		t.Errorf("the mirror is %v", mirror.Role())
	}
}

// robbedToy has lost those shares of each member's time for long enough to know it.
func robbedToy(t *testing.T, ofActive, ofMirror float64) (y *toy, active, mirror *pairtest.Machine) {
	y = settledToy(t, 3)
	active, mirror = y.awaitPair(ms)
	if mirror.Rob(ofMirror, always); ofActive > 0 {
		active.Rob(ofActive, always)
	}
	y.run(5 * time.Second)
	y.awaitPair(time.Second)
	return y, active, mirror
}

func countOf(m *pairtest.Machine, name string) uint64 {
	counts := map[string]uint64{}
	m.Counters(counts)
	return counts[name]
}

func TestMembersThatAreSlowOnlyWhileTheyServeSoonStopTakingTurns(t *testing.T) {
	y := settledToy(t, 3)
	for _, m := range y.Machines {
		m.Rob(0.6, func() bool { return m.Role().Serves() })
	}
	if y.run(time.Minute); y.lineages[0].successors != 4 {
		t.Errorf("there were %d takeovers", y.lineages[0].successors)
	}
}

// Bug 4130.
func TestAMirrorThatStallsTakesOverFromASoundMemberAsSoonAsAnyOther(t *testing.T) {
	y := settledToy(t, 3)
	active, mirror := y.awaitPair(ms)
	for range 3 {
		mirror.Pause(60 * ms)
		y.run(400 * ms)
	}
	y.awaitPair(ms)
	active.Die(time.Second)
	if y.run(pair.MirrorPatience + 10*ms); !mirror.Role().Serves() {
		t.Errorf("the mirror is %v", mirror.Role())
	}
}
