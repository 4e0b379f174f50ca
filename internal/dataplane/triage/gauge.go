package triage

import (
	"time"

	"baton/internal/base/mono"
)

const (
	window = 20 * time.Millisecond
	// With fewer packets than this in a window, a loop is slow for some reason that shedding would not cure.
	leastPackets = 800
	// A queue stands if no turn of two windows found less than this in it.
	standing = 15 * time.Millisecond
	long     = 40 * time.Millisecond
	// A process that sheds no call yet bears a queue that is not long for this time. A busy machine causes many that are shorter.
	patience = 200 * time.Millisecond
	// One that has shrunk by draining since the last window will empty by itself, as after a stall.
	draining = 2 * time.Millisecond
)

// Turn is what a loop has to say of one of its turns.
type Turn struct {
	Queue   time.Duration // how much longer than it should its oldest datagram had waited
	Spare   time.Duration // how long it will now sleep at least
	Packets int           // that it read
	Late    int           // of those, how many it dropped for their wait
}

// Gauge follows one loop's queue for a Governor.
type Gauge struct {
	since     mono.Time
	sum       Turn // with the least Queue
	lastQueue time.Duration
	clearAt   mono.Time // when a window last had no standing queue

	// These are of the spell in which the queue has been long, since the level last changed.
	level         Level
	longSince     mono.Time
	losingSince   mono.Time // zero until it first drops a packet
	packets, late int
}

// reading is what a Gauge makes of a window.
type reading struct {
	stood       time.Duration // the queue that stood throughout, unless it is draining
	room        int           // the share of its time that the loop had to spare, in percent
	crowded     time.Duration // for how long the queue has been long
	losing      time.Duration // for how long it has been dropping packets
	lostPercent int           // in that time or in this window, whichever is less
}

// Turned takes a turn of the loop.
func (q *Gauge) Turned(g *Governor, now mono.Time, t Turn) {
	q.sum = Turn{min(q.sum.Queue, t.Queue), q.sum.Spare + max(t.Spare, 0), q.sum.Packets + t.Packets, q.sum.Late + t.Late}
	span := now.Sub(q.since)
	if span < window {
		return
	}
	if time.Duration(q.sum.Packets)*window < leastPackets*span {
		if q.sum.Spare = 0; q.sum.Queue < standing { // one that is behind has no room either
			q.sum.Spare = span
		}
		q.sum.Queue = 0
	}
	if r := q.read(now, span, g.Level()); r.stood >= standing || g.Level() != 0 {
		g.adjust(now, r)
	}
	q.since, q.lastQueue, q.sum = now, q.sum.Queue, Turn{Queue: time.Hour}
}

func (q *Gauge) read(now mono.Time, span time.Duration, level Level) (r reading) {
	if q.sum.Queue < long || level != q.level {
		q.level, q.longSince, q.losingSince, q.packets, q.late = level, now, 0, 0, 0
	}
	if q.sum.Queue < standing {
		q.clearAt = now
		return reading{room: int(100 * q.sum.Spare / span)}
	}
	r.crowded = now.Sub(q.longSince)
	borne := level < NewCalls && q.sum.Queue < long && now.Sub(q.clearAt) < patience
	if !borne && q.lastQueue >= standing && q.sum.Queue >= q.lastQueue-draining {
		r.stood = q.sum.Queue
	}
	if q.losingSince == 0 && q.sum.Late > 0 {
		q.losingSince = now.Add(-window)
	}
	if q.losingSince != 0 {
		q.packets, q.late = q.packets+q.sum.Packets, q.late+q.sum.Late
		r.losing, r.lostPercent = now.Sub(q.losingSince), min(100*q.late/q.packets, 100*q.sum.Late/q.sum.Packets)
	}
	return r
}
