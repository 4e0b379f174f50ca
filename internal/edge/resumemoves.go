package edge

import (
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
)

// handoverRecord is how far a connected UE's departure has got. A successor fails it.
type handoverRecord struct{ departs, commanded bool }

// Code implements wire.Coder.
func (r *handoverRecord) Code(c *wire.Codec) { c.Flags(&r.departs, &r.commanded) }

func (r *handoverRecord) isUnderWay() bool { return r.departs }

func (e *Edge) describeHandover(u *ue) handoverRecord {
	if d := u.departure; d != nil && !d.idle {
		return handoverRecord{true, d.commanded}
	}
	return handoverRecord{}
}

func (e *Edge) resumeHandover(u *ue, r *handoverRecord) {
	if u.lentTo != 0 {
		u.cameFrom, u.hereSince = u.lentTo, e.now
	}
	switch c := u.conn; {
	case c == nil || !r.departs:
	case r.commanded:
		u.lastGNB = nil
		e.release(c, n2.FailureInTarget)
	default:
		e.counters[HandoversFailed]++
		e.send(c, &n2.HandoverPreparationFailure{IDs: c.IDs, Cause: n2.FailureInTarget})
	}
}
