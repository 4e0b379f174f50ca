package mesh

import (
	"time"

	"baton/internal/base/mono"
)

// transientFor is how long after one transient queue the next is expected.
const transientFor = 3 * time.Second

// transientQueues finds the queues on a route that leg 1 does not cause. A host that is short of processor time has them several times a second.
// They grow by degrees, as a thin link's does, but drain by themselves and lose nothing. Shedding for them would leave calls on one leg
// for as long as the host is busy, and those calls would then hear every stall of the other leg's hosts.
type transientQueues struct {
	queue  queueOrigin   // of the present one
	lastAt mono.Time     // when the last drained
	swing  mono.Lateness // by how much they have raised the round trip
	ofEnds time.Duration // a shorter queue is put down to the hosts at the route's ends
}

type queueOrigin uint8

const (
	noQueue queueOrigin = iota
	unproven
	transient
)

// follow takes the latest sample of a route. Leg 0 fits on a route that has had no queue, and leg 1 is as large.
// So a queue is transient if it is longer than all of leg 1 that has been admitted since then.
func (q *transientQueues) follow(now mono.Time, r *route, g *gate) {
	if r.loses() {
		g.lossyAt = now
	}
	if r.delay.builtUp() && r.loss.atLeast() > heavyLoss {
		g.floodedAt = now
	}
	switch {
	case g.lostLately(now):
		*q = transientQueues{}
	case !r.delay.queues():
		sound := r.loaded() && r.loss.atMost() < poorLoss || len(r.via) == 0 && !r.loss.lately(transientFor)
		if q.queue == transient && sound || q.queue == unproven && g.state == open && q.seen(now) {
			q.lastAt = now
		}
		q.queue = noQueue
	case g.state != open && r.delay.clearAt >= g.openedAt && g.openedAt != 0 && r.delay.queued() > queueLimit+g.admitted(now):
		q.queue = max(q.queue, transient)
	default:
		q.queue = max(q.queue, unproven)
	}
	if q.seen(now) {
		q.swing.Take(now, r.lastSample-r.baseTrip)
	}
}

// share takes the direct route's finding. A busy host at either end delays every route,
// and a detour cannot find that out for itself while the gate keeps frames off it.
func (q *transientQueues) share(now mono.Time, direct *transientQueues) {
	q.ofEnds = 0
	if direct.seen(now) {
		q.ofEnds = min(direct.swing.Lately(now), longQueue)
	}
}

func (q *transientQueues) seen(now mono.Time) bool { return within(now, q.lastAt, transientFor) }

// explain reports whether a route's delay is probably one more transient queue.
func (q *transientQueues) explain(r *route) bool {
	return q.seen(r.loss.at) && r.delay.queued() < tooLate || max(r.delay.queued(), 0) < q.ofEnds
}

// lostLately reports whether a route to the peer has lately lost datagrams, as a thin link does.
// After a flood it counts for long: admission then keeps the link so full that leg 0 has short queues of its own.
func (g *gate) lostLately(now mono.Time) bool {
	return within(now, g.lossyAt, transientFor) || within(now, g.floodedAt, rebaseLossy)
}
