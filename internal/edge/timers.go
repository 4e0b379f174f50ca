package edge

import (
	"container/heap"
	"time"

	"baton/internal/base/mono"
)

// timer calls expire at a time. The zero timer is stopped.
type timer struct {
	at     mono.Time
	place  int // one more than its index in timers, or zero
	expire func()
}

func (t *timer) runs() bool { return t.place != 0 }

// timers is a heap of the timers that run, earliest first. A UE or a connection has a fixed number, which bounds it.
type timers []*timer

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *timers) Push(t any) {
	*h = append(*h, t.(*timer))
	t.(*timer).place = len(*h)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	t.place = 0
	return t
}

// after starts t, or starts it again.
func (e *Edge) after(t *timer, d time.Duration, expire func()) {
	e.stop(t)
	t.at, t.expire = e.now.Add(d), expire
	heap.Push(&e.timers, t)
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
