package edge

import (
	"container/heap"
	"time"

	"baton/internal/base/mono"
)

// timer calls expire at a time. The zero timer is stopped.
type timer struct {
	place  int // one more than its index in timers, or zero
	expire func()
}

func (t *timer) runs() bool { return t.place != 0 }

// timers is a heap of the timers that run, earliest first. A UE or a connection has a fixed number, which bounds it.
type timers []deadline

// deadline has its timer's time, so that a comparison waits for no UE's memory.
type deadline struct {
	at    mono.Time
	timer *timer
}

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timer.place, h[j].timer.place = i+1, j+1
}

// Push is only for heap.Interface. It would allocate, so after appends by itself.
func (h *timers) Push(d any) { *h = append(*h, d.(deadline)) }

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last].timer
	(*h)[last], *h = deadline{}, (*h)[:last]
	t.place = 0
	return t
}

// after starts t, or starts it again.
func (e *Edge) after(t *timer, d time.Duration, expire func()) {
	e.stop(t)
	e.timers = append(e.timers, deadline{e.now.Add(d), t})
	t.place, t.expire = len(e.timers), expire
	heap.Fix(&e.timers, t.place-1)
}

func (e *Edge) stop(t *timer) {
	if t.runs() {
		heap.Remove(&e.timers, t.place-1)
	}
	t.expire = nil
}

// nextTimer returns when the first timer is due.
func (e *Edge) nextTimer() mono.Time {
	if len(e.timers) == 0 {
		return mono.Never
	}
	return e.timers[0].at
}

// timersPerFlush bounds the timers that one Flush runs, so that voice never waits long behind them.
const timersPerFlush = 64

func (e *Edge) runTimers() {
	for left := timersPerFlush; left > 0 && e.nextTimer() <= e.now; left-- {
		heap.Pop(&e.timers).(*timer).expire()
	}
}
