package triage

import (
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
)

const (
	// settle is how long the packets that are under way take to show the effect of a rise.
	settle = 60 * time.Millisecond
	// Established calls are shed only when a loop has been losing packets for losingFor, or a long queue has stood for crowdedFor.
	// A shorter spell, such as a garbage collection, costs each call some delay and drops none.
	losingFor  = 120 * time.Millisecond
	crowdedFor = 600 * time.Millisecond
	// Each such rise sheds most of the share that is being lost, within these bounds, down to the last few ranks.
	// Dropping a packet takes time too, so that share is more than the excess.
	leastShedPercent, mostShedPercent = 8, 50
	highest                           = unshed - 2

	// The level falls by one every fallEvery for each roomPercent of its time that the busiest loop has to spare.
	fallEvery   = 3 * window
	roomPercent = 15
	// With less than half of that, a process that has shed all its second legs refuses new calls.
	tightPercent = roomPercent / 2
	// It lets new calls in one rank at a time, unless it has ampleRoom. More at once would overfill it, and all be refused again.
	admitEvery = 250 * time.Millisecond
	ampleRoom  = 75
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

// adjust takes what one loop has found in a window.
func (g *Governor) adjust(now mono.Time, r reading) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	level := g.Level()
	for i, t := range thresholds {
		if level > t.level {
			g.above[i] += max(now.Sub(g.countedAt), 0)
		}
	}
	g.countedAt, g.leastRoom = max(g.countedAt, now), min(g.leastRoom, r.room)
	switch raised := level.raised(r); {
	case now.Sub(g.raisedAt) < settle:
	case raised > level:
		level, g.raisedAt, g.loweredAt, g.leastRoom = raised, now, now, 0
	case now.Sub(g.loweredAt) >= level.fallsEvery(g.leastRoom):
		level, g.loweredAt, g.leastRoom = level.lowered(now.Sub(g.loweredAt), g.leastRoom), now, 100
	}
	g.level.Store(uint32(level))
}

// raised returns the level that a loop's reading calls for. A long queue passes quickly through what costs no call.
func (l Level) raised(r reading) Level {
	switch {
	case l >= Established && (r.losing >= losingFor && r.lostPercent > 0 || r.crowded >= crowdedFor && r.stood > 0):
		percent := min(max(r.lostPercent*3/4, leastShedPercent), mostShedPercent)
		return min(l+Level(max(int(unshed-l)*percent/100, 1)), highest)
	case l >= Established:
		return l
	case l >= NewCalls && r.room < tightPercent:
		return Established
	case r.stood >= 2*standing:
		return NewCalls
	case r.stood >= standing:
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
	return fallEvery
}

// lowered returns the level after a time in which every loop had that much room.
func (l Level) lowered(after time.Duration, room int) Level {
	steps, floor := int(after/fallEvery)*(room/roomPercent), Data
	switch {
	case l.admits(room):
		floor = l - 1
	case l > Established: // calls that it has shed too hastily can be saved only for a moment
		steps, floor = 3*steps, Established
	}
	return Level(max(int(l)-steps, int(floor)))
}
