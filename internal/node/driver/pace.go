package driver

import (
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
)

const (
	paceWindow = 25 * time.Millisecond
	// A datagram that is relayed costs about as much as packetsPerRelayed packets.
	packetsPerRelayed = 4
	// A turn is busyTurn from busyAt packets a second, and grows to longestTurn at longestTurnAt. It is at most lengthening times the file's bundle.
	busyTurn      = 2 * time.Millisecond
	busyAt        = 20_000
	longestTurn   = 3 * time.Millisecond
	longestTurnAt = 400_000
	lengthening   = 3
	// A loop that waits for its processor makes all its machine's loops wait. Its turn doubles as it comes to lose starvedAt of its time.
	starvedAt = 2 * mono.MuchSteal
	// Packets of bulkBytes fill their datagrams without waiting. A longer turn would only slow TCP.
	// Their turn lasts until bulkPerTurn have come, which fill the kernel's runs.
	bulkBytes   = 600
	bulkPerTurn = 64 << 10
	// A loop is pressed while it works for over pressedPercent of its time: a sibling's death would add half to that, and a collection
	// slows it too. With fewer packets a second than pressedFrom it has only been kept from its processor, or has no calls to keep waiting.
	pressedPercent = 50
	pressedFrom    = 100_000
	// A pressed loop is crowded from this many small packets a second. With fewer, its machine probably has no processor to spare either.
	crowdedFrom = 300_000
)

// pace sets the least time from one turn to the next. A turn costs as much as about a hundred packets, so
// a loop that would turn all the time waits longer. Where there are few packets, signals are not kept waiting.
type pace struct {
	least   time.Duration // the file's bundle
	turn    time.Duration
	pressed atomic.Bool // any goroutine may read it
	crowded bool

	since          mono.Time // when this window began
	packets, bytes int
	steal          mono.Steal
	worked         time.Duration
	percent        time.Duration // of its time that it has worked, over the last several windows
}

// count takes what a turn has read, and how long it has worked.
func (p *pace) count(now mono.Time, packets, bytes int, worked time.Duration) {
	p.packets, p.bytes, p.worked = p.packets+packets, p.bytes+bytes, p.worked+worked
	window := now.Sub(p.since)
	if window < paceWindow {
		return
	}
	perS := time.Duration(p.packets) * time.Second / window
	wanted := max(min(busyTurn*perS/busyAt, busyTurn), min(longestTurn*perS/longestTurnAt, longestTurn))
	wanted += wanted * time.Duration(min(p.steal, starvedAt)) / time.Duration(starvedAt)
	p.turn = max(p.least, min(wanted, lengthening*p.least))
	bulk := p.bytes > p.packets*bulkBytes
	if bulk {
		p.turn = min(p.least, window*bulkPerTurn/time.Duration(p.bytes))
	}
	p.percent += (100*p.worked/window - p.percent) / 4
	p.pressed.Store(p.percent > pressedPercent && perS >= pressedFrom)
	p.crowded = p.pressed.Load() && perS >= crowdedFrom && !bulk
	p.since, p.packets, p.bytes, p.worked = now, 0, 0, 0
}
