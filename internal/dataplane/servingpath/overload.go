package servingpath

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// sheds reports whether to drop a phone's packet for want of time. The phone is not told: every record
// shows it this replica's level, and one that hears none sends a probe.
func (p *Path) sheds(f *frame.Frame, waited time.Duration) bool {
	cause, shed := p.links.Triage(f, waited)
	if shed {
		p.counts.Add(cause)
	}
	return shed
}

// shedsUnread reports whether any packet of a settled call's would be shed, so that its record need not be opened.
func (p *Path) shedsUnread(c *call) bool {
	if p.links.Level <= triage.SecondLegs || c.far == 0 {
		return false
	}
	rank := triage.RankOfCall(c.address, c.far, c.leg)
	if rank < p.links.Level {
		p.counts.Add(stats.Shed(rank))
	}
	return rank < p.links.Level
}

// shedForAnchor follows a frame that its anchor replica has no room for. If the other leg's has none either, the phone is told.
func (p *Path) shedForAnchor(b *bearer, f *frame.Frame, far session.Leg) {
	if p.links.Refuses(p.links.Pick(b.anchor, b.Address, 0, 1-far), f) {
		p.counts.Add(stats.Refusals)
		note := frame.PackNote(nil, f.Packet.Destination, b.Address, 0, &frame.Full{})
		p.sendNote(b, &frame.Origin{}, &note)
	}
}
