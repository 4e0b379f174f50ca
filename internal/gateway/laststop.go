package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// stopAfter is how late a turn must be, for the node to count as having been stopped.
const stopAfter = 100 * time.Millisecond

// lastStop is when the node last did not run. It witnessed no silence then: its calls may have gone on at another node.
type lastStop struct {
	dueAt       mono.Time // of its next turn
	from, until mono.Time
}

// runs precedes anything that a turn does to a call.
func (s *lastStop) runs(now mono.Time) {
	if s.dueAt != 0 && now > s.dueAt && now.Sub(s.dueAt) > stopAfter {
		s.from, s.until = s.dueAt, now
	}
	s.dueAt = now
}

// ranSince returns the time since then, less the stop.
func (s *lastStop) ranSince(then, now mono.Time) time.Duration {
	return now.Sub(then) - max(s.until.Sub(max(s.from, then)), 0)
}

// heldUp reports whether the stop has dropped a call, whose last frame was read at some time and whose next is read now.
func (s *lastStop) heldUp(last, now mono.Time) bool {
	return now.Sub(last) > dropAfter && s.from.Sub(last) < session.InCallFor && now.Sub(s.until) < session.InCallFor
}
