package phone

import (
	"cmp"
	"slices"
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
	// mostWatches bounds those that each Flush looks at.
	mostWatches = 8192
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
	watches   []watch
}

// watch is a timer that the next word from a shard makes needless. After a stall of its edge every call has one, and that word
// is already in the socket. So they stay out of the heaps, and go without a look at their phones.
type watch struct {
	timer
	shard   *shardView
	heardAt mono.Time
}

// remindIfSilent is remind, unless the phone's shard is heard first.
func (p *phone) remindIfSilent(at mono.Time) {
	if a := p.monitor.shard(p.node.Shard()); p.relayed == nil || !p.timers.addWatch(watch{timer{at, p}, a, a.heardAt}) {
		p.remind(at)
	}
}

// addWatch reports whether there was room.
func (t *timers) addWatch(w watch) bool {
	if len(t.watches) == mostWatches {
		return false
	}
	t.watches = append(t.watches, w)
	return true
}

// runWatches sets the timers of those that are due, and returns when more will be.
func (t *timers) runWatches(now mono.Time) (next mono.Time) {
	next = mono.Never
	t.watches = slices.DeleteFunc(t.watches, func(w watch) bool {
		switch {
		case w.shard.heardAt != w.heardAt:
		case w.at <= now:
			w.phone.remind(w.at)
		default:
			next = min(next, w.at)
			return false
		}
		return true
	})
	return next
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
	t.runWatches(now)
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
	watchAt := t.runWatches(now) // the steps may have added some
	return min(watchAt, t.soonest().next())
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
