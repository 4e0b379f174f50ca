package triage

import (
	"math"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
)

const (
	// A process sheds what takes it over fullLoad. It takes new calls, and takes back what it has shed, up to easyLoad.
	fullLoad, easyLoad = 0.95, 0.88
	// drownedLoad is the least that a drowning loop is taken to have.
	drownedLoad = 1.25
	// regainPerWindow is how fast a level that sheds calls falls, unless most of the load has gone: five ranks a second.
	regainPerWindow = 0.1
	// Data and second legs come back at one rank in a window once the level has not risen for this long.
	fullRegainAfter = time.Second
	// A level shows in what arrives within this long: a round trip to the senders, and their next frame.
	obeyedAfter = 4 * window
)

// Governor sets the level of a process, by the count of its packets against what it has shown that it can carry.
// A queue alone raises nothing: that of a stall drains, and Late bounds it.
//
// Any goroutine may call Level and Counters. The zero Governor sheds nothing.
type Governor struct {
	level atomic.Uint32
	above [len(thresholds)]atomic.Int64 // nanoseconds

	floor   Level
	sparing bool
	unfit   float64
	exact   float64 // the level, before it is rounded up
	roseAt  mono.Time
	past    [32]moment // the level after each of the last windows, the latest first
}

type moment struct {
	at    mono.Time
	level Level
}

// thresholds are the levels above which time is counted, by counter.
var thresholds = [...]struct {
	counter string
	level   Level
}{{"overloaded_milliseconds", Data}, {"refusing_calls_milliseconds", NewCalls}, {"shedding_calls_milliseconds", Established}}

// Level returns the present level.
func (g *Governor) Level() Level { return Level(g.level.Load()) }

// Bound sets the least level, from the next window on, and says whether established calls are to be spared.
// Whoever spares them must end some when Unfit says so.
func (g *Governor) Bound(floor Level, sparing bool) { g.floor, g.sparing = floor, sparing }

// Unfit returns the share of established calls that the last window would have shed, had they not been spared.
func (g *Governor) Unfit() float64 { return g.unfit }

// Counters adds how long the process has been shedding anything, new calls, and established calls.
func (g *Governor) Counters(byName map[string]uint64) {
	for i, t := range thresholds {
		byName[t.counter] += uint64(time.Duration(g.above[i].Load()).Milliseconds())
	}
}

// settling reports whether packets may still come that were sent before the level rose.
func (g *Governor) settling(now mono.Time) bool { return now.Sub(g.roseAt) < 2*LateAfter }

// obeyed returns the lowest and the highest level that the senders may have known, for what arrived in that span.
func (g *Governor) obeyed(from, to mono.Time) (lowest, highest Level) {
	lowest = unshed
	for _, m := range g.past {
		if m.at <= to {
			lowest, highest = min(lowest, m.level), max(highest, m.level)
		}
		if m.at <= from.Add(-obeyedAfter) {
			break
		}
	}
	return min(lowest, highest), highest
}

// adjust takes what a window has shown.
func (g *Governor) adjust(now mono.Time, r reading) {
	level := g.Level()
	for i, t := range thresholds {
		if level > t.level {
			g.above[i].Add(int64(r.span))
		}
	}
	fits := func(load float64) float64 { return levelFor(share(float64(level)) * fullLoad / load) }
	switch load := max(r.leastLoad, r.strain); {
	case level < Established && r.stood >= standing && load > fullLoad:
		// The ranks below may hold any part of the load, so the next count must show whether calls have to go.
		g.exact, g.roseAt = min(fits(load), float64(Established)), now
	case level >= Established && r.drowning(): // work that the count leaves out, such as beacons, goes with the calls too
		g.exact, g.roseAt = min(fits(max(r.leastLoad, drownedLoad)), float64(highest)), now
	case level >= Established && r.stood >= Prompt && r.leastLoad > 1:
		g.exact, g.roseAt = min(fits(r.leastLoad), float64(highest)), now
	case level > NewCalls && r.leastLoad > easyLoad:
		g.exact = max(g.exact, float64(Established))
	case level > Established && (r.mostLoad > easyLoad*3/4 || r.mostLoad > easyLoad/2 && !g.settling(now)):
		// The calls that it has shed are gone. Letting others into their places would soon cost yet others.
		if r.clear && r.mostLoad < easyLoad {
			g.exact -= regainPerWindow
		}
	case level > Established || level > 0 && r.clear:
		_, obeyed := g.obeyed(r.readTo.Add(-windows*window), r.readTo)
		fills := levelFor(share(float64(obeyed)) * min(easyLoad/r.mostLoad, 2))
		if !r.clear { // calls that were shed too hastily can be saved only for a moment
			fills = max(fills, float64(Established))
		}
		g.fall(now, fills)
	}
	g.exact = max(g.exact, float64(g.floor))
	g.unfit = 0
	if g.sparing && g.exact > float64(Established) {
		g.unfit, g.exact = 1-share(g.exact)/share(float64(Established)), float64(Established)
	}
	g.level.Store(uint32(math.Ceil(g.exact)))
	copy(g.past[1:], g.past[:])
	g.past[0] = moment{now, g.Level()}
}

// fall goes down to the level that would fill the room. Data and second legs
// come back even with no room, until a queue stands: so no level outlasts its cause.
// They come slowly at first, or the loop would swing between a long queue and carrying none of them.
func (g *Governor) fall(now mono.Time, fills float64) {
	level := min(fills, g.exact)
	if g.Level() <= NewCalls {
		level = min(level, g.exact-min(float64(now.Sub(g.roseAt))/float64(fullRegainAfter), 1))
	}
	g.exact = max(level, 0)
}

// usual is the share of a usual load that each band's first rank carries. Where it is wrong, a change takes more steps.
var usual = [...]struct{ level, share float64 }{{float64(Data), 1}, {float64(NewCalls), 0.5}, {float64(Established), 0.4}, {float64(unshed), 0}}

func share(level float64) float64 {
	i := 1
	for level > usual[i].level {
		i++
	}
	a, b := usual[i-1], usual[i]
	return a.share + (b.share-a.share)*(level-a.level)/(b.level-a.level)
}

// levelFor is the inverse of share.
func levelFor(share float64) float64 {
	i := 1
	for share < usual[i].share {
		i++
	}
	a, b := usual[i-1], usual[i]
	return a.level + (b.level-a.level)*(share-a.share)/(b.share-a.share)
}
