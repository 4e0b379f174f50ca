package ran

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/links"
)

// A crowd takes a turn every millisecond or two. If its radio went by those, each step of a handover would be rounded up to one.
// So a turn plays what has happened since the last in the order of its times, and each thing at its own time.
//
// Invariant: nothing is dated back by more than a turn, so a crowd that is behind still shows in every figure.

// clock is the time of the gNBs and the UEs.
type clock struct {
	present mono.Time     // the crowd's
	reach   time.Duration // how far before that now may be
	now     mono.Time     // it never goes back
	sentAt  mono.Time     // when what is being handled happened, however long ago
}

// SetTurn says how long the crowd's turns may be apart.
func (c *clock) SetTurn(d time.Duration) { c.reach = d }

func (c *clock) setClock(happened mono.Time) {
	c.now, c.sentAt = max(c.now, happened, c.present.Add(-c.reach)), happened
}

// due is setClock for a timer. What it starts is as late as the timer is.
func (c *clock) due(at mono.Time) {
	c.setClock(at)
	c.sentAt = c.now
}

// message is one from an edge, on N2.
type message struct {
	came mono.Time
	take func()
}

// nextMessage returns when the first that waits came.
func (r *RAN) nextMessage() mono.Time {
	if r.head.take == nil && len(r.inbox) > 0 {
		r.head = <-r.inbox
	}
	if r.head.take == nil {
		return mono.Never
	}
	return r.head.came
}

// nextSignal returns when anything but a packet is next due.
func (r *RAN) nextSignal() mono.Time { return min(r.nextMessage(), r.nextTimer()) }

func (r *RAN) nextTimer() mono.Time {
	next := r.agenda.Next()
	for _, c := range r.cells {
		next = min(next, c.downlink.NextSignal(), c.uplink.NextSignal())
	}
	return next
}

// NextToEdge returns when signalling next reaches a gNB from a UE. What the gNB then tells its edge cannot be dated back.
func (r *RAN) NextToEdge() mono.Time {
	next := mono.Never
	for _, c := range r.cells {
		next = min(next, c.uplink.NextSignal())
	}
	return next
}

// Advance does what has fallen due. N2 waits while N3 has a backlog, since that has the notes that were sent before it.
func (r *RAN) Advance(now mono.Time) {
	r.present = now
	r.runUntil(now, !r.N3.Backlog())
}

// runUntil goes from one piece of signalling to the next. Between two, the packets of different airs have no bearing on each other.
func (r *RAN) runUntil(until mono.Time, takesN2 bool) {
	for {
		came := mono.Never
		if takesN2 && r.taken < messagesPerTurn {
			came = r.nextMessage()
		}
		step := min(came, r.nextTimer(), until)
		r.runAirs(step)
		switch {
		case r.agenda.Next() <= step:
			r.due(step)
			r.agenda.Run(step)
		case came == step:
			take := r.head.take
			r.head, r.taken = message{}, r.taken+1
			r.due(step)
			take()
		case step == until:
			return
		}
	}
}

// runAirs gives each air the same start, so that none is dated by another's packets.
func (r *RAN) runAirs(until mono.Time) {
	from, latest := r.now, r.now
	for _, c := range r.cells {
		for _, air := range [...]*links.Air{c.downlink, c.uplink} {
			r.now = from
			air.Run(until, r.due)
			latest = max(latest, r.now)
		}
	}
	r.now = latest
}
