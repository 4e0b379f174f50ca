package mesh

import (
	"math"
	"time"

	"baton/internal/base/mono"
)

const (
	// Loss is judged on the last lossWindow datagrams or so, and forgotten with this half-life.
	lossWindow   = 512
	lossHalfLife = 1500 * time.Millisecond
	recentWindow = 24

	// Delay is the least of one to two delaySteps, so that a hiccup is not taken for a queue.
	delayStep = 10 * time.Millisecond
	// A sample or a loss says little of the present after this long.
	outdated = time.Second
	// A route with this much more than its least delay has a queue.
	queueLimit = 15 * time.Millisecond
	// The least delay rises by a thousandth of the time that passes, which outruns orbits and clocks.
	baseCreep = 1000
	// A queue that lasts is the link's own delay: soon if nothing is lost, as a full queue would overflow.
	rebaseClean = time.Second
	rebaseLossy = 30 * time.Second
)

// lossMeter estimates the share of a route's datagrams that are lost.
type lossMeter struct {
	started       bool
	number, count uint16 // in the last report
	at, missedAt  mono.Time
	lost, all     float64
	recent        float64 // lost, of the last recentWindow or so
}

// take notes that count datagrams had arrived when the one with that number did. It returns how many more are missing.
func (l *lossMeter) take(now mono.Time, number, count uint16) (missing int) {
	if l.started {
		sent := int(number - l.number)
		missing = sent - int(count-l.count) // below zero once an overtaken one has come
		keep := math.Exp2(-float64(now.Sub(l.at))/float64(lossHalfLife)) * lossWindow / (lossWindow + float64(sent))
		l.recent = max(l.recent*recentWindow/(recentWindow+float64(sent))+float64(missing), 0)
		l.lost, l.all = max(l.lost*keep+float64(missing), 0), l.all*keep+float64(sent)
	}
	if missing > 0 {
		l.missedAt = now
	}
	l.started, l.number, l.count, l.at = true, number, count, now
	return missing
}

// lately reports whether a datagram went missing within that long of the last report.
func (l *lossMeter) lately(span time.Duration) bool {
	return l.missedAt != 0 && l.at.Sub(l.missedAt) < span
}

// unusual reports whether the last few datagrams lost far more than the earlier ones would suggest.
func (l *lossMeter) unusual() bool {
	usual := max(l.lost-2*l.recent, 0) / max(l.all, lossWindow/4)
	return l.recent >= 2+8*recentWindow*usual
}

// atLeast and atMost bound the share, allowing for chance.
func (l *lossMeter) atLeast() float64 { return max(l.lost-2*math.Sqrt(l.lost), 0) / max(l.all, 1) }
func (l *lossMeter) atMost() float64  { return (l.lost + math.Sqrt(l.lost)) / max(l.all, 1) }

// delayMeter follows a route's one-way delay. Each sample is the peer's clock at an
// arrival less this node's at the departure. The clocks' offset is unknown, but is the
// same on every route to the peer, so delays can be compared with each other.
type delayMeter struct {
	started             bool
	least, before, base stamp // the least in this step, in the last, and of late
	stepAt, clearAt     mono.Time
}

func lesser(a, b stamp) stamp {
	if a.sub(b) < 0 {
		return a
	}
	return b
}

func (d *delayMeter) take(now mono.Time, sample stamp, lossy bool) {
	if !d.started {
		*d = delayMeter{true, sample, sample, sample, now, now}
	}
	step := now.Sub(d.stepAt)
	if step >= delayStep {
		d.before, d.least, d.stepAt = d.least, sample, now
		if step > outdated {
			d.before = sample
		}
		if !lossy || d.queued() < faintQueue {
			d.base = d.base.add(min(step, time.Minute) / baseCreep)
		}
	}
	d.least, d.base = lesser(d.least, sample), lesser(d.base, sample)
	lasted := now.Sub(d.clearAt)
	switch {
	case !d.queues():
		d.clearAt = now
	case lasted > rebaseLossy || lasted > rebaseClean && !lossy:
		d.base = d.delay()
	}
}

func (d *delayMeter) delay() stamp { return lesser(d.least, d.before) }

func (d *delayMeter) queued() time.Duration { return d.delay().sub(d.base) }

func (d *delayMeter) queues() bool { return d.queued() > queueLimit }
