package phone

import (
	"baton/internal/dataplane/flow"
	"baton/internal/protocol/frame"
)

// A target repeats the packets that came with the last state. A receiver knows those for copies only while their numbers are in its
// window: under a later epoch it takes an older one for the end of a leap. So a source that has thawed keeps its numbers that near
// while its UE may be at the target. Only one that is taking a backlog, or has restarted, loses packets by that.

// lead is how far a source has numbered beyond a last state that had packets.
type lead struct {
	counts  bool
	numbers [frame.Classes]frame.Number
}

// lendRecent follows the making of such a state.
func (p *phone) lendRecent() {
	if l := &p.relayed.lead; !l.counts || !p.mayHaveLeft() {
		*l = lead{counts: true}
	}
}

// leadsTooFar reports whether the next number of a class could have a target's repeat taken twice.
func (p *phone) leadsTooFar(class frame.Class) bool {
	return p.mayHaveLeft() && p.relayed.lead.counts && p.relayed.lead.numbers[class]+maxRecent >= flow.Reach(class)
}
