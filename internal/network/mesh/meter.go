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
	// A queue that lasts is the link's own delay: soon if nothing is lost, as a full queue would overflow. One
	// that came by degrees is a deep queue on a link that is just full, which can stand for long and lose nothing.
	rebaseClean = time.Second
	rebaseLossy = 30 * time.Second
)

// lossMeter estimates the share of a route's datagrams that are lost.
type lossMeter struct {
	started       bool
	number, count uint16 // in the last report
	unsure        int    // datagrams that only the last report lacks
	at, missedAt  mono.Time
	lost, all     float64
	recent        float64 // lost, of the last recentWindow or so
}

// take notes that count datagrams had arrived when the one with that number did. It returns
// how many more are missing, which is below zero once one has come after all.
func (l *lossMeter) take(now mono.Time, number, count uint16) (missing int) {
	if l.started {
		sent := int(number - l.number)
		// Hosts reorder what is sent together, so a datagram is missing only once two reports lack it.
		absent := l.unsure + sent - int(count-l.count)
		missing = min(absent, l.unsure)
		if now.Sub(l.at) >= overdue {
			missing = absent
		}
		l.unsure = absent - missing
		keep := math.Exp2(-float64(now.Sub(l.at))/float64(lossHalfLife)) * lossWindow / (lossWindow + float64(sent))
		l.recent = max(l.recent*recentWindow/(recentWindow+max(float64(sent), float64(now.Sub(l.at)/reportEvery)))+float64(missing), 0)
		l.lost, l.all = max(l.lost*keep+float64(missing), 0), l.all*keep+float64(sent)
	}
	if missing > 0 {
		l.missedAt = now
	}
	l.started, l.number, l.count, l.at = true, number, count, now
	return missing
}

// forget drops the estimate, once the cause of the loss has passed.
func (l *lossMeter) forget() { l.lost, l.all, l.recent = 0, 0, 0 }

// lately reports whether a datagram went missing within that long of the last report.
func (l *lossMeter) lately(span time.Duration) bool {
	return l.missedAt != 0 && l.at.Sub(l.missedAt) < span
}

// excess returns how many more the last few datagrams lost than the earlier ones could explain.
func (l *lossMeter) excess() float64 {
	usual := max(l.lost-2*l.recent, 0) / max(l.all, lossWindow/4)
	return l.recent - 8*recentWindow*usual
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
	grown               time.Duration // the part of the queue that came by degrees
	recent              time.Duration // the mean wait of the last few samples
	jitter              time.Duration // and of the last second or so with no queue
}

func lesser(a, b stamp) stamp {
	if a.sub(b) < 0 {
		return a
	}
	return b
}

// take learns from a sample. While the route is lossy, no delay is taken for its own. Unless it is calm, none is taken for jitter.
func (d *delayMeter) take(now mono.Time, sample stamp, lossy, calm bool) {
	if !d.started {
		*d = delayMeter{started: true, least: sample, before: sample, base: sample, stepAt: now, clearAt: now}
	}
	step := now.Sub(d.stepAt)
	if step >= delayStep {
		d.grown = max(min(d.grown+min(d.least.sub(d.before), delayStep/2), d.queued()), 0)
		d.before, d.least, d.stepAt = d.least, sample, now
		if step > outdated {
			d.before = sample
		}
		if !lossy || d.queued() < faintQueue {
			d.base = d.base.add(min(step, time.Minute) / baseCreep)
		}
	}
	d.least, d.base = lesser(d.least, sample), lesser(d.base, sample)
	wait := min(sample.sub(d.base), queueLimit)
	weight := time.Duration(1)
	d.recent += (wait - d.recent) / 4
	if step > minSilence { // it has only probes
		d.recent = min(d.recent, wait)
	}
	if step > reportFor {
		weight = 16
	}
	if calm && !d.queues() {
		d.jitter += (wait - d.jitter) * weight / 128
	}
	lasted := now.Sub(d.clearAt)
	switch {
	case !d.queues():
		d.clearAt = now
	case lasted > rebaseLossy || lasted > rebaseClean && !lossy && !d.builtUp():
		d.base = d.delay()
	}
}

func (d *delayMeter) delay() stamp { return lesser(d.least, d.before) }

func (d *delayMeter) queued() time.Duration { return d.delay().sub(d.base) }

func (d *delayMeter) queues() bool { return d.queued() > queueLimit }

// builtUp reports whether there is a queue that came by degrees, however much jitter there is.
func (d *delayMeter) builtUp() bool { return d.grown > queueLimit }

// grows reports whether a queue has built up by degrees, as on a thin link. A stall, or a longer path, adds its delay in one step.
func (d *delayMeter) grows() bool { return d.grown > queueLimit+12*d.unrest() }

// swells reports whether datagrams wait for longer than the route's jitter explains. A short queue shows only so: it is often empty.
func (d *delayMeter) swells() bool { return max(d.recent, d.queued()) >= faintQueue+d.jitter*7/4 }

// unrest is the jitter beyond a quiet link's. Busy hosts have some milliseconds, and now and then lose a datagram as well.
func (d *delayMeter) unrest() time.Duration { return max(d.jitter-faintQueue/2, 0) }
