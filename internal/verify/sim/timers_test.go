package sim

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/verify/sim/timers"
)

const (
	usualTimerSeeds = 60
	// seedPatience ends a seed in which a loop never returns.
	seedPatience = 10 * time.Minute
)

// TestTimers is TestSeeds with the timers of the packet path drawn from a tenth to ten times their values.
// It builds the binary in which they can be, unless it is that binary, and runs it once for each seed.
func TestTimers(t *testing.T) {
	if seed, err := strconv.ParseUint(os.Getenv(timers.SeedVariable), 10, 64); err == nil {
		playWithTimers(t, seed)
		return
	}
	binary := os.Args[0]
	if timers.Count() == 0 {
		binary = filepath.Join(t.TempDir(), "timers.test")
		if out, err := exec.CommandContext(t.Context(), "go", "run", "./timers/rewrite", binary).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	count := seedsOr(usualTimerSeeds)
	eachSeed(*firstSeed, count, func(seed uint64) bool {
		ctx, cancel := context.WithTimeout(t.Context(), seedPatience)
		defer cancel()
		child := exec.CommandContext(ctx, binary, "-test.run=^TestTimers$", fmt.Sprint("-steps=", *traced))
		child.Env = append(os.Environ(), fmt.Sprint(timers.SeedVariable, "=", seed), "GOMAXPROCS=1")
		var out strings.Builder
		if child.Stdout, child.Stderr = &out, &out; *traced {
			child.Stdout = os.Stdout
		}
		if err := child.Run(); err != nil {
			_, why, _ := strings.Cut(strings.TrimSuffix(out.String(), "FAIL\n"), "\n")
			t.Errorf("seed %d: %s (%v)", seed, strings.TrimSpace(why), err)
		}
		return true
	})
	t.Logf("%d seeds", count)
}

func playWithTimers(t *testing.T, seed uint64) {
	const fewest = 50
	if timers.Count() < fewest {
		t.Fatalf("only %d timers were found", timers.Count())
	}
	if r := Run(seed, steps()); r.Violation != nil {
		t.Error(r.Violation)
	}
}
