package edge

import (
	"time"

	"baton/internal/base/mono"
)

// A turn's system calls, and its word with the mirror, cost as much as about a hundred frames. So an edge with many calls
// waits longer between turns. It does not near a handover, whose gap would grow at each step that waits for one.
const (
	shortTurn = time.Millisecond
	longTurn  = 2 * time.Millisecond
	// manyCalls bring twenty frames in a shortTurn.
	manyCalls      = 200
	handoversEndIn = 2 * time.Second
)

// LeastTurn returns how long packets may now wait to share a system call and a datagram.
func (s *Lanes) LeastTurn(now mono.Time) time.Duration {
	if now < s.handoversUntil {
		return shortTurn
	}
	if s.Calls() < manyCalls {
		return shortTurn
	}
	return longTurn
}
