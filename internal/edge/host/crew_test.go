package host

import (
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/base/cpu"
	"baton/internal/edge"
)

func TestACrewDoesEachJobOnceWithAnyNumberOfHelpers(t *testing.T) {
	for helpers := range 4 {
		c := newCrew(helpers)
		for round := range 200 {
			done := make([]int, 1+round%8)
			c.usual[edge.Carrying], c.urgent = workPerThread*8, round%3 == 0
			c.Run(edge.Carrying, len(done), 1, func(job int) { done[job]++ })
			if slices.Min(done) != 1 || slices.Max(done) != 1 {
				t.Fatalf("with %d helpers the jobs are done %v times", helpers, done)
			}
		}
		c.dismiss()
	}
}

func TestAStepHasNoThreadThatWouldNotShortenIt(t *testing.T) {
	c := &crew{helpers: make([]cpu.Bell, 7)}
	for shares, want := range []int{1, 1, 2, 3, 4, 4, 4, 4, 8, 8} {
		if got := c.threadsFor(8, time.Duration(shares)*workPerThread); got != want {
			t.Errorf("%d shares of work get %d threads, not %d", shares, got, want)
		}
	}
	if c.hastens = true; c.threadsFor(8, 2*workPerThread) != 8 {
		t.Error("a loop that is short of time uses no more")
	}
}

// Each job waits for all the others, so this ends only if they run side by side.
func TestALongStepIsShared(t *testing.T) {
	const jobs = 4
	c := newCrew(jobs - 1)
	defer c.dismiss()
	var begun sync.WaitGroup
	begun.Add(jobs)
	c.usual[edge.Signalling] = workPerThread * jobs
	c.Run(edge.Signalling, jobs, 1, func(int) {
		begun.Done()
		begun.Wait()
	})
}
