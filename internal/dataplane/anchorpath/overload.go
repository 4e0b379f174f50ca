package anchorpath

import (
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// refuse follows a frame that the next hop has no room for. If other, which gets the second copy, has none either, it tells the origin.
// from is the gateway or the anchor that a Downlink came from.
func (p *Path) refuse(other session.NodeID, f *frame.Frame, from session.NodeID) {
	address := f.Packet.Source
	if f.Kind == frame.Downlink {
		address = f.Packet.Destination
	}
	r := p.routes.at(address) // nil on a detour
	if r == nil || !p.links.Refuses(other, f) {
		return
	}
	p.counts.Add(stats.Refusals)
	if f.Kind == frame.Downlink {
		p.answer(from, r, f, &frame.Full{})
		return
	}
	p.tellOwnerFull(r, f.Packet.Destination)
}

func (p *Path) tellOwnerFull(r *route, far session.Address) {
	note := frame.Frame{Kind: frame.Downlink, Packet: frame.PackNote(p.note[:], far, r.Address, 0, &frame.Full{})}
	p.links.Send(p.links.Pick(r.Owner, r.Address, r.replicas, 0), &note)
}
