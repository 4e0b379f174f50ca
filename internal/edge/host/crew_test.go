package host

import (
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
)

func TestACrewDoesEachJobOnceWithAnyNumberOfHelpers(t *testing.T) {
	for helpers := range 4 {
		c := newCrew(helpers)
		for round := range 200 {
			done := make([]int, 1+round%8)
			c.usual[edge.Carrying], c.urgent = workPerThread*8, round%3 == 0
			if do := func(job int) { done[job]++ }; round%5 == 0 {
				c.Start(edge.Carrying, len(done), 1, do)
				c.Finish()
			} else {
				c.Run(edge.Carrying, len(done), 1, do)
			}
			if slices.Min(done) != 1 || slices.Max(done) != 1 {
				t.Fatalf("with %d helpers the jobs are done %v times", helpers, done)
			}
		}
		c.dismiss()
	}
}

func TestAStepHasNoThreadThatWouldNotShortenIt(t *testing.T) {
	c := &crew{helpers: 7, least: workPerThread}
	for shares, want := range []int{1, 1, 2, 3, 4, 4, 4, 4, 8, 8} {
		if got := c.threadsFor(8, time.Duration(shares)*workPerThread); got != want {
			t.Errorf("%d shares of work get %d threads, not %d", shares, got, want)
		}
	}
}

func TestAStepIsSharedFurtherTheMoreItsLengthMatters(t *testing.T) {
	c, now := &crew{helpers: 7}, mono.Time(time.Hour)
	for _, each := range []struct {
		late, signallingWaits bool
		calls, threads        int
		lingers               bool
	}{
		{false, false, urgentCalls, 1, false}, {false, true, urgentCalls, 4, false}, {true, false, urgentCalls - 1, 4, false},
		{true, false, urgentCalls, 8, true}, {false, false, urgentCalls, 8, true}, {false, false, urgentCalls, 1, false},
	} {
		now = now.Add(urgentFor / 2)
		c.heed(now, each.late, each.signallingWaits, each.calls)
		if got := c.threadsFor(8, 4*workPerThread); got != each.threads || c.urgent != each.lingers {
			t.Errorf("%+v has %d threads, and lingering is %v", each, got, c.urgent)
		}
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

func TestHelpersLingerAfterAStallOnlyForManyCalls(t *testing.T) {
	for _, each := range []struct {
		waited  time.Duration
		calls   int
		lingers bool
	}{{stalledAfter, manyCalls, true}, {stalledAfter, manyCalls / 2, false}, {lateAfter, manyCalls, false}} {
		c, now := new(crew), mono.Time(time.Hour)
		c.noteWait(now, each.waited, each.calls)
		if c.heed(now, true, false, each.calls); c.urgent != each.lingers {
			t.Errorf("%+v", each)
		}
	}
}
