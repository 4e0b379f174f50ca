package host

import (
	"sync/atomic"
	"time"

	"baton/internal/edge"
)

// To wake another thread costs tens of microseconds at both ends. So the loop runs its lanes itself, one after the other, until a step
// turns out to be long. Helpers then take the lanes that it has not come to. It never waits for a helper that has not begun.
const (
	// Each thread of a step has workPerThread at least.
	workPerThread = 400 * time.Microsecond
	// uesPerLane is about what one loop can move in a second.
	uesPerLane = 4096
)

// crew implements edge.Crew.
type crew struct {
	calls  chan *shift // has room for one for each helper
	usual  [edge.Steps]time.Duration
	shifts uint64 // for which it has called helpers
}

// shift is one step's jobs.
type shift struct {
	do         func(job int)
	jobs       int32
	next, left atomic.Int32
	took       atomic.Int64 // by all threads
	done       chan struct{}
}

func newCrew(helpers int) *crew {
	c := &crew{calls: make(chan *shift, helpers)}
	for range helpers {
		go func() {
			for s := range c.calls {
				s.work()
			}
		}()
	}
	return c
}

func (c *crew) dismiss() { close(c.calls) }

// Run implements edge.Crew. It goes by the step's usual length, or else by the jobs that it has done so far.
func (c *crew) Run(step edge.Step, jobs int, do func(job int)) {
	began, took := time.Now(), time.Duration(0)
	for job, ahead := 0, c.usual[step]; job < jobs; job++ {
		if helpers := min(int(ahead/workPerThread), jobs-job) - 1; helpers > 0 && cap(c.calls) > 0 {
			took += c.share(job, jobs, helpers, do)
			break
		}
		do(job)
		took = time.Since(began)
		ahead = took * time.Duration(jobs-job-1) / time.Duration(job+1)
	}
	c.usual[step] = min(took, (c.usual[step]+took)/2) // one long step says little of the next
}

// share does the jobs from first on with some helpers, and returns how long they have taken in all.
func (c *crew) share(first, jobs, helpers int, do func(job int)) time.Duration {
	s := &shift{do: do, jobs: int32(jobs), done: make(chan struct{})}
	s.next.Store(int32(first))
	s.left.Store(int32(jobs - first))
	c.shifts++
	for range min(helpers, cap(c.calls)-len(c.calls)) {
		c.calls <- s
	}
	s.work()
	<-s.done
	return time.Duration(s.took.Load())
}

func (s *shift) work() {
	for job := s.next.Add(1) - 1; job < s.jobs; job = s.next.Add(1) - 1 {
		began := time.Now()
		s.do(int(job))
		s.took.Add(int64(time.Since(began)))
		if s.left.Add(-1) == 0 {
			close(s.done)
		}
	}
}
