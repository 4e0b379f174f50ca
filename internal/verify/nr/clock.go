package nr

import (
	"container/heap"
	"time"

	"baton/internal/base/mono"
)

// Agenda is functions that wait for their time. Those that are due together run in the order they were added.
type Agenda struct {
	entries entries
	added   uint64
}

// Add has f run at a time.
func (a *Agenda) Add(at mono.Time, f func()) {
	a.added++
	heap.Push(&a.entries, entry{at, a.added, f})
}

// Next returns when the first function is due, or mono.Never.
func (a *Agenda) Next() mono.Time {
	if len(a.entries) == 0 {
		return mono.Never
	}
	return a.entries[0].at
}

// Run calls the functions that are due.
func (a *Agenda) Run(now mono.Time) {
	for a.Next() <= now {
		heap.Pop(&a.entries).(entry).f()
	}
}

type entry struct {
	at    mono.Time
	order uint64
	f     func()
}

// entries is a heap.Interface, earliest first.
type entries []entry

func (e entries) Len() int      { return len(e) }
func (e entries) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *entries) Push(x any)   { *e = append(*e, x.(entry)) }

func (e entries) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *entries) Pop() any {
	end := len(*e) - 1
	last := (*e)[end]
	(*e)[end] = entry{}
	*e = (*e)[:end]
	return last
}

// Loop is a Clock in real time, and the one goroutine on which its Network's gNBs and UEs run.
type Loop struct {
	work chan func()
	done chan struct{}
	// later is only touched by the loop's goroutine. One timer serves all of it, since timers of their own would race, and the radio would then reorder.
	later Agenda
}

// NewLoop starts a Loop.
func NewLoop() *Loop {
	l := &Loop{work: make(chan func(), 4096), done: make(chan struct{})}
	go l.run()
	return l
}

func (l *Loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for armed := mono.Never; ; {
		select {
		case f := <-l.work:
			f()
		case <-timer.C:
			armed = mono.Never
		case <-l.done:
			return
		}
		l.later.Run(mono.Now())
		if next := l.later.Next(); next < armed {
			armed = next
			timer.Reset(next.Sub(mono.Now()))
		}
	}
}

// Post has the loop run f. It is for other goroutines, and waits while the loop is far behind.
func (l *Loop) Post(f func()) {
	select {
	case l.work <- f:
	case <-l.done:
	}
}

// Do is Post that waits until f has run, or the loop has stopped.
func (l *Loop) Do(f func()) {
	ran := make(chan struct{})
	l.Post(func() {
		defer close(ran)
		f()
	})
	select {
	case <-ran:
	case <-l.done:
	}
}

// After implements Clock, for code that runs on the loop.
func (l *Loop) After(d time.Duration, f func()) { l.later.Add(mono.Now().Add(d), f) }

// Stop ends the loop.
func (l *Loop) Stop() { close(l.done) }
