package host

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/peer"
)

// An edge is one loop, so it is full when that never waits for input. Time in which the loop had work and no processor counts as
// busy too: a starved edge is as full as one that has too many calls.
const (
	// fullnessOver is how many seconds the figures cover.
	fullnessOver = 10
	// The edge is overloaded if it has been busy for fullPercent of them, or if badSeconds of them were bad. In a bad one it
	// has dropped packets, refused calls, or been late to wake for half the time. One pause of its process does neither.
	fullPercent = 95
	badSeconds  = 3
)

// fullness measures how full the loop is.
type fullness struct {
	since   mono.Time
	idle    time.Duration // since then
	late    time.Duration // likewise
	dropped uint64        // packets and calls, until then
	seconds []second      // the last, oldest first
}

type second struct {
	lasted, idle time.Duration
	bad          bool
}

// waited takes the wait before a turn. The loop had meant to wake by dueAt, and a datagram of the turn had been queued for so long.
func (f *fullness) waited(from, until, dueAt mono.Time, queued time.Duration) {
	if queued >= lateAfter { // less is the wait for a batch
		dueAt = min(dueAt, until.Add(-queued))
	}
	dueAt = min(max(dueAt, from), until)
	f.idle, f.late = f.idle+dueAt.Sub(from), f.late+until.Sub(dueAt)
}

// load returns the figures. dropped counts the packets that the loop has shed, and the calls that it has refused.
func (f *fullness) load(now mono.Time, dropped uint64) (load peer.EdgeLoad) {
	if lasted := now.Sub(f.since); f.since == 0 || lasted >= time.Second {
		if f.since != 0 {
			f.seconds = append(f.seconds[max(len(f.seconds)+1-fullnessOver, 0):], second{lasted, f.idle, dropped > f.dropped || f.late >= lasted/2})
		}
		f.since, f.idle, f.late, f.dropped = now, 0, 0, dropped
	}
	var lasted, idle time.Duration
	bad := 0
	for _, s := range f.seconds {
		lasted, idle = lasted+s.lasted, idle+s.idle
		if s.bad {
			bad++
		}
	}
	if lasted > 0 {
		load.BusyPercent = int(100 * (lasted - min(idle, lasted)) / lasted)
	}
	load.Overloaded = bad >= badSeconds || load.BusyPercent >= fullPercent && len(f.seconds) >= badSeconds
	return load
}
