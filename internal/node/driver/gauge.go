package driver

import (
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
)

const (
	gaugeWindow = 50 * time.Millisecond
	// A turn grows with the packets, and is longestTurn from longestTurnAt of them a second. It is at most lengthening times the file's bundle.
	longestTurn   = 3 * time.Millisecond
	longestTurnAt = 60_000
	lengthening   = 3
)

// gauge measures how busy a loop is.
type gauge struct {
	since   mono.Time // when this window began
	worked  time.Duration
	packets int

	// These are of the last window. Any goroutine may read the first.
	busyPercent atomic.Int32
	packetsPerS int
}

// note takes a turn.
func (g *gauge) note(now mono.Time, worked time.Duration, packets int) {
	g.worked, g.packets = g.worked+worked, g.packets+packets
	window := now.Sub(g.since)
	if window < gaugeWindow {
		return
	}
	g.busyPercent.Store(int32(100 * g.worked / window))
	g.packetsPerS = int(time.Duration(g.packets) * time.Second / window)
	g.since, g.worked, g.packets = now, 0, 0
}

// turn returns the least time from one turn to the next. A turn costs as much as about a hundred packets, so
// a loop that would turn all the time waits longer. Where there are few packets, signals are not kept waiting.
func (g *gauge) turn(least time.Duration) time.Duration {
	return max(least, min(longestTurn*time.Duration(g.packetsPerS)/longestTurnAt, longestTurn, lengthening*least))
}
