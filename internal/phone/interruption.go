package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A gateway node counts the silences of the calls that it hears, but one that dies takes its last with it.
// So a call that has had to turn to another node, or another life of the same, tells that what the change cost.

// ackedWithin is more than a gateway leaves between two Acks of a call.
const ackedWithin = 100 * time.Millisecond

// unacknowledged is the voice that a phone has sent since a gateway's last Ack.
type unacknowledged struct {
	since         mono.Time // zero if there is none
	turnedAt      mono.Time // of its first frame for the latest
	first, latest frame.Incarnation
	frames        uint32 // that were for the first
}

func (u *unacknowledged) sent(now mono.Time, to frame.Incarnation, callStarts bool) {
	if u.since == 0 || callStarts {
		*u = unacknowledged{since: now, first: to}
	}
	if to != u.latest {
		u.latest, u.turnedAt = to, now
	}
	if to == u.first {
		u.frames++
	}
}

// heardGateway follows an Ack from the node that takes the packets for far.
func (p *phone) heardGateway(by frame.Incarnation, far session.Address) {
	u := &p.active().unacknowledged
	if u.since == 0 || by != u.first && by != u.latest {
		return
	}
	if by != u.first && p.now.Sub(u.since) > ackedWithin { // the wait for this Ack was no silence: its frames were being heard
		p.sendNote(far, by, true, &frame.Interrupted{Silence: u.turnedAt.Sub(u.since), Lost: u.frames})
	}
	u.since = 0
}
