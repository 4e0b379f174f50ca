package sim

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/model/session"
)

const usualSeeds, usualLoadedSeeds = 900, 60

// rareBranches are marks and counters that the seeds must reach, or they prove little.
var rareBranches = []string{
	"handed over", "resumed", "renounced", "found its core again", "a laggard serves", "a phone rejects a stale record",
	"a phone is asked to show that it is live",
	"one SIM in two phones", "record billed", "a whole core restarts", "disk old", "disk empty", "disk power-cut",
	"a node's links are in trouble", "links stall", "a radio fades", "one of several sites is lost", "tasks_shed", "a gateway dies",
	"a gateway's process is killed", "a gateway stops cleanly", "a gateway's links are in trouble", "paths differ for good", "a radio reorders", "a clock is slewed",
	"several senders to one phone", "a sender is above its plan's rate", "a plane dies", "a core's radios die", "a phone lies",
	"replica_snapshots_installed", "replica_leadership_transfers", "replica_stale_messages",
	"dropped_stale_epoch", "dropped_no_lease", "dropped_profile_behind", "dropped_copies", "dropped_by_policy",
	"refused: " + session.CauseHomeUnreachable.String(), "refused: " + session.CauseLeaseExpired.String(),
	"refused: " + session.CauseTargetNotReady.String(), "refused: " + session.CauseAwaitingOwner.String(),
	"refused: " + session.CausePoolExhausted.String(), "refused: " + session.CauseChallengeExpired.String(),
}

// overloadBranches are those that the loaded seeds must reach.
var overloadBranches = []string{"a loop falls behind", "a card overflows", "dropped_late", "dropped_data_for_room", "dropped_second_leg", "shedding_calls_milliseconds", "handed over", "renounced"}

var (
	seedCount = flag.Uint64("seeds", 0, "how many seeds TestSeeds, TestLoadedSeeds and TestTimers run, if not as many as usual")
	firstSeed = flag.Uint64("first", 1, "the first of them")
	traced    = flag.Bool("steps", false, "print every step; for one seed or one test at a time")
)

// eachSeed plays seeds on every processor, until play says to stop.
func eachSeed(first, count uint64, play func(seed uint64) (more bool)) {
	var (
		next    atomic.Uint64
		stop    atomic.Bool
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && !stop.Load(); i = next.Add(1) - 1 {
				if !play(first + i) {
					stop.Store(true)
				}
			}
		})
	}
	workers.Wait()
}

// sweep runs seeds, and gives each result to note, one at a time.
func sweep(run func(uint64, io.Writer) Result, first, count uint64, note func(seed uint64, r Result) (more bool)) {
	var mu sync.Mutex
	eachSeed(first, count, func(seed uint64) bool {
		r := run(seed, steps())
		mu.Lock()
		defer mu.Unlock()
		return note(seed, r)
	})
}

func steps() io.Writer {
	if *traced {
		return os.Stdout
	}
	return nil
}

// A world is small and short-lived, so at the usual pace the collector would run all the time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	flag.Uint64Var(&deal, "deal", 0, "plays every test under other seeds")
	m.Run()
}

// seedsOr returns the number of seeds that the command line asks for, if it does.
func seedsOr(usual uint64) uint64 { return cmp.Or(*seedCount, usual) }

// byLiar reports whether a seed's only violation is that of TestALiarOverdrawsItsSenderOnlyByWhatItDeniedAndThenAdmits.
func byLiar(r Result) bool { return r.ByLiar }

func TestSeeds(t *testing.T) { playSeeds(t, Run, usualSeeds, rareBranches, byLiar) }

func TestLoadedSeeds(t *testing.T) { playSeeds(t, RunLoaded, usualLoadedSeeds, overloadBranches, nil) }

func playSeeds(t *testing.T, run func(uint64, io.Writer) Result, usual uint64, branches []string, isBug218 func(Result) bool) {
	count := seedsOr(usual)
	var simulated time.Duration
	seedsWith, totals := map[string]int{}, map[string]int{}
	byLiars := map[uint64]error{}
	note := func(seed uint64, r Result) bool {
		simulated += r.Simulated
		if isBug218 != nil && isBug218(r) {
			byLiars[seed] = r.Violation
		} else if r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		for name, n := range r.Marks {
			seedsWith[name] += min(n, 1)
			totals[name] += n
		}
		return true
	}
	sweep(run, *firstSeed, count, note)
	if most := 2 + count/1000; uint64(len(byLiars)) > most {
		t.Errorf("bug 218 is too rare to explain more than %d of these: %v", most, byLiars)
	}
	for _, seed := range slices.Sorted(maps.Keys(byLiars)) {
		t.Logf("seed %d is within the limit on liars: %v", seed, byLiars[seed])
	}
	report := fmt.Sprintf("%d seeds, %v simulated", count, simulated.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		report += fmt.Sprintf("\n%8d seeds %12d times  %s", seedsWith[name], totals[name], name)
	}
	t.Log(report)
	for _, name := range branches {
		if count >= usual && seedsWith[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint32]bool{}
	for seed := range uint64(20) {
		var first, again bytes.Buffer
		a, b, untraced := Run(seed, &first), Run(seed, &again), Run(seed, nil)
		if !bytes.Equal(first.Bytes(), again.Bytes()) || a.Digest != b.Digest || a.Digest != untraced.Digest {
			t.Errorf("seed %d went three ways: digests %x, %x and %x", seed, a.Digest, b.Digest, untraced.Digest)
		}
		digests[a.Digest] = true
	}
	if len(digests) != 20 {
		t.Errorf("20 seeds made %d different runs", len(digests))
	}
}
