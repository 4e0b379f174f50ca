package mesh

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
)

// reopening is how long a gate takes from no frames to all of them.
const reopening = 750 * time.Millisecond

// gateState is how much of leg 1 goes to a peer.
//
//	open ── its route fills ──▶ shut ── no queue ──▶ opening ── after reopening ──▶ open
//	                             ▲────── any queue ─────┘
type gateState uint8

const (
	open    gateState = iota // all
	shut                     // none
	opening                  // a share that grows
)

// gate keeps leg 1 off links that are too thin for it.
type gate struct {
	state gateState
	since mono.Time // when it last shut, or began to open
	// openedAt is when it last began to open from shut, or zero if it has been open since.
	openedAt           mono.Time
	lossyAt, floodedAt mono.Time // see lostLately
	// filledAt is when either route last filled. For a while after that, any queue shuts a gate that is opening.
	filledAt   mono.Time
	shares     bool      // leg 1 has turned to the primary, since the alternate has filled
	returnedAt mono.Time // when it last began to turn back
	owed       float64   // the part of a frame that it has yet to admit
	owedBack   float64   // and to turn back
	// warnedAt is when this node or the peer last found a link overfull, on the way to anybody: see spills.
	// Calls are periodic, so a short queue may spare one sender while it drops the frames of others.
	warnedAt mono.Time
}

// measure takes a sample of a route's delay, and whether it has just lost a datagram.
func (t *table) measure(now mono.Time, r *route, oneWay stamp, lost bool) {
	g := &t.gate
	// Behind a gate that is not open, a route has only probes. The loss of others then shows whether the queues last.
	shedding, warned := g.state != open, within(now, g.warnedAt, relapse)
	losing := shedding && (warned || t.primary.loss.lately(rebaseClean))
	overfull := warned || losing && t.primary.loss.atMost() > heavyLoss/2
	// A wait that shedding has not cured, and that costs next to no loss, is the route's own jitter.
	incurable := g.state == shut && now.Sub(g.since) > reopening/2 && !overfull && !t.throttle.sheds(now)
	r.delay.take(now, oneWay, losing || r.loss.lately(rebaseClean) || r.wasThin(now), !shedding || incurable)
	r.transient.follow(now, r, g)
	if t.queuesAtRelay(now, r) {
		r.transient = transientQueues{}
	}
	r.transient.share(now, &t.direct().transient)
	// A route that was first measured behind a queue shows no delay, only its loss.
	tried := shedding || r == t.alternate && g.returning(now)
	if r.fills() || tried && r.swells() || lost && overfull {
		r.fullAt, r.probation.thin = now, r.probation.on
	}
	if r.delay.builtUp() && r.delay.queued() >= longQueue && !r.transient.explain(r) {
		r.thinAt, r.fullAt = now, now
	}
}

// queuesAtRelay reports whether a detour is building up a queue that the primary lacks. That is never taken for transient:
// many senders share a relay's links, so its last queue may have drained only because the others left.
func (t *table) queuesAtRelay(now mono.Time, r *route) bool {
	return len(r.via) > 0 && r.delay.builtUp() && !t.primary.delay.queues() && !t.primary.transient.seen(now)
}

// setGate follows news of the routes. Delay alone never shuts an open gate, since hosts stall and paths change.
// It takes a queue that grows by degrees, or one that overflows: see route.fills.
func (t *table) setGate(now mono.Time) {
	g, first, second := &t.gate, t.primary, cmp.Or(t.second(now), t.primary)
	if second.state != live { // a guess
		second = first
	}
	warned := within(now, g.warnedAt, reportFor)
	if first.fills() || second.fills() || warned {
		g.filledAt = now
	}
	var thin bool
	switch {
	case t.throttle.sheds(now) && (second == first || g.state == shut && t.throttle.overflow.settled() && now.Sub(g.since) < relapse):
		thin = true
	case warned && (second.wasFull(now) || first.delay.queues()) && !first.transient.explain(first):
		thin = true
	case g.state != open:
		thin = within(now, g.filledAt, cleanAfter) && (second.swells() || first.swells() && second.wasFull(now))
	case warned && first.delay.unrest() == 0:
		thin = second.swells() || first.swells()
	default:
		thin = second.fills() || first.fills() && (second.swells() || second.wasFull(now))
	}
	turned := t.turnSecond(now)
	switch {
	case thin && g.state != shut:
		g.state, g.since = shut, now
	case thin && second.swells() && !first.swells():
		second.recheck(now)
	case thin:
		first.recheck(now)
	case g.state == shut:
		g.state, g.since, g.openedAt = opening, now, now
	case turned: // the primary may be nearly as full as the alternate
		g.state, g.since = opening, now
	case g.state == opening && t.peerSheds: // leg 1 is not sent, so it has yet to show anything
		g.since = max(g.since, now.Add(-reopening))
	case g.state == opening && now.Sub(g.since) >= reopening+reopening/3: // by when the whole of leg 1 has shown its effect
		g.state, g.openedAt = open, 0
		if !first.loss.lately(reopening) { // or leg 0 would now leave it for an overflow that is over
			first.loss.forget()
		}
	}
}

// spills reports whether the link is overfull even without leg 1: it loses datagrams, or a queue grows that is too deep to lose any.
func (t *table) spills() bool {
	r := t.primary
	overflows, grows := r.overflows() && r.loss.recent > heavyLoss*recentWindow, r.grows() && !r.loss.lately(outdated)
	return t.gate.state == shut && (overflows || grows)
}

// cramped reports whether even leg 0 waits in a queue.
func (t *table) cramped() bool { return t.gate.state == shut && t.primary.delay.queues() }

// turnSecond notes whether leg 1 is to share the primary, and reports whether it has only now begun to, because of a queue that its own load has built up.
func (t *table) turnSecond(now mono.Time) (begun bool) {
	g, shares := &t.gate, t.onlyDetourFull(now)
	begun = shares && !g.shares && !g.returning(now) && t.alternate.delay.builtUp()
	switch {
	case t.primary.wasFull(now):
		g.returnedAt = 0
	case g.shares && !shares:
		g.returnedAt = now
	}
	g.shares = shares
	return begun
}

// returning reports whether leg 1 is on its way back from the primary, or has yet to show its effect on the alternate.
func (g *gate) returning(now mono.Time) bool {
	return g.state != shut && within(now, g.returnedAt, reopening+reopening/3)
}

// admit reports whether one more frame may pass.
func (g *gate) admit(now mono.Time) bool {
	return g.state == open || g.state == opening && ramp(&g.owed, now.Sub(g.since))
}

// admitted returns how much of leg 1 has passed since the gate began to open, as the time that all of it takes to send as much. See ramp.
func (g *gate) admitted(now mono.Time) time.Duration {
	if g.state == shut {
		now = g.since
	}
	part := float64(now.Sub(g.openedAt)) / float64(reopening)
	return time.Duration(float64(reopening) * part * part * part / 3)
}

// staysOnPrimary reports whether one more frame is to keep off an alternate that has had its rest. That is another plane's feeder, and may still be thin.
func (g *gate) staysOnPrimary(now mono.Time) bool {
	return g.returning(now) && !ramp(&g.owedBack, now.Sub(g.returnedAt))
}

// ramp picks a share of the frames that reaches all after reopening. It grows slowly at first, so a link that is still thin is overfilled by little.
func ramp(owed *float64, since time.Duration) bool {
	part := min(float64(since)/float64(reopening), 1)
	*owed += part * part
	if *owed < 1 {
		return false
	}
	*owed--
	return true
}
