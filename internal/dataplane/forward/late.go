package forward

import (
	"time"

	"baton/internal/model/session"
)

// A node that is short of processor time sheds the packets that have waited too
// long for it, data first. Its queue then stays too short to cost it an election
// or a lease, and nothing that it passes on can be far behind a later owner's packets.
const (
	dataLateAfter = 70 * time.Millisecond
	// LateAfter is the longest that any packet may wait for a node.
	LateAfter = 100 * time.Millisecond
)

// shed reports whether a packet that has waited so long must be dropped, and counts it.
func (p *Path) shed(ip session.Packet, waited time.Duration) bool {
	late := waited > dataLateAfter && (waited > LateAfter || !ip.Voice())
	if late {
		p.count(droppedLate)
	}
	return late
}
