package driver

import (
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const (
	gaugeWindow = 25 * time.Millisecond
	busyWindows = 5
	timedFrom   = 10_000 // packets a second
	// A datagram that is relayed costs about as much as packetsPerRelayed packets.
	packetsPerRelayed = 4
	// A turn grows with the node's packets, and is longestTurn from longestTurnAt of them a second. It is at most lengthening times the file's bundle.
	longestTurn   = 3 * time.Millisecond
	longestTurnAt = 400_000
	lengthening   = 3
	// Packets of bulkBytes fill their datagrams without waiting. A longer turn would only slow TCP.
	bulkBytes = 600
)

// gauge measures how busy a loop is. It goes by its thread's own time, since a loop that is only kept waiting for a processor gains nothing by more threads.
type gauge struct {
	threadTime func() time.Duration // or nil
	began      time.Duration        // by that clock, or zero if this turn is not timed

	since   mono.Time // when this window began
	ran     time.Duration
	packets int
	bytes   int

	// These are of the last windows. Any goroutine may read the first.
	busyPercent atomic.Int32 // the least of several, so that a burst or a stall does not count
	percents    [busyWindows]int32
	packetsPerS int
	bulk        bool
}

// begin starts a turn. The clock costs a system call, so a loop with few packets is not timed.
func (g *gauge) begin() {
	g.began = 0
	if g.threadTime != nil && g.packetsPerS >= timedFrom {
		g.began = g.threadTime()
	}
}

// end takes a turn that lasted so long. That bounds its time, in case the goroutine has changed threads.
func (g *gauge) end(now mono.Time, lasted time.Duration, packets int) {
	if g.began != 0 {
		g.ran += min(max(g.threadTime()-g.began, 0), lasted)
	}
	g.packets += packets
	window := now.Sub(g.since)
	if window < gaugeWindow {
		return
	}
	percent := int32(100 * g.ran / window)
	copy(g.percents[1:], g.percents[:])
	g.percents[0] = percent
	g.busyPercent.Store(slices.Min(g.percents[:]))
	g.packetsPerS = int(time.Duration(g.packets) * time.Second / window)
	g.bulk = g.bytes > g.packets*bulkBytes
	g.since, g.ran, g.packets, g.bytes = now, 0, 0, 0
}

// turn returns the least time from one turn to the next. A turn costs as much as about a hundred packets, so
// a loop that would turn all the time waits longer. Where there are few packets, signals are not kept waiting.
// The loop runs so many of the node's slices.
func (g *gauge) turn(least time.Duration, own int) time.Duration {
	if g.bulk || own == 0 {
		return least
	}
	nodePerS := g.packetsPerS * session.Slices / own
	return max(least, min(longestTurn*time.Duration(nodePerS)/longestTurnAt, longestTurn, lengthening*least))
}
