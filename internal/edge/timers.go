package edge

import (
	"container/heap"
	"time"

	"baton/internal/base/mono"
)

// timer calls expire at a time. The zero timer is stopped.
type timer struct {
	place  int32 // one more than its index in timers, or zero
	prompt bool  // those are the Edge's promptTimers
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
	h[i].timer.place, h[j].timer.place = int32(i+1), int32(j+1)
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

// next returns when the first is due.
func (h timers) next() mono.Time {
	if len(h) == 0 {
		return mono.Never
	}
	return h[0].at
}

// timersPerFlush bounds the timers of a heap that one Flush runs, so that voice never waits long behind them.
const timersPerFlush = 64

func (h *timers) run(now mono.Time) {
	for left := timersPerFlush; left > 0 && h.next() <= now; left-- {
		heap.Pop(h).(*timer).expire()
	}
}

// after starts t, or starts it again. It may run seconds late at an edge that is short of time.
func (e *Edge) after(t *timer, d time.Duration, expire func()) { e.start(t, d, expire, false) }

// promptly is after for a timer that keeps a promise. It runs also in a turn that yields, and waits behind no other kind.
func (e *Edge) promptly(t *timer, d time.Duration, expire func()) { e.start(t, d, expire, true) }

func (e *Edge) start(t *timer, d time.Duration, expire func(), prompt bool) {
	e.stop(t)
	t.prompt, t.expire = prompt, expire
	h := e.heapOf(t)
	*h = append(*h, deadline{e.now.Add(d), t})
	t.place = int32(len(*h))
	heap.Fix(h, len(*h)-1)
}

func (e *Edge) stop(t *timer) {
	if t.runs() {
		heap.Remove(e.heapOf(t), int(t.place-1))
	}
	t.expire = nil
}

func (e *Edge) heapOf(t *timer) *timers {
	if t.prompt {
		return &e.promptTimers
	}
	return &e.timers
}
