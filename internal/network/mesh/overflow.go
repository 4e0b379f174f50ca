package mesh

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
)

// A route is overfull when it has a queue that does not drain. Loss alone is no evidence, however heavy, and nor is a step in the delay.
//
// Calls are periodic, so a full queue may drop most of one sender's frames and none of another's. The senders must still all yield at once,
// or the first would be starved by the rest. So a replica whose route is flooded tells its siblings.
const (
	// keepsUp is the least share of its load that a route delivers when it is not full.
	keepsUp = 0.98
	// A route that loses this much behind a queue is flooded. That also makes a step in the delay a queue, since a flood
	// fills one between two reports. Behind a short queue a message is sent again sooner, and so bears more loss.
	floodLoss, shortFloodLoss = 0.4, 0.6
	// So is one whose queue still grows past floodQueue, behind which frames come too late to be heard.
	floodQueue = 300 * time.Millisecond
	// Data is cut at once. Voice is cut after floodFor of a flood, by when that has shown, whoever sent the data. A slighter
	// overflow only slows the messages, and drops no call if it ends soon, so it may last for overflowFor.
	floodFor    = 400 * time.Millisecond
	overflowFor = 4 * time.Second
	// floodNews is how long word of a flood holds.
	floodNews = 2 * throttleStep
	// A cut leaves frames this share of what the route delivered, less what would drain the queue in drainIn.
	framesShare = 15.0 / 16
	drainIn     = 2 * time.Second
	// One that spares voice leaves less, so that the queue drains though other senders have no data to give up.
	dataShare    = 0.5
	dataDrainsIn = 400 * time.Millisecond
	// A queue that outlasts vainCuts cuts of voice is not this node's doing. It is left alone until it has gone.
	vainCuts = 6
	// A queue stands while its length changes by less than one part in levelSlope of the time that passes.
	levelSlope = 32

	maxSpans = int(maxRoundTrip / throttleStep)
)

// overflow works out how many bytes of frames a route has room for, from what was sent by it and what its reports say.
type overflow struct {
	route    *route
	spans    queue[span] // the steps that no report has covered yet
	reported reading     // at the end of the last that one has

	// delivers is the bytes of frames a second that come out of the route's queue. It is zero while there is none.
	delivers float64
	// drained is by how much the queue has lately got shorter, beyond the slope that drains takes for none.
	drained time.Duration
	// spilledAt is when it last lost a datagram behind a long queue.
	spilledAt mono.Time

	bytesPerS                   float64   // the limit
	cutAt                       mono.Time // when it was set
	queuedAt                    mono.Time // when the route last had a queue under that limit, or zero
	firstVoiceCutAt, voiceCutAt mono.Time
	cuts                        int // of voice, since the queue last drained

	// fullFor is the time for which it has overflowed, a flood counting for more. It fades while the queue drains. A sender that
	// loses nearly all flees from one full route to the next, so the count outlasts a change of route.
	fullFor time.Duration
	// floodedAt is when it last lost floodLoss behind a queue, had a queue that grew past floodQueue, or held voice back.
	// warnedAt is the latest such time in the whole shard.
	floodedAt, warnedAt mono.Time
}

// span is one step's sending, in bytes a second.
type span struct {
	from, to  mono.Time
	bytesPerS float64 // of leg 0, that passed the throttle
	mixed     float64 // of leg 1, which the gate sheds first
}

// reading is what a report says of a route.
type reading struct {
	left          mono.Time // when the datagram that it names was sent
	number, count uint16
	delay         stamp
}

// watch names the route to measure.
func (o *overflow) watch(r *route) {
	if o.route != r {
		o.route, o.reported = r, reading{}
	}
}

func (o *overflow) limits(now mono.Time) bool { return within(now, o.queuedAt, o.lasting()) }

// lasting returns how long a limit outlasts the queue. Brief trouble is soon forgiven, and a link that stays thin is tried less often.
func (o *overflow) lasting() time.Duration {
	if o.settled() {
		return throttleFor
	}
	return throttleFor / 2
}

// settled reports whether voice has been cut again and again, for as long as three brief limits last.
func (o *overflow) settled() bool { return o.voiceCutAt.Sub(o.firstVoiceCutAt) > throttleFor*3/2 }

// cutsVoice reports whether the limit applies to voice too. A link that has lately overflowed need not do so again.
func (o *overflow) cutsVoice(now mono.Time) bool { return within(now, o.voiceCutAt, cleanAfter) }

func (o *overflow) sent(s span) {
	if o.spans.len == maxSpans {
		o.spans.pop()
	}
	o.spans.push(s)
}

// take learns from a report. If that ends a step in which the route was overfull, it sets the limit anew and returns true.
func (o *overflow) take(now mono.Time, e entry) (cut bool) {
	r := o.route
	var sent span
	for o.spans.len > 0 && r.echoed >= o.spans.at(0).to {
		sent = o.spans.pop()
	}
	if sent.to == 0 {
		return false
	}
	before, after := o.reported, reading{r.echoed, e.number, e.count, r.delay.delay()}
	o.reported = after
	if o.limits(now) && o.cutsVoice(now) { // the flood is only being held back
		o.floodedAt = now
	}
	took, growth := after.left.Sub(before.left), after.delay.sub(before.delay)
	arrived := float64(after.count-before.count) / float64(max(after.number-before.number, 1))
	passed := min(arrived*float64(took)/float64(max(took+growth, 1)), 2) // as a share of what was sent: over the whole while the queue drains
	measured := before.left != 0 && after.number != before.number
	if measured {
		o.drained = min(max(o.drained-growth-took/levelSlope, 0), 2*o.leastDrained())
	}
	o.measure(now, sent, passed, measured)
	switch {
	case !o.queues(now):
		o.cuts, o.fullFor = 0, o.fullFor*7/8
		return false
	case !measured, sent.mixed > 0, o.cuts > vainCuts:
		return false
	case o.limits(now):
		o.queuedAt = now
	}
	delivered := min(passed, 1)
	if min(1-arrived, r.loss.atLeast()) > o.floodLoss() || delivered < keepsUp && r.delay.queued() > floodQueue {
		o.floodedAt = now
	}
	switch voice := o.cutsVoice(now); {
	case !voice && o.lasts(now, took, growth):
		o.firstVoiceCutAt, o.voiceCutAt, o.fullFor = now, now, 0
	case drains(took, growth):
		o.cuts = 0
		return !voice && o.regain(now, sent, passed)
	case sent.from < o.cutAt: // the last cut has yet to show
		return false
	case voice:
		o.cuts, o.voiceCutAt = o.cuts+1, now
	case delivered >= keepsUp:
		return false
	}
	// A sender that has lost nearly all may only have been unlucky, so each factor at most halves the rate.
	drain := 1 - float64(r.delay.queued())/float64(drainIn)
	share := dataShare
	if o.cutsVoice(now) {
		share = framesShare * max(drain, 0.5)
	}
	o.bytesPerS, o.cutAt, o.queuedAt = sent.bytesPerS*max(delivered, 0.5)*share, now, now
	return true
}

// measure takes a step in which the route passed so much of what was sent, if that is known.
func (o *overflow) measure(now mono.Time, sent span, passed float64, known bool) {
	switch delivered := passed * (sent.bytesPerS + sent.mixed); {
	case !o.mayQueue(now):
		o.delivers, o.drained = 0, 0
		return
	case known:
		o.delivers = (delivered + cmp.Or(o.delivers, delivered)) / 2
	}
	if o.route.delay.queued() >= longQueue && o.route.loss.lately(reportFor) {
		o.spilledAt = now
	}
}

// regain follows a step in which a cut of data was draining the queue, and so shows the link's rate.
// Once the queue is short, it raises the limit to just under that rate, so that the link does not fall idle.
func (o *overflow) regain(now mono.Time, sent span, passed float64) (raised bool) {
	room := sent.bytesPerS * passed * framesShare * (1 - float64(o.route.delay.queued())/float64(dataDrainsIn))
	if !o.limits(now) || room <= o.bytesPerS {
		return false
	}
	o.bytesPerS = room
	return true
}

func (o *overflow) floodLoss() float64 {
	if o.route.delay.queues() {
		return floodLoss
	}
	return shortFloodLoss
}

// queues reports whether the route's delay is that of a queue.
func (o *overflow) queues(now mono.Time) bool {
	r := o.route
	if !r.tripShowsQueue() {
		return false
	}
	flooded := r.delay.swells() && r.loss.atLeast() > o.floodLoss() || within(now, o.warnedAt, floodNews) && r.full()
	return r.delay.grows() || flooded || o.limits(now) && (r.delay.queues() || o.cutsVoice(now) && r.overflows())
}

// mayQueue is queues with no allowance for jitter. A link that is nearly full has much, which would hide its queue until that overflowed.
func (o *overflow) mayQueue(now mono.Time) bool {
	return o.queues(now) || o.route.mayQueue(now) && o.route.tripShowsQueue()
}

// lasts takes a step with a queue, and reports whether the route has overflowed for overflowFor.
// A queue that stands, and loses little, may be another's, and harms neither calls nor messages much.
func (o *overflow) lasts(now mono.Time, took, growth time.Duration) bool {
	r := o.route
	loss, grows := r.loss.atLeast(), growth > took/levelSlope
	switch {
	case drains(took, growth):
		o.fullFor = o.fullFor * 7 / 8
	case within(now, o.warnedAt, floodNews):
		o.fullFor += took * (overflowFor / floodFor)
	case loss > heavyLoss && !grows:
		o.fullFor += took
	}
	return o.fullFor >= overflowFor
}

// drains reports whether a queue that grew so much in a step is emptying.
func drains(took, growth time.Duration) bool { return growth < -took/levelSlope }

// keepsDraining is drains over as many steps as it takes to rule out jitter.
func (o *overflow) keepsDraining() bool { return o.drained > o.leastDrained() }

func (o *overflow) leastDrained() time.Duration { return queueLimit/2 + o.route.delay.unrest() }

// shareFlood follows news of a route that has a throttle. A shard's replicas share their core's links, so they tell each other of a flood.
func (m *Mesh) shareFlood(o *overflow) {
	if o.floodedAt > m.floodedAt.Add(throttleStep) {
		m.floodedAt = o.floodedAt
		for _, sibling := range m.needShard(m.self.Shard()).peers {
			if sibling != nil {
				m.ping(sibling)
			}
		}
	}
	o.warnedAt = max(o.floodedAt, m.floodedAt, m.siblingFloodedAt)
}
