package servingpath

import (
	"time"

	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// shedsUnread reports whether a record is a packet of a phone whose call is shed, so that it need not be opened. The phone's data ranks lower still.
// The phone is not told: every record shows it this replica's level, and one that hears none sends a probe.
func (p *Path) shedsUnread(b *bearer, r *Record) bool {
	if !r.Sheddable() || b.traffic == nil || b.traffic.far == 0 || r.Replicas != b.replicas || p.inEmergency(b) {
		return false
	}
	var leg session.Leg
	if b.replicas.Of(0) != p.links.Self.Replica() {
		leg = 1
	}
	rank := triage.RankOfCall(b.Address, b.traffic.far, leg)
	if rank < p.links.Level {
		p.links.Drop(stats.Shed(rank))
		return true
	}
	return p.yields(b)
}

// yields reports whether a packet is dropped so that those of older calls are in time, and counts it. Its call keeps its place.
func (p *Path) yields(b *bearer) bool {
	if b.call == nil || !b.call.place.Held() || !p.book.Yields(&b.call.place) {
		return false
	}
	b.call.place.Keep(p.now())
	p.links.Drop(stats.Late)
	return true
}

// shedForAnchor follows a frame that its anchor replica has no room for. If the other leg's has none either, the phone is told.
func (p *Path) shedForAnchor(b *bearer, f *frame.Frame) {
	if p.links.Refuses(p.links.VoiceAnchor(b.anchor, b.Address, f.Replicas, 1-f.Leg), f) {
		p.sayFull(b, f.Packet.Destination)
	}
}

// sayFull tells a phone that there is no room for its voice to an address.
func (p *Path) sayFull(b *bearer, far session.Address) {
	p.counts.Add(stats.Refusals)
	note := frame.PackNote(nil, far, b.Address, 0, &frame.Full{})
	p.sendNote(b, &frame.Origin{}, &note)
}

// UplinkWaited returns the wait that a session's record is judged by: see admission.Book.Waits.
func (p *Path) UplinkWaited(id session.ID, waited time.Duration) time.Duration {
	if p.book != nil && p.book.Waits(waited) && p.hasOlderCall(p.bearers.Get(id)) {
		return triage.LateAfter
	}
	return waited
}

// DownlinkWaited is UplinkWaited for a packet to an address.
func (p *Path) DownlinkWaited(to session.Address, waited time.Duration) time.Duration {
	if p.book != nil && p.book.Waits(waited) && p.hasOlderCall(p.byAddress.Get(to)) {
		return triage.LateAfter
	}
	return waited
}

func (p *Path) hasOlderCall(b *bearer) bool {
	return b != nil && b.call != nil && p.book.IsOlder(&b.call.place)
}
