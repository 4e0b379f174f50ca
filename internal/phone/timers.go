package phone

import (
	"cmp"
	"time"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/table"
)

const (
	// timerBatches bounds the timers that one Flush runs, so that voice never waits long behind them.
	timerBatches = 8
	// Every idle phone has timers seconds or minutes off. Those have a heap of their own, so that the calls' stays in the cache.
	farOff = 2 * time.Second
)

// alarms are the entries that a phone is known to have in timers, or mono.Never.
type alarms struct {
	first, last mono.Time
	due         mono.Time // the earliest that has been given to wake since the phone's last step
}

var noAlarms = alarms{mono.Never, mono.Never, mono.Never}

type timer struct {
	at    mono.Time
	phone *phone
}

// timers wakes the phones of a Beam. An entry is never removed early: a step that comes too soon does nothing.
//
// Invariant: a heap has an entry for each phone at its alarms.first, unless that is mono.Never.
type timers struct {
	near, far heap
	due       []timer // and about to run
}

func (t *timers) soonest() *heap {
	if t.far.next() < t.near.next() {
		return &t.far
	}
	return &t.near
}

// wake has step called at that time, or sooner.
func (p *phone) wake(at mono.Time) {
	p.alarms.due = min(p.alarms.due, at)
	p.remind(at)
}

// remind is wake for the times that ring can read back: of the report, the wallet's tick, and the watch on the core. Those move often.
func (p *phone) remind(at mono.Time) { p.timers.set(p.now, p, at) }

// ring follows a phone's timer. One that finds nothing due ends no interval.
func (p *phone) ring() {
	next := min(p.alarms.due, cmp.Or(p.usage.reportAt, mono.Never), cmp.Or(p.wallet.closeAt, mono.Never))
	if !p.inInterval || p.now >= next || p.probeIsDue() {
		p.step()
		return
	}
	p.remind(min(next, p.contactAt()))
	p.watchCore()
}

// set adds an entry for a phone, unless it has one that is as early.
func (t *timers) set(now mono.Time, p *phone, at mono.Time) {
	a := &p.alarms
	if at >= a.first {
		return
	}
	a.first = at
	if a.last == mono.Never {
		a.last = at
	}
	h := &t.near
	if at.Sub(now) > farOff {
		h = &t.far
	}
	h.push(timer{at, p})
}

// run steps the phones that are due, and returns when more will be.
func (t *timers) run(now mono.Time) mono.Time {
	for range timerBatches {
		t.due = t.due[:0]
		for h := t.soonest(); h.next() <= now && len(t.due) < table.BatchSize; h = t.soonest() {
			t.due = append(t.due, h.pop())
		}
		if len(t.due) == 0 {
			break
		}
		for i, entry := range t.due {
			memory.Ahead(i, len(t.due), timerLinks, 2, t.prefetch)
			a := &entry.phone.alarms
			if entry.at == a.last {
				a.last = mono.Never
			}
			if entry.at == a.first {
				a.first = a.last // it serves for any later time too, so the heaps do not fill with those
				entry.phone.ring()
			}
		}
	}
	return t.soonest().next()
}

// heap is a binary heap. container/heap would allocate for every entry.
type heap []timer

func (h heap) next() mono.Time {
	if len(h) == 0 {
		return mono.Never
	}
	return h[0].at
}

func (h *heap) push(t timer) {
	*h = append(*h, t)
	s, i := *h, len(*h)-1
	for ; i > 0 && s[(i-1)/2].at > t.at; i = (i - 1) / 2 {
		s[i] = s[(i-1)/2]
	}
	s[i] = t
}

func (h *heap) pop() timer {
	s, n := *h, len(*h)-1
	first, last, i := s[0], s[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && s[child+1].at < s[child].at {
			child++
		}
		if s[child].at >= last.at {
			break
		}
		s[i], i = s[child], child
	}
	s[i], *h = last, s[:n]
	return first
}
