package mesh

import (
	"math"
	"time"

	"baton/internal/mono"
)

// Messages share links with voice, so they must keep queues short, and they
// cross radio links, where loss says little about congestion. The window
// therefore follows delay: it grows while the round trip stays near the least
// seen, and when it does not, it shrinks by enough to empty the queue.
const (
	firstWindow = 32 << 10
	minWindow   = 4 << 10
	maxWindow   = maxUnacked * maxSegment
	// urgentWindow is what Urgent may have in flight however small the window is.
	urgentWindow = 24 << 10

	queueTarget = 8 * time.Millisecond // or a sixteenth of the round trip, if that is more
	minRound    = 4 * time.Millisecond
	baseLife    = 10 * time.Second
	// After stuckRounds of delay at the least window, the delay is the link's own.
	stuckRounds = 3
	// A round that loses a quarter of at least lossSample segments has overrun a queue too short to show as delay.
	lossSample = 32

	burstTime  = 2 * time.Millisecond
	minBurst   = 4 << 10
	minPaceGap = 500 * time.Microsecond
	unmeasured = time.Duration(math.MaxInt64)
)

// pacer decides how fast messages go to one peer.
type pacer struct {
	window     int
	credit     [lanes]int // bytes that may be sent now
	bytesPerS  [lanes]int
	refilledAt mono.Time

	base, nextBase time.Duration // the least round trip, and the least since baseAt
	baseAt         mono.Time

	// One round is about one round trip.
	roundAt         mono.Time
	least           time.Duration
	limited         bool // the window or the pace held something back
	delivered, lost int
	calm            int  // rounds in a row without a queue
	stuck           int  // rounds in a row with one, at the least window
	draining        bool // this round still shows the queue that the last one answered
}

func newPacer() pacer {
	return pacer{window: firstWindow, base: unmeasured, nextBase: unmeasured, least: unmeasured, calm: 8}
}

func (p *pacer) forgetBase() {
	p.base, p.nextBase, p.least = unmeasured, unmeasured, unmeasured
	p.window = min(p.window, 4*firstWindow)
}

func (p *pacer) deliver(segments int) { p.delivered += segments }

func (p *pacer) lose(segments int) { p.lost += segments }

// sample takes a round trip time.
func (p *pacer) sample(now mono.Time, roundTrip time.Duration) {
	if now.Sub(p.baseAt) > baseLife {
		p.base, p.nextBase, p.baseAt = p.nextBase, unmeasured, now
	}
	p.base, p.nextBase = min(p.base, roundTrip), min(p.nextBase, roundTrip)
	// Only the second half of a round counts, so that a growing queue shows soon.
	length := max(p.base, minRound)
	if now.Sub(p.roundAt) >= length/2 {
		p.least = min(p.least, roundTrip)
	}
	if now.Sub(p.roundAt) >= length {
		p.adjust()
		p.roundAt, p.least, p.limited = now, unmeasured, false
		if p.delivered+p.lost >= lossSample {
			p.delivered, p.lost = 0, 0
		}
	}
}

func (p *pacer) adjust() {
	queued, target := p.least-p.base, max(queueTarget, p.base/16)
	overrun := p.delivered+p.lost >= lossSample && 3*p.lost > p.delivered
	switch {
	case p.draining:
		p.draining = false
	case !p.limited:
	case queued > target || overrun:
		if p.stuck++; p.window > minWindow {
			p.stuck = 0
		} else if p.stuck >= stuckRounds {
			p.base, p.nextBase = p.least, p.least
		}
		share := 0.85 * float64(p.base+target/2) / float64(max(p.least, p.base+target/2))
		p.window = max(int(float64(p.window)*max(share, 0.5)), minWindow)
		p.calm, p.draining = 0, true
	case queued > target/2:
		p.calm, p.stuck = 0, 0
		p.window = min(p.window+maxSegment/2, maxWindow)
	default:
		p.calm, p.stuck = p.calm+1, 0
		p.window = min(p.window+maxSegment/2+p.window>>max(5-p.calm/2, 1), maxWindow)
	}
}

// refill spreads each lane's window over a little less than a round trip.
func (p *pacer) refill(now mono.Time, roundTrip time.Duration) {
	elapsed := min(now.Sub(p.refilledAt), time.Second)
	p.refilledAt = now
	for lane, window := range [lanes]int{Urgent: max(p.window, urgentWindow), Bulk: p.window} {
		rate := float64(window) * 1.125 / max(roundTrip, time.Millisecond).Seconds()
		burst := max(int(rate*burstTime.Seconds()), minBurst)
		if Lane(lane) == Urgent {
			burst += 2 * minBurst
		}
		p.bytesPerS[lane] = int(rate)
		p.credit[lane] = min(p.credit[lane]+int(math.Ceil(rate*elapsed.Seconds())), burst)
	}
}

// allowedAt returns when the lane may send, or Never if it must wait for an ack. Bulk makes way for Urgent.
func (p *pacer) allowedAt(now mono.Time, lane Lane, urgentInFlight, bulkInFlight int) mono.Time {
	switch {
	case lane == Urgent && urgentInFlight >= max(p.window, urgentWindow),
		lane == Bulk && bulkInFlight > 0 && urgentInFlight+bulkInFlight >= p.window:
		p.limited = true
		return mono.Never
	case p.credit[lane] <= 0:
		p.limited = p.limited || urgentInFlight+bulkInFlight >= p.window/2
		return now.Add(max(time.Duration(1-p.credit[lane])*time.Second/time.Duration(p.bytesPerS[lane]), minPaceGap))
	default:
		return now
	}
}

func (p *pacer) spend(lane Lane, bytes int) {
	p.credit[lane] -= bytes
	if lane == Urgent {
		p.credit[Bulk] = max(p.credit[Bulk]-bytes, -minBurst)
	}
}
