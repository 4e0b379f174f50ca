package host

import (
	"slices"
	"sync"
	"testing"

	"baton/internal/edge"
)

func TestACrewDoesEachJobOnceWithAnyNumberOfHelpers(t *testing.T) {
	for helpers := range 4 {
		c := newCrew(helpers)
		for round := range 200 {
			done := make([]int, 1+round%8)
			c.usual[edge.Carrying] = workPerThread * 8
			c.Run(edge.Carrying, len(done), 1, func(job int) { done[job]++ })
			if slices.Min(done) != 1 || slices.Max(done) != 1 {
				t.Fatalf("with %d helpers the jobs are done %v times", helpers, done)
			}
		}
		c.dismiss()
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
