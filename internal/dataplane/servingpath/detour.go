package servingpath

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// This is a serving replica's part of leg/detour.go. A caller may be silent when its anchor goes, or its detour's shard
// restarts. So each replica that has carried the call keeps the way to it open, for session.CallBackWithin after its last packet.
// The phone keeps naming the centre, for replicas that have not carried it.

// detour is what a replica needs to keep an emergency call's way open.
type detour struct {
	centre    session.Address
	by        session.ShardID // that was last shown the ticket
	watched   bool            // in Path.callers
	carriedAt mono.Time
	claimedAt mono.Time
}

// noteToCentre follows a phone's note to an emergency destination.
func (p *Path) noteToCentre(b *bearer, note *frame.Packet) {
	switch {
	case note.Use() != nil:
		p.watchCall(b, note.Destination)
	case note.Ask() != nil && note.Destination != p.links.Topology.MainRoute(): // it holds a packet; every phone asks about that route
		p.noteEmergency(b)
	}
}

// watchCall follows each emergency packet, either way.
func (p *Path) watchCall(b *bearer, centre session.Address) {
	d := &b.exemptState().detour
	d.centre, d.carriedAt = centre, p.now()
	if !d.watched {
		d.watched = true
		p.callers = append(p.callers, timer{b: b, at: p.now().Add(leg.DetourAnnouncedEvery)})
	}
}

// renewDetour sends a note in the caller's name, if its anchor is away.
func (p *Path) renewDetour(t timer) {
	b := t.b
	if b.Held == forgotten {
		return
	}
	d := &b.exemptState().detour
	d.watched = p.within(session.CallBackWithin, d.carriedAt)
	if !d.watched {
		return
	}
	p.callers = append(p.callers, timer{b: b, at: p.now().Add(leg.DetourAnnouncedEvery)})
	if b.Phase == session.Serving && p.leased(b) && p.links.DetourOf(b.anchor) != 0 {
		note := frame.PackNote(nil, b.Address, d.centre, 0, &frame.Use{To: frame.PhoneIncarnation(b.ID, b.Epoch)})
		p.toAnchor(b, &frame.Frame{Origin: frame.Origin{ID: uint64(b.ID), Epoch: b.Epoch}, Packet: note})
	}
}

// claimDetour precedes each packet that takes a detour. It shows the ticket to every replica of that ground shard, since any
// may get the downlink, and repeats that for one that has missed it or restarted.
func (p *Path) claimDetour(b *bearer, by session.ShardID) {
	d := &b.exemptState().detour
	if d.by == by && p.within(askEvery, d.claimedAt) {
		return
	}
	d.by, d.claimedAt = by, p.now()
	f := p.claimOf(b)
	f.Ticket, f.Target = b.Ticket, by
	p.links.SendToAll(by, &f)
}
