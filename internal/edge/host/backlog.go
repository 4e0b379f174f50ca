package host

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// Nothing of a turn leaves before its end, and a call's silence ends with its first frame. So a turn takes only one frame of each call
// from the backlog of a stall. That leaves sooner, most likely before the next stall, and in one piece.
const (
	frameEvery = 20 * time.Millisecond
	// A backlog that is shorter than leastLeft is not worth a turn of its own.
	leastLeft = 5 * time.Millisecond
)

// visit is one turn's stay at a socket.
type visit struct {
	began  mono.Time
	oldest mono.Time // when its first datagram came, or zero
}

// until takes each part that has been aged, and returns until when the turn may take further ones.
func (v *visit) until(p *pressure, now mono.Time, part []udp.Datagram) mono.Time {
	stay := p.visitFor(now, part)
	if len(part) > 0 && stay == packetsFor {
		if v.oldest == 0 {
			v.oldest = now.Add(-part[0].Waited)
		}
		if waited := part[len(part)-1].Waited; waited >= leastLeft && now.Add(-waited).Sub(v.oldest) >= frameEvery {
			return v.began
		}
	}
	return v.began.Add(stay)
}
