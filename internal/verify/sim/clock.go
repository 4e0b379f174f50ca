package sim

import (
	"time"

	"baton/internal/base/mono"
)

const (
	ms     = time.Millisecond
	second = time.Second
	never  = time.Duration(mono.Never)

	// leastSleep is how long a loop takes to come round when it asks to run again at once.
	leastSleep = 20 * time.Microsecond

	// A run whose messages breed is ended at maxPerSecond events in a second, and maxPerLink more
	// for each link, which the mesh probes hard when every delay is erratic.
	maxPerSecond = 100_000
	maxPerLink   = 200
)

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

// agenda is true time, which no node can read, and a heap of what is yet to happen.
type agenda struct {
	now    time.Duration
	events []event
	added  uint64
	// patience multiplies the checker's limits on waiting, and on events in a second. It is 1 unless the product's timers are drawn.
	patience time.Duration

	countedUntil time.Duration
	counted      int
	probes       int // see maxPerLink
	replayed     int // events that the last replay may have added
}

func (a *agenda) after(d time.Duration, do func()) {
	a.added++
	e, i := event{a.now + d, a.added, do}, len(a.events)
	a.events = append(a.events, e)
	for ; i > 0 && e.before(&a.events[(i-1)/2]); i = (i - 1) / 2 {
		a.events[i] = a.events[(i-1)/2]
	}
	a.events[i] = e
}

// every calls do at that interval for as long as it returns true.
func (a *agenda) every(d time.Duration, do func() bool) {
	var tick func()
	tick = func() {
		if do() {
			a.after(d, tick)
		}
	}
	a.after(d, tick)
}

func (a *agenda) pop() event {
	h, n := a.events, len(a.events)-1
	first, last, i := h[0], h[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&last) {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = last
	h[n], a.events = event{}, h[:n]
	return first
}

// run lets that much time pass.
func (a *agenda) run(d time.Duration) {
	end := a.now + d
	for len(a.events) > 0 && a.events[0].at <= end {
		e := a.pop()
		a.now = e.at
		if a.now >= a.countedUntil {
			a.countedUntil, a.counted = a.now+second, 0
		}
		a.counted++
		if a.counted > int(a.patience)*(maxPerSecond+a.probes)+a.replayed {
			panic(&Violation{"runaway", a.now, "messages or timers are feeding on one another"})
		}
		e.do()
	}
	a.now = end
}

// await lets time pass until done holds, for at most limit, and reports whether it does.
func (a *agenda) await(limit time.Duration, done func() bool) bool {
	for end := a.now + a.patience*limit; !done(); a.run(50 * ms) {
		if a.now >= end {
			return false
		}
	}
	return true
}

// clock is one machine's monotonic clock.
type clock struct {
	agenda *agenda
	*setting
}

// setting is shared by all copies of a clock.
type setting struct{ offset, driftPPM time.Duration }

// setDrift changes the clock's rate from now on.
func (c clock) setDrift(ppm time.Duration) {
	before := c.read()
	c.driftPPM = ppm
	c.offset += before.Sub(c.read())
}

func (c clock) at(t time.Duration) mono.Time { return mono.Time(c.offset + t + t/1e3*c.driftPPM/1e3) }

func (c clock) read() mono.Time { return c.at(c.agenda.now) }

// alarm gives a loop its turns.
type alarm struct {
	clock     clock
	ring      func()
	due       time.Duration // in true time; zero when it is not set
	notBefore time.Duration // likewise
}

// trueTime returns when the alarm's clock will have reached t.
func (a *alarm) trueTime(t mono.Time) time.Duration {
	wait := t.Sub(a.clock.read())
	return a.clock.agenda.now + max(wait-time.Duration(float64(wait)*float64(a.clock.driftPPM)/float64(1e6+a.clock.driftPPM))+time.Microsecond, leastSleep)
}

// wake rings as soon as the loop allows.
func (a *alarm) wake() { a.ringAt(a.clock.agenda.now + time.Microsecond) }

// set rings by the time that the loop asked for.
func (a *alarm) set(next mono.Time) {
	if next != mono.Never {
		a.ringAt(a.trueTime(next))
	}
}

// sleep is set for a loop that takes no turn before notBefore, even if it is woken.
func (a *alarm) sleep(notBefore, next mono.Time) {
	a.notBefore = a.trueTime(notBefore)
	a.set(next)
}

func (a *alarm) ringAt(due time.Duration) {
	due = max(due, a.notBefore)
	if a.due != 0 && a.due <= due+leastSleep {
		return
	}
	a.due = due
	a.clock.agenda.after(due-a.clock.agenda.now, func() {
		if a.due == due {
			a.due = 0
			a.ring()
		}
	})
}
