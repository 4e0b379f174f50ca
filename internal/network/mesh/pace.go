package mesh

import (
	"math"
	"time"

	"baton/internal/base/mono"
)

// Messages share links with voice, so they must keep queues short, and they
// cross radio links, where loss says little about congestion. The window
// therefore follows delay: it grows while the round trip stays near the least
// seen, and when it does not, it shrinks by enough to empty the queue.
const (
	firstWindow = 32 << 10
	minWindow   = 4 << 10
	// policedWindow is the least behind a policer. It only sets the pace, which minWindow would keep high on a short link.
	policedWindow = minWindow / 16
	maxWindow     = maxUnacked * maxSegment
	// nearWindow is the least inside a core. Its log goes that way, and must not slow down because its processors are busy.
	nearWindow = 256 << 10
	// What waits for a packet loop is on no link. So inside a core, a window more may be in flight for each such wait, up to mostWindows in all.
	waitPerWindow = 20 * time.Millisecond
	mostWindows   = 8
	// rushWindow is what a burst of Urgent may start with, on a link that has never shown a queue.
	rushWindow = 96 << 10
	// urgentWindow is what Urgent may have in flight however small the window is.
	urgentWindow = 24 << 10

	queueTarget = 8 * time.Millisecond // or a sixteenth of the round trip, if that is more
	// The window is adjusted every step, by the least round trip in it.
	minStep  = 3 * time.Millisecond // or an eighth of the round trip, if that is more
	baseLife = 10 * time.Second
	// When the least window has been cut this many times over, the delay is the link's own.
	stuckCuts = 3
	// overshoot is the queue that may build up in the round trip before growth is seen to be too much.
	overshoot = 15 * time.Millisecond

	// A queue too short to reach the target shows as loss that comes with this much delay.
	faintQueue = 2500 * time.Microsecond
	lossSample = 256 // segments

	burstTime  = 2 * time.Millisecond
	minBurst   = 4 << 10
	minPaceGap = 500 * time.Microsecond
	neverCut   = mono.Time(math.MinInt64 / 2)
	unmeasured = time.Duration(math.MaxInt64)
)

// pacer decides how fast messages go to one peer.
type pacer struct {
	window, floor int
	urgentFloor   int           // urgentWindow, or more beside many frames
	unread        time.Duration // how long the latest round trip waited for the two packet loops
	credit        [lanes]int    // bytes that may be sent now
	bytesPerS     [lanes]int
	refilledAt    mono.Time
	held          [lanes]bool // it has had to wait for credit since then

	base, nextBase     time.Duration // the least round trip, and the least since baseAt
	baseAt             mono.Time
	wayOut, nextWayOut time.Duration // likewise for the delay to an edge, by the two clocks

	bulkTrip time.Duration // the latest that an ack of Bulk has shown, at the least
	bulkAt   mono.Time

	stepAt    mono.Time
	least     time.Duration // in this step
	queued    time.Duration // in the last
	limitedAt mono.Time     // when the window last held something back
	cutAt     mono.Time     // when it last shrank
	cuts      int           // of the least window, with no relief between

	random, crowded losses // without and with a faint queue
	routeLoses      bool   // by its reports, which count every datagram
	urgentInFlight  int    // bytes, which may be far more than the window

	spare spare
}

// spare is a second window, for messages that anybody can cause: see Mesh.HasRoom. The first begins large, and takes a second to shrink
// to a thin link. That is long enough for calls to be ended, so this one begins small.
type spare struct {
	window           int
	limitedAt, cutAt mono.Time
}

func (s *spare) adjust(now mono.Time, step, round time.Duration, queues bool, most int) {
	switch {
	case now.Sub(s.limitedAt) > round+step, now.Sub(s.cutAt) < round:
	case queues:
		s.window, s.cutAt = max(s.window/2, thinWindow), now
	default:
		s.window = min(s.window+int(int64(s.window)*int64(min(step, round))/int64(4*round)), most)
	}
}

type losses struct{ lost, all int }

func newPacer(near bool) pacer {
	floor := minWindow
	if near {
		floor = nearWindow
	}
	return pacer{
		window: max(firstWindow, floor), floor: floor, base: unmeasured, nextBase: unmeasured, least: unmeasured, wayOut: unmeasured, nextWayOut: unmeasured,
		cutAt: neverCut, random: losses{1, 32}, spare: spare{window: floor / 2},
	}
}

// changeRoute starts afresh, but for the window of a route that has only just been left for a stall. A busy host loses the odd datagram
// too, so that counts only if the route has been blamed for it, or has been full.
func (p *pacer) changeRoute(now mono.Time, from, to *route) {
	from.window, from.leftAt = p.window, now
	p.base, p.nextBase, p.least = unmeasured, unmeasured, unmeasured
	p.wayOut, p.nextWayOut = unmeasured, unmeasured
	p.window = min(p.window, max(rushWindow, p.floor))
	faulty := to.probation.on || to.probation.endedAt >= to.leftAt || to.wasFull(now) || to.wasThin(now)
	if within(now, to.leftAt, maxRoundTrip) && (!to.loss.lately(maxRoundTrip) || !faulty) {
		p.window = max(p.window, to.window)
	}
}

// note counts segments that have arrived or been lost.
func (p *pacer) note(arrived, lost int) {
	l, limit := &p.random, 8*lossSample
	if p.queued >= faintQueue {
		l, limit = &p.crowded, lossSample
	}
	l.lost, l.all = l.lost+lost, l.all+arrived+lost
	if l.all > limit {
		l.lost, l.all = l.lost/2, l.all/2
	}
}

// overrun reports whether there is more loss than chance explains.
func (p *pacer) overrun() bool {
	return p.crowded.lost >= 4+2*p.crowded.all*p.random.lost/p.random.all || p.policed()
}

// policed reports whether too much is lost with no queue for any link's own loss, as behind a policer.
// The route's reports must bear that out, since segments also seem lost by the hundred when they are overtaken or their acks are late.
func (p *pacer) policed() bool {
	return p.routeLoses && p.random.all >= lossSample/4 && 4*p.random.lost > p.random.all
}

// timeBulk takes a round trip of Bulk's own. Where routers let marked datagrams pass its queue, the route's reports do not show that queue.
func (p *pacer) timeBulk(now mono.Time, roundTrip time.Duration) {
	p.bulkTrip, p.bulkAt = roundTrip, now
}

// withoutWayBack returns a round trip to an edge with no more of a queue than the way out shows. An edge's reports wait for its
// mirror after they are sealed, and for long on a busy machine. To send it less would not shorten that.
func (p *pacer) withoutWayBack(roundTrip time.Duration, oneWay stamp) time.Duration {
	out := oneWay.sub(0)
	p.wayOut, p.nextWayOut = min(p.wayOut, out), min(p.nextWayOut, out)
	return min(roundTrip, min(p.base, roundTrip)+out-p.wayOut)
}

// sample takes a round trip time.
func (p *pacer) sample(now mono.Time, roundTrip time.Duration) {
	if within(now, p.bulkAt, reportFor) {
		roundTrip = max(roundTrip, p.bulkTrip)
	}
	if now.Sub(p.baseAt) > baseLife {
		p.base, p.nextBase, p.baseAt = p.nextBase, unmeasured, now
		p.wayOut, p.nextWayOut = p.nextWayOut, unmeasured
	}
	p.base, p.nextBase, p.least = min(p.base, roundTrip), min(p.nextBase, roundTrip), min(p.least, roundTrip)
	if step := now.Sub(p.stepAt); step >= max(p.base/8, minStep) {
		p.adjust(now, step)
		p.stepAt, p.least = now, unmeasured
	}
}

func (p *pacer) adjust(now mono.Time, step time.Duration) {
	before, target, round := p.queued, max(queueTarget, p.base/16), max(p.least, minStep)
	p.queued = p.least - p.base
	p.spare.adjust(now, step, round, min(before, p.queued) > target && p.floor != nearWindow, max(p.allowed(), minWindow))
	switch {
	case now.Sub(p.cutAt) < 2*round: // the last cut has yet to show
		p.crowded = losses{}
	case now.Sub(p.limitedAt) > round+step:
	case min(before, p.queued) > target || p.overrun():
		p.cuts++
		if p.window > p.floor {
			p.cuts = 0
		} else if p.cuts >= stuckCuts {
			p.base, p.nextBase = p.least, p.least
		}
		share := 0.85 * float64(p.base+minStep) / float64(p.least+minStep)
		floor := min(p.floor, p.window)
		if p.policed() {
			share, floor, p.random = 0, policedWindow, losses{1, 32}
		}
		p.window, p.cutAt = max(int(float64(p.window)*max(share, 0.5)), floor), now
	case p.queued <= target && 5*p.random.lost <= p.random.all:
		// Per round trip it grows by a little at first, as it is near what the link
		// would not carry, and by more the longer that has gone well.
		gain := min(max(float64(overshoot)/float64(round), 0.2), 0.5, float64(now.Sub(p.cutAt))/float64(round)/64)
		if p.queued > target*2/3 {
			gain = 0
		}
		few := min(float64(max(p.window, p.urgentInFlight))/minWindow, 1) // with so few segments, their loss takes many rounds to show
		rounds := float64(min(step, round)) / float64(round) * few * few
		p.window, p.cuts = min(p.window+int(math.Ceil((gain*float64(p.window)+maxSegment/2*few)*rounds)), maxWindow), 0
	}
}

// noteUnread takes a round trip's wait for the two packet loops. A route that queues or loses has no room for more,
// and its reports may seem to have waited only because earlier ones were lost.
func (p *pacer) noteUnread(waited time.Duration, r *route) {
	p.unread = waited
	if r.delay.queues() || r.loss.lately(outdated) {
		p.unread = 0
	}
}

// allowed returns how much may be in flight.
func (p *pacer) allowed() int {
	if p.floor != nearWindow {
		return p.window
	}
	return max(p.window, min(p.window, nearWindow)*min(1+int(p.unread/waitPerWindow), mostWindows))
}

// refill spreads each lane's window over a little less than a round trip.
func (p *pacer) refill(now mono.Time, roundTrip time.Duration) {
	elapsed := min(now.Sub(p.refilledAt), time.Second)
	p.refilledAt = now
	for lane, window := range [lanes]int{Urgent: max(p.allowed(), p.urgentFloor), Bulk: p.allowed()} {
		rate := float64(window) * 1.125 / max(roundTrip, time.Millisecond).Seconds()
		burst := max(int(rate*burstTime.Seconds()), minBurst)
		if Lane(lane) == Urgent {
			burst += 2 * minBurst
		} else if window < minBurst {
			burst = max(window, thinWindow) // or it would fill a thin link's queue by itself
		}
		earned := int(math.Ceil(rate * elapsed.Seconds()))
		// With one burst for each turn, a loop that is short of processor time would slow its shard's log the most when it has the most to save.
		if p.held[lane] && p.floor == nearWindow && max(elapsed, p.unread) > stallSlack {
			burst = max(burst, earned)
		} else if p.held[lane] && Lane(lane) == Urgent { // and its handovers. A longer burst could be a queue in front of calls.
			burst = max(burst, min(earned, int(rate*queueTarget.Seconds())))
		}
		p.bytesPerS[lane], p.held[lane] = int(rate), false
		p.credit[lane] = min(p.credit[lane]+earned, burst)
	}
}

// allowedAt returns when the lane may send, or Never if it must wait for an ack. Bulk makes way for Urgent.
func (p *pacer) allowedAt(now mono.Time, lane Lane, urgentInFlight, bulkInFlight int) mono.Time {
	switch {
	case lane == Urgent && urgentInFlight >= max(p.allowed(), p.urgentFloor),
		lane == Bulk && bulkInFlight > 0 && urgentInFlight+bulkInFlight >= max(p.allowed(), minWindow):
		p.limitedAt = now
		return mono.Never
	case p.credit[lane] <= 0:
		p.held[lane] = true
		if urgentInFlight+bulkInFlight >= p.window/2 {
			p.limitedAt = now
		}
		return now.Add(max(time.Duration(1-p.credit[lane])*time.Second/time.Duration(p.bytesPerS[lane]), minPaceGap))
	default:
		return now
	}
}

// rush opens the window for a burst of Urgent.
func (p *pacer) rush(urgentBytes int) {
	if p.cutAt == neverCut {
		p.window = max(p.window, min(urgentBytes, rushWindow))
	}
}

func (p *pacer) spend(lane Lane, bytes int) {
	p.credit[lane] -= bytes
	if lane == Urgent {
		p.credit[Bulk] = max(p.credit[Bulk]-bytes, -minBurst)
	}
}
