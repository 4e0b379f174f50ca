package leg

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A node that is short of processor time sheds the packets that have waited too long for it: first the second
// copies of voice, then data. Its queue then stays too short to cost it an election or a lease.
const (
	secondLateAfter = 60 * time.Millisecond
	dataLateAfter   = 100 * time.Millisecond
	// LateAfter is the longest that any packet may wait for a node.
	LateAfter = 150 * time.Millisecond
)

// Late reports whether a packet that has waited so long for a node must be dropped.
func Late(class frame.Class, leg session.Leg, waited time.Duration) bool {
	return waited > secondLateAfter && (leg != 0 || waited > LateAfter || class == frame.Data && waited > dataLateAfter)
}
