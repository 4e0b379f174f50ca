package admission

import (
	"time"

	"baton/internal/base/mono"
)

const (
	// provedAfter is how long a shortage must last before any call is refused or ended for it. Hosts stall for up to
	// 300 ms, and their queues take about as long again to drain. Until then the book does only what it can undo.
	provedAfter = 800 * time.Millisecond
	// A shortage is forgotten this many times slower than it is counted, so one that keeps returning is proved too.
	forgottenSlower = 4
)

// shortage counts the time for which a measured resource has had too little room for the calls.
type shortage struct{ lasted time.Duration }

// count takes one tick, and reports whether the shortage has lasted for long enough.
func (s *shortage) count(tick time.Duration, short bool) (lasting bool) {
	if !short {
		s.lasted = max(s.lasted-tick/forgottenSlower, 0)
		return false
	}
	s.lasted = min(s.lasted+tick, provedAfter)
	return s.lasted == provedAfter
}

// within reports whether something happened, and less than that long ago.
func within(now, then mono.Time, span time.Duration) bool { return then != 0 && now.Sub(then) < span }
