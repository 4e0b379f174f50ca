package triage

import (
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
)

const (
	window = 20 * time.Millisecond
	// With fewer packets than this in a window, a loop is slow for some reason that shedding would not cure.
	leastPackets = 200

	// A queue stands if no turn of a window found less than this in it. It takes a longer one to shed an established call.
	standing     = 15 * time.Millisecond
	standingLong = 30 * time.Millisecond
	// One that has shrunk by draining since the last window will empty by itself, as after a stall.
	draining = 2 * time.Millisecond
	// settle is how long the packets that are under way take to show the effect of a rise.
	settle = 60 * time.Millisecond

	// The level falls by one in each window for each roomPercent of its time that the busiest loop has to spare.
	roomPercent = 15
	// With less than half of that, a process that has shed all its second legs refuses new calls.
	tightPercent = roomPercent / 2
	// It lets new calls in one rank at a time, unless it has ampleRoom. More at once would overfill it, and all be refused again.
	admitEvery = 250 * time.Millisecond
	ampleRoom  = 75
	// Each rise among the established calls sheds one in shedOneIn of those that are left, down to the last few ranks.
	shedOneIn = 5
	highest   = unshed - 2
)

// Governor sets the level of a process. Any goroutine may call its methods. The zero Governor sheds nothing.
type Governor struct {
	level atomic.Uint32

	mutex               sync.Mutex
	raisedAt, loweredAt mono.Time
	leastRoom           int // of any loop, since loweredAt
	countedAt           mono.Time
	above               [len(thresholds)]time.Duration
}

// thresholds are the levels above which time is counted, by counter.
var thresholds = [...]struct {
	counter string
	level   Level
}{{"overloaded_milliseconds", Data}, {"refusing_calls_milliseconds", NewCalls}, {"shedding_calls_milliseconds", Established}}

// Level returns the present level.
func (g *Governor) Level() Level { return Level(g.level.Load()) }

// Counters adds how long the process has been shedding anything, new calls, and established calls.
func (g *Governor) Counters(byName map[string]uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for i, t := range thresholds {
		byName[t.counter] += uint64(g.above[i].Milliseconds())
	}
}

// Gauge follows one loop's queue for a Governor.
type Gauge struct {
	since       mono.Time
	queue, last time.Duration // the least in this window, and in the one before
	spare       time.Duration
	packets     int
}

// Turn takes a turn of the loop: how much longer than it should its oldest datagram
// had waited, how many packets it read, and how long the loop will now sleep at least.
func (q *Gauge) Turn(g *Governor, now mono.Time, queue time.Duration, packets int, spare time.Duration) {
	q.queue, q.packets, q.spare = min(q.queue, queue), q.packets+packets, q.spare+max(spare, 0)
	span := now.Sub(q.since)
	if span < window {
		return
	}
	room := int(100 * q.spare / span)
	if time.Duration(q.packets)*window < leastPackets*span {
		q.queue, room = 0, 100
	}
	stood := q.queue
	if q.last < standing || q.queue < q.last-draining {
		stood = 0
	}
	if q.queue >= standing {
		room = 0
	}
	if stood >= standing || g.Level() != 0 {
		g.adjust(now, stood, room)
	}
	*q = Gauge{since: now, queue: time.Hour, last: q.queue}
}

// adjust takes one loop's window: the queue that stood throughout and is not draining, and the share of its time that it had to spare.
func (g *Governor) adjust(now mono.Time, stood time.Duration, room int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	level := g.Level()
	for i, t := range thresholds {
		if level > t.level {
			g.above[i] += max(now.Sub(g.countedAt), 0)
		}
	}
	g.countedAt, g.leastRoom = max(g.countedAt, now), min(g.leastRoom, room)
	switch raised := level.raised(stood, room); {
	case now.Sub(g.raisedAt) < settle:
	case raised > level:
		level, g.raisedAt, g.loweredAt, g.leastRoom = raised, now, now, 0
	case now.Sub(g.loweredAt) >= level.fallsEvery(g.leastRoom):
		level, g.loweredAt, g.leastRoom = level.lowered(now.Sub(g.loweredAt), g.leastRoom), now, 100
	}
	g.level.Store(uint32(level))
}

// raised returns the level that a loop's queue and room call for. A long queue passes quickly through what costs no call.
func (l Level) raised(stood time.Duration, room int) Level {
	switch {
	case l >= Established && stood >= standingLong:
		return min(l+max((unshed-l)/shedOneIn, 1), highest)
	case l >= Established:
		return l
	case l >= NewCalls && room < tightPercent:
		return Established
	case stood >= standingLong:
		return NewCalls
	case stood >= standing:
		return min(l+SecondLegs*3/4, NewCalls)
	}
	return l
}

func (l Level) admits(room int) bool { return l > NewCalls && l <= Established && room < ampleRoom }

// fallsEvery is at least long enough for every loop to have had its say.
func (l Level) fallsEvery(room int) time.Duration {
	if l.admits(room) {
		return admitEvery
	}
	return 2 * window
}

// lowered returns the level after a time in which every loop had that much room.
func (l Level) lowered(after time.Duration, room int) Level {
	steps, floor := int(after/window)*(room/roomPercent), Data
	switch {
	case l.admits(room):
		floor = l - 1
	case l > Established:
		floor = Established
	}
	return Level(max(int(l)-steps, int(floor)))
}
