package servingpath

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// sheds reports whether to drop a phone's packet for want of time. Every record tells the phone this
// replica's level, and it then keeps such packets to itself. So one that still sends them needs a record.
func (p *Path) sheds(b *bearer, f *frame.Frame, waited time.Duration) bool {
	cause, shed := p.links.Triage(f, waited)
	if !shed {
		return false
	}
	p.counts.Add(cause)
	if cause != stats.Late {
		b.active()
		p.nag(b, &radio.Status{})
	}
	return true
}

// shedForAnchor follows a frame that its anchor replica has no room for. If the other leg's has none either, the phone is told.
func (p *Path) shedForAnchor(b *bearer, f *frame.Frame, far session.Leg) {
	if p.links.Refuses(p.links.Pick(b.anchor, b.Address, 0, 1-far), f) {
		p.counts.Add(stats.Refusals)
		note := frame.PackNote(nil, f.Packet.Destination, b.Address, 0, &frame.Full{})
		p.sendNote(b, &frame.Origin{}, &note)
	}
}
