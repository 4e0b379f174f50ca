package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seedCount = flag.Uint64("seeds", 400, "how many seeds TestSeeds runs")
	firstSeed = flag.Uint64("first", 1, "the first of them")
	traced    = flag.Bool("steps", false, "print every step; for one seed or one test at a time")
)

// sweep runs seeds on every processor, and gives each result to note, one at a time.
func sweep(first, count uint64, note func(seed uint64, r Result) (more bool)) {
	var (
		next    atomic.Uint64
		stop    atomic.Bool
		mu      sync.Mutex
		workers sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && !stop.Load(); i = next.Add(1) - 1 {
				r := Run(first+i, steps())
				mu.Lock()
				if !note(first+i, r) {
					stop.Store(true)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

func steps() io.Writer {
	if *traced {
		return os.Stdout
	}
	return nil
}

func TestSeeds(t *testing.T) {
	var simulated time.Duration
	seedsWith, totals := map[string]int{}, map[string]int{}
	sweep(*firstSeed, *seedCount, func(seed uint64, r Result) bool {
		if simulated += r.Simulated; r.Violation != nil {
			t.Errorf("seed %d: %v", seed, r.Violation)
		}
		for name, n := range r.Marks {
			seedsWith[name] += min(n, 1)
			totals[name] += n
		}
		return true
	})
	report := fmt.Sprintf("%d seeds, %v simulated", *seedCount, simulated.Round(time.Second))
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		report += fmt.Sprintf("\n%8d seeds %12d times  %s", seedsWith[name], totals[name], name)
	}
	t.Log(report)
}
