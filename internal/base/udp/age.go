package udp

import (
	"time"

	"baton/internal/base/mono"
)

// The kernel stamps each arrival by the wall clock, which may be set while the datagram waits. So a stamp is
// read by the clock as it is, and as it was before its last step. A datagram may seem older than it is, and never younger.

// leastStep is the least change in the wall clock's lead that counts as a step, and the error that a wait may have.
const leastStep = time.Millisecond

// ages turns the kernel's stamps into waits.
type ages struct {
	readAt  mono.Time
	emptyBy mono.Time // the socket was empty at some time after this, so nothing in it came earlier
	// The wall clock is ahead of mono.Time by lead. It was by earlierLead until some time before steppedBy.
	lead, earlierLead time.Duration
	steppedBy         mono.Time
}

// read notes both clocks at a read of the socket.
func (a *ages) read(now mono.Time, wallUnixNs int64) {
	lead := time.Duration(wallUnixNs - int64(now))
	switch {
	case a.readAt == 0:
		a.earlierLead = lead
	case (lead - a.lead).Abs() < leastStep:
	case a.stepped(): // the greater lead gives the longer waits
		a.earlierLead, a.steppedBy = max(a.earlierLead, a.lead), now
	default:
		a.earlierLead, a.steppedBy = a.lead, now
	}
	a.readAt, a.lead = now, lead
}

// stepped reports whether the socket may hold datagrams from both sides of a step.
func (a *ages) stepped() bool { return a.steppedBy > a.emptyBy }

// waited returns how long before the last read a datagram arrived. If neither reading of its stamp can be right, that is as long as it can have been.
func (a *ages) waited(arrivedUnixNs int64) time.Duration {
	longest := a.readAt.Sub(a.emptyBy)
	possible := func(wait time.Duration) bool { return wait > -leastStep && wait < longest+leastStep }
	wait := time.Duration(int64(a.readAt)-arrivedUnixNs) + a.lead
	earlier := wait - a.lead + a.earlierLead
	switch {
	case possible(earlier) && (!possible(wait) || a.stepped() && earlier > wait):
		wait = earlier
	case !possible(wait):
		wait = longest
	}
	return min(max(wait, 0), longest)
}
