package mesh

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
)

// A route is silent when several datagrams, spread over time, have all gone
// unreported. One loss is never enough.
const (
	markEvery   = 5 * time.Millisecond  // datagrams closer together count as one
	pingEvery   = 10 * time.Millisecond // while too few are unanswered to judge by
	marksToLose = 3                     // or one fewer, on a route that has lost nothing for cleanAfter
	cleanAfter  = 10 * time.Second
	maxMarks    = 64
	overdue     = answerDelay + 5*time.Millisecond // past the round trip, for any one datagram
	silentAfter = 30 * time.Millisecond            // past the round trip, for the first of them
	// minSilence gives a short link more patience: there a pause is nearly always a busy processor.
	minSilence = 50 * time.Millisecond
	// gatewaySilence is less, since both of a call's legs end at one gateway node, and its phones have to be told.
	gatewaySilence = silentAfter

	// A silent route is probed at an eighth of the time that it has been silent, within these bounds.
	minLostProbe = 25 * time.Millisecond
	maxLostProbe = 250 * time.Millisecond
	probeTick    = 250 * time.Millisecond // quiet probes are rounded up to this, so that an idle node wakes seldom

	// Routes are compared by delay. A relay costs this much more, and so does each hundredth that is lost.
	relayCost   = 20 * time.Millisecond
	percentCost = 40 * time.Millisecond
	switchGain  = 10 * time.Millisecond // what a route must gain to displace another
	fewProbes   = 40
	poorLoss    = 0.01
	heavyLoss   = 0.1 // may be the overflow of a queue too short to notice
)

// routeState orders routes by how much they can be trusted.
type routeState uint8

const (
	unused routeState = iota
	silent
	untried
	live
)

// route is one path to one peer, and what the peer's reports say of it.
type route struct {
	standing
	via      path
	slot     byte
	state    routeState
	since    mono.Time // when it was given its path
	bypassed bool      // it is silent, and the peer answers by another route
	pingDue  bool

	number     uint16 // of the last datagram sent
	reportedAt mono.Time
	askedAt    mono.Time        // when the last datagram that expects a report left
	pingedAt   mono.Time        // when the last probe left
	echoed     mono.Time        // when the latest datagram that was reported left
	framesAt   mono.Time        // when the last frame left
	fullAt     mono.Time        // when it was last seen to be full
	thinAt     mono.Time        // and to have built up a long queue
	lostAt     mono.Time        // if silent: when the first unanswered datagram left
	leftAt     mono.Time        // when it last ceased to be the primary,
	window     int              // and the pacer's then
	marks      queue[mono.Time] // when unanswered datagrams left

	// roundTrip is the least sample of this step and the last, so that a few slow answers delay no verdict.
	roundTrip, lastSample, leastSample time.Duration
	stepAt                             mono.Time
	baseTrip                           time.Duration // the least of late: it creeps up as the least delay does
	loss                               lossMeter
	delay                              delayMeter
	transient                          transientQueues
	passages                           [marks]passage
	probation                          probation
}

// asked notes a datagram that expects a report.
func (r *route) asked(now mono.Time, ping bool) {
	r.askedAt = now
	if ping {
		r.pingedAt, r.pingDue = now, false
	}
	if r.marks.len == maxMarks && r.state == silent {
		r.marks.pop()
	}
	n := r.marks.len
	if n == 0 || n < maxMarks && (ping || now.Sub(*r.marks.at(n - 1)) >= markEvery) {
		r.marks.push(now)
	}
}

// take learns from a report, which the peer stamped so. It returns false if that is no news.
func (r *route) take(now mono.Time, e entry, reported stamp, t *table) bool {
	left := e.stamp.time(now)
	if r.state == unused || left <= r.echoed || left < r.since || now.Sub(left) > maxRoundTrip {
		return false
	}
	r.echoed = left
	r.takeMarks(e.marks)
	late := now.Sub(min(r.overdueAt(), now))
	for r.marks.len > 0 && *r.marks.at(0) <= left {
		r.marks.pop()
	}
	// A cut both ways also loses the reports of the last round trip before it. Late word of those datagrams proves nothing.
	convincing := left >= r.lostAt.Add(r.roundTrip+overdue) || left >= r.lostAt && (r.marks.len == 0 || now.Sub(t.directAt) <= overdue)
	if r.loss.started {
		t.covered, t.arrived = t.covered+uint64(e.number-r.loss.number), t.arrived+uint64(e.count-r.loss.count)
	}
	missing := r.loss.take(now, e.number, e.count)
	if missing <= 0 && r.loss.unsure == 0 && r.delay.started {
		t.lateness.Take(now, late)
	}
	if r.state != live {
		// An outage is over, and says nothing of the loss to come. But it may happen again.
		// A stall, which loses nothing, is forgiven: on real networks one link's is soon followed by another's.
		if r.state == silent && (missing >= marksToLose || missing > 0 && r.bypassed) {
			r.blame(now)
		}
		r.loss.forget()
		r.leastSample = 0
	}
	r.time(now, max(now.Sub(left)-e.held, 1))
	t.measure(now, r, e.oneWay(reported), missing > 0)
	// The round trip leaves out a datagram's wait for the peer's loop, so a peer stays silent for as long as it is behind.
	// Calls are better off with another replica then, but a shard's log has no other way to a sibling.
	var excused time.Duration
	if t.sibling {
		excused = e.held
	}
	if convincing && now.Add(-excused) < r.overdueAt() {
		r.state, r.bypassed = live, false
	}
	return true
}

// time takes a sample of the round trip.
func (r *route) time(now mono.Time, sample time.Duration) {
	if r.leastSample == 0 || now.Sub(r.stepAt) >= reportFor {
		r.baseTrip = cmp.Or(r.baseTrip, sample) + min(now.Sub(r.stepAt), time.Minute)/baseCreep
		r.roundTrip, r.leastSample, r.stepAt = cmp.Or(r.leastSample, sample), sample, now
	}
	r.roundTrip, r.leastSample, r.lastSample = min(r.roundTrip, sample), min(r.leastSample, sample), sample
	r.baseTrip = min(r.baseTrip, sample)
}

// tripShowsQueue reports whether the round trip bears out the one-way delay. That rests on two clocks, and also rises when one of them runs fast.
func (r *route) tripShowsQueue() bool { return r.lastSample-r.baseTrip >= r.delay.queued()/2 }

// enough returns how many unanswered datagrams make the route silent.
func (r *route) enough() int {
	if r.state == live && !r.loss.lately(cleanAfter) {
		return marksToLose - 1
	}
	return marksToLose
}

// silentAt returns when the route will be silent if no report comes.
func (r *route) silentAt(least time.Duration) mono.Time {
	if r.marks.len < r.enough() {
		return mono.Never
	}
	first, last := r.marks.at(0).Add(max(r.roundTrip+silentAfter, least)), r.marks.at(r.enough()-1).Add(r.roundTrip+overdue)
	return max(first, last, r.loss.at.Add(overdue)) // while news keeps coming, it is only slow
}

// overdueAt returns when a report will be overdue.
func (r *route) overdueAt() mono.Time {
	if r.marks.len == 0 {
		return mono.Never
	}
	return r.marks.at(0).Add(r.roundTrip + overdue)
}

// late reports whether there is reason to doubt the route.
func (r *route) late(now mono.Time) bool { return r.state != live || now >= r.overdueAt() }

func (r *route) fallSilent(now mono.Time) {
	r.state, r.lostAt = silent, now
	if r.marks.len > 0 {
		r.lostAt = *r.marks.at(0)
	}
}

// needsBareProbe reports whether traffic is no probe of the route. The peer may have restarted,
// and then acts only on a probe that is traced, which one with frames in it is not.
func (r *route) needsBareProbe() bool { return r.state == silent }

// testedAt returns when the last datagram left that tests the route.
func (r *route) testedAt() mono.Time {
	if r.needsBareProbe() {
		return r.pingedAt
	}
	return r.askedAt
}

// probeAt returns when the route should be pinged, if nothing else is sent by it first.
// One that is not in doubt is pinged after that much quiet, or never if that is zero.
func (r *route) probeAt(quiet time.Duration) mono.Time {
	switch {
	case r.pingDue:
		return 0
	case r.state == silent && quiet > 0:
		return r.pingedAt.Add(min(max(r.pingedAt.Sub(r.lostAt)/8, minLostProbe), maxLostProbe))
	case r.state == silent || r.marks.len >= marksToLose:
		return mono.Never
	case r.state == untried:
		return r.askedAt.Add(pingEvery)
	case r.marks.len > 0:
		return max(r.overdueAt(), r.marks.at(r.marks.len-1).Add(pingEvery))
	case quiet == 0:
		return mono.Never
	default:
		tick := mono.Time(probeTick)
		return (max(r.echoed, r.askedAt).Add(quiet)/tick + 1) * tick
	}
}

// promise ranks untried routes. A long one was learnt from a path that worked. One that stands by comes last, since leg 1 will take it.
func (r *route) promise() int {
	switch {
	case len(r.via) > 1:
		return 2
	case !r.standsBy:
		return 1
	default:
		return 0
	}
}

// loaded reports whether the route has lately carried more than probes and a few messages.
func (r *route) loaded() bool {
	return r.loss.all > lossWindow/4 && r.echoed.Sub(r.framesAt) < reportFor
}

func (r *route) blame(now mono.Time) { r.probation.begin(now, r.wasFull(now), r.loaded()) }

func (r *route) poor() bool { return r.congested() || r.loses() }

// loses reports whether it loses more than the odd datagram that a busy host does.
func (r *route) loses() bool { return r.loss.atLeast() > poorLoss }

// overflows reports whether datagrams are being lost behind a queue, however short.
func (r *route) overflows() bool {
	enough := 0.9 + 4*r.delay.unrest().Seconds()*1000 // on a quiet route, one datagram
	return r.loss.lately(reportFor) && r.swells() && (r.loss.excess() >= min(enough, recentWindow/3) || r.loss.atLeast() > heavyLoss/2)
}

// fills reports whether the route is given more than it can carry.
func (r *route) fills() bool { return r.grows() || r.overflows() }

// grows and swells leave out transient queues.
func (r *route) grows() bool  { return r.delay.grows() && !r.transient.explain(r) }
func (r *route) swells() bool { return r.delay.swells() && !r.transient.explain(r) }

// recheck probes a route whose frames may all be shed. Only news of it can open the gate.
func (r *route) recheck(now mono.Time) {
	r.pingDue = r.pingDue || now.Sub(r.askedAt) >= reserveProbe
}

// creeps reports whether the route has a queue that has grown slowly, and has lost nothing yet.
func (r *route) creeps(now mono.Time) bool {
	const slowly = 4 // it is given at most a quarter more than it carries
	d := &r.delay
	return d.builtUp() && now.Sub(d.clearAt) > slowly*(d.queued()-queueLimit) && !r.loss.lately(reportFor)
}

func (r *route) full() bool { return r.delay.queues() || r.overflows() }

func (r *route) wasFull(now mono.Time) bool { return within(now, r.fullAt, relapse) }

// wasThin outlasts wasFull. Admission keeps a thin link nearly full and with no queue, so that nothing else shows that it has no room.
func (r *route) wasThin(now mono.Time) bool { return within(now, r.thinAt, rebaseLossy) }

// mayQueue reports whether the route's delay may be a queue. On a thin link, bursts of messages build one in steps.
func (r *route) mayQueue(now mono.Time) bool {
	return r.delay.builtUp() || r.delay.queues() && r.wasThin(now)
}

func (r *route) congested() bool { return r.full() || r.loss.atLeast() > heavyLoss }

// beats reports whether r is clearly better than the route in use. Both are live.
func (r *route) beats(used *route) bool {
	if !used.delay.started {
		return len(r.via) == 0
	}
	if !r.delay.started || len(r.via) > 0 && used.echoed.Sub(r.echoed) > reportFor {
		return false
	}
	loss := r.loss.atMost() // beyond that of the route in use
	switch {
	case len(r.via) >= len(used.via):
		loss += 1 / max(r.loss.all, 1) // a few probes that all arrive prove little
	case r.loss.all < fewProbes && (r.probation.on && !r.loss.lately(1) || !r.loss.lately(minProbation)):
		loss = 0 // the estimate would take too long to forget, and each loss starts the probation again
	}
	if used.loss.lately(outdated) {
		loss -= used.loss.atLeast()
	}
	quicker := used.delay.delay().sub(r.delay.delay())
	gain := quicker + time.Duration(len(used.via)-len(r.via))*relayCost
	gain += max(min(used.delay.queued()-queueLimit, quicker), 0) // a queue counts twice, as it will get worse
	return gain-time.Duration(loss*100*float64(percentCost)) > switchGain
}

// precedes reports whether r is as good as the route in use, and comes before it in the order that all replicas share. Both are live.
func (r *route) precedes(used *route) bool {
	if !r.standsBy || !used.standsBy || !r.before(used.standing) {
		return false
	}
	measured := r.delay.started && used.delay.started && used.echoed.Sub(r.echoed) <= reportFor
	return measured && !r.loss.lately(minProbation) && r.delay.delay().sub(used.delay.delay()) < switchGain/2
}
