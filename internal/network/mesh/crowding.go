package mesh

import (
	"time"

	"baton/internal/base/mono"
)

// A queue of 10 ms overflows before it shows in a route's least delay. Calls are periodic, so it drops the same
// few calls' frames each time, and others who fill it may lose nothing. What all its users do see is peaks of
// delay. Jitter makes peaks too, so they are taken for a queue only when they are new and come with loss.
const (
	peakQueue = 5 * time.Millisecond
	// sameSpell is how close together the signs on two routes must be.
	sameSpell = 500 * time.Millisecond
	// crowdedAtMost is how long peaks alone keep a table crowded.
	crowdedAtMost = time.Minute
)

// lagMeter holds the longest that this node has lately taken to send what it had stamped. On a
// busy machine that makes peaks on every route at once, just as thin links would.
type lagMeter struct {
	longest, before time.Duration // in this spell and the last
	since           mono.Time
}

func (l *lagMeter) lately() time.Duration { return max(l.longest, l.before) }

// Sent says that the datagrams of the turn that began at now have left, and how long that took.
func (m *Mesh) Sent(now mono.Time, took time.Duration) {
	if now.Sub(m.lag.since) >= sameSpell {
		m.lag = lagMeter{before: m.lag.longest, since: now}
	}
	m.lag.longest = max(m.lag.longest, took)
}

// peakMeter tells a queue from the route's own jitter.
type peakMeter struct {
	usual   time.Duration // the mean wait above the least delay, at times with little loss
	samples int
	share   float64   // of the last few samples that waited peakQueue longer than usual
	at      mono.Time // when one last waited peakQueue at all
}

func (p *peakMeter) take(now mono.Time, waited time.Duration, losing bool) {
	p.share *= 0.75
	if waited >= max(peakQueue, p.usual*2) {
		p.share += 0.25
	}
	if waited >= peakQueue {
		p.at = now
	}
	if !losing {
		p.samples = min(p.samples+1, lossWindow)
		p.usual += (min(waited, queueLimit) - p.usual) / time.Duration(max(p.samples, lossWindow/8))
	}
}

// swelling reports whether peaks have suddenly become common.
func (p *peakMeter) swelling() bool { return p.share > 0.4 }

// crowding is a table's memory of having had no room for leg 1 on any route.
type crowding struct {
	beganAt mono.Time // when that was last seen
	heldAt  mono.Time // the last peak on the direct link or the alternate since then
}

// notePeaks takes a report's sample of the queue, and how many more datagrams it shows to be missing.
func (r *route) notePeaks(now mono.Time, queued time.Duration, missing int) {
	r.peaks.take(now, queued, r.loss.unusual() || r.loss.atLeast() > heavyLoss)
	if r.peaks.swelling() {
		r.swelledAt = now
	}
	if missing > 0 && within(now, r.swelledAt, reportFor) {
		r.spilledAt = now
	}
}

// noteCrowding takes the table for crowded when the direct link and a detour have both swelled, and either has spilled.
// It returns when it last saw that. A sender may be spared the loss, so a detour's swelling is enough if this node
// or the peer has seen the same on the way to anybody, as it last had at warnedAt.
func (t *table) noteCrowding(now, warnedAt mono.Time) (seenAt mono.Time) {
	d, c := t.direct(), &t.crowding
	for i := 1; i < maxRoutes; i++ {
		r := &t.routes[i]
		if !r.standsBy || r.state == unused {
			continue
		}
		seenAt = max(seenAt, min(d.swelledAt, r.swelledAt, max(d.spilledAt, r.spilledAt)))
		if at := max(seenAt, min(r.swelledAt, warnedAt)); within(now, at, sameSpell) {
			c.beganAt, c.heldAt = max(c.beganAt, at), max(c.heldAt, at)
		}
	}
	if within(now, c.beganAt, crowdedAtMost) && !t.gates[1].wide() {
		c.heldAt = max(c.heldAt, d.peaks.at)
		if t.alternate != nil {
			c.heldAt = max(c.heldAt, t.alternate.peaks.at)
		}
	}
	return seenAt
}

// crowded reports whether every route is thin. Leg 1 is then shed, and leg 0 keeps to the direct link:
// on a detour it would only push other calls off their own.
func (t *table) crowded(now mono.Time) bool { return within(now, t.crowding.heldAt, relapse) }

// within reports whether something happened, and less than that long ago.
func within(now, then mono.Time, span time.Duration) bool { return then != 0 && now.Sub(then) < span }
