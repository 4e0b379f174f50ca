package host

import (
	"sync/atomic"
	"time"

	"baton/internal/base/cpu"
	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/records"
)

// To wake another thread costs tens of microseconds at both ends. So the loop runs its lanes itself, one after the other, until a step
// turns out to be long. Helpers then take the lanes that it has not come to, each the same ones if it can, since those are in its cache.
// The loop never waits for a helper that has not begun.
//
// Each thread sleeps on one of some cpu.Bells. Go's scheduler would wake the helpers one by one, and move the loop to the thread of the last.
// A loop whose packets are late has no time to wake them for each step. They then linger, each for as long as it has worked.
const (
	// Each thread of a step has so much work at least: while packets are late or signalling waits, while helpers linger, and otherwise.
	// A lane's work costs more on a thread that has just woken, so it is shared only as far as a short step is worth that.
	workPerThread, workInHaste, workAtEase = 400 * time.Microsecond, 100 * time.Microsecond, 2 * time.Millisecond
	// The loop looks for the end of the last job for lingerFor before it sleeps.
	lingerFor = 200 * time.Microsecond
	// No thread lingers longer than mostLinger, and none at all once packets have been in time for urgentFor.
	mostLinger, urgentFor = 4 * time.Millisecond, 250 * time.Millisecond
	// With fewer than urgentCalls, packets are late for want of processors, which lingering would take too.
	urgentCalls = records.Lanes * uesPerLane
	// But a wait of stalledAfter leaves manyCalls a backlog, on a machine that is slow to wake a thread.
	stalledAfter = 30 * time.Millisecond
	// firstFrameTakes is how long a lane needs for that of a call which it has restored.
	firstFrameTakes = 10 * time.Microsecond
	// A UE has its lane before it calls, and all may call at once. The calls of uesPerLane then make about workPerThread in a turn.
	uesPerLane = 512
)

// crew implements edge.Crew, for one job of each lane at most.
type crew struct {
	helpers   int
	bells     cpu.Bells // by thread, of which the loop is the first
	present   atomic.Pointer[shift]
	dismissed atomic.Bool
	usual     [edge.Steps]time.Duration // for each unit of its size
	least     time.Duration             // one of those three
	urgent    bool
	lateAt    mono.Time // when a packet of urgentCalls last was, or the loop last stalled
	shifts    uint64    // for which it has called helpers
}

// shift is one step's jobs.
type shift struct {
	step          edge.Step
	size          int
	do            func(job int)
	jobs, threads int
	urgent        bool
	taken         [records.Lanes]atomic.Bool
	left          atomic.Int32
	took          atomic.Int64 // by all threads
}

func newCrew(helpers int) *crew {
	c := &crew{helpers: helpers, least: workInHaste}
	c.present.Store(&shift{threads: 1})
	c.usual[edge.Restoring], c.usual[edge.Carrying] = records.Lanes*workPerThread, firstFrameTakes // every call waits for the first of each
	for i := range helpers {
		go c.help(i + 1)
	}
	return c
}

func (c *crew) help(thread int) {
	for earned := time.Duration(0); !c.dismissed.Load(); c.bells.Wait(thread) {
		s, began := c.present.Load(), time.Now()
		if s.work(thread) {
			c.bells.Ring(0, 1)
		}
		if s.urgent {
			earned = min(earned+2*time.Since(began), mostLinger)
			earned = max(earned-c.bells.Linger(thread, earned), 0)
		}
	}
}

func (c *crew) dismiss() {
	c.dismissed.Store(true)
	c.bells.Ring(1, c.helpers)
}

// noteWait precedes heed. It takes the longest that a packet of the turn has waited.
func (c *crew) noteWait(now mono.Time, waited time.Duration, calls int) {
	if waited >= stalledAfter && calls >= manyCalls {
		c.lateAt = now
	}
}

// heed takes how the edge is, once a turn has read its packets. Each step of a call's handover counts as signalling that waits.
func (c *crew) heed(now mono.Time, late, signallingWaits bool, calls int) {
	if late && calls >= urgentCalls {
		c.lateAt = now
	}
	switch c.urgent = now.Sub(c.lateAt) < urgentFor; {
	case c.urgent:
		c.least = workInHaste
	case late || signallingWaits:
		c.least = workPerThread
	default:
		c.least = workAtEase
	}
}

// Run implements edge.Crew. It goes by the step's usual length, or else by the jobs that it has done so far.
func (c *crew) Run(step edge.Step, jobs, size int, do func(job int)) {
	began, took := time.Now(), time.Duration(0)
	for job, ahead := 0, c.usual[step]*time.Duration(size); job < jobs; job++ {
		if threads := c.threadsFor(jobs-job, ahead); threads > 1 {
			c.open(&shift{do: do, jobs: jobs, threads: threads}, job, threads-1)
			took += c.finish()
			break
		}
		do(job)
		took = time.Since(began)
		ahead = took * time.Duration(jobs-job-1) / time.Duration(job+1)
	}
	c.note(step, size, took)
}

// Start implements edge.Crew. One more helper, if it has one, stands in for the loop.
func (c *crew) Start(step edge.Step, jobs, size int, do func(job int)) {
	threads := c.threadsFor(jobs, c.usual[step]*time.Duration(size))
	c.open(&shift{step: step, size: size, do: do, jobs: jobs, threads: threads}, 0, min(threads, c.helpers))
}

// Finish implements edge.Crew.
func (c *crew) Finish() {
	s := c.present.Load()
	c.note(s.step, s.size, c.finish())
}

// finish does the loop's part of the shift, and returns how long all parts have taken.
func (c *crew) finish() time.Duration {
	s := c.present.Load()
	if !s.work(0) {
		c.join(s)
	}
	return time.Duration(s.took.Load())
}

func (c *crew) note(step edge.Step, size int, took time.Duration) {
	took /= time.Duration(size)
	c.usual[step] = min(took, (c.usual[step]+took)/2) // one long step says little of the next
}

// threadsFor leaves out any that would not shorten the step: five threads take as long over eight jobs as four do.
func (c *crew) threadsFor(jobs int, work time.Duration) int {
	threads := max(min(int(work/c.least), jobs, c.helpers+1), 1)
	rounds := (jobs + threads - 1) / threads
	return (jobs + rounds - 1) / rounds
}

// open offers the jobs from first on to so many helpers.
func (c *crew) open(s *shift, first, helpers int) {
	for job := range first {
		s.taken[job].Store(true)
	}
	s.urgent = c.urgent
	s.left.Store(int32(s.jobs - first))
	c.present.Store(s)
	c.shifts++
	c.bells.Ring(1, helpers)
}

// join waits for the helper that ends the shift.
func (c *crew) join(s *shift) {
	if s.urgent {
		c.bells.Linger(0, mostLinger)
	}
	for began := time.Now(); s.left.Load() > 0 && time.Since(began) < lingerFor; {
	}
	c.bells.Wait(0)
}

// work does a thread's own jobs, and then those that are left, from the thread that wakes last. It reports whether it has ended the shift.
func (s *shift) work(thread int) (ended bool) {
	for job := thread % s.threads; job < s.jobs; job += s.threads {
		ended = s.try(job) || ended
	}
	for job := s.jobs - 1; job >= 0 && !ended; job-- {
		ended = s.try(job)
	}
	return ended
}

func (s *shift) try(job int) (ended bool) {
	if s.taken[job].Load() || s.taken[job].Swap(true) {
		return false
	}
	began := time.Now()
	s.do(job)
	s.took.Add(int64(time.Since(began)))
	return s.left.Add(-1) == 0
}
