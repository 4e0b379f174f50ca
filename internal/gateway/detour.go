package gateway

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// An emergency call may come by another ground shard than its anchor: see leg/detour.go. That shard has checked the
// epoch's ticket, but lacks the anchor's fence, so it may pass on a former owner's packet.
//
// Invariant: what comes by a detour adds nothing to a bill, closes no flow, and does nothing under an epoch below one that has come.

// detour is the ground shard by which an address's emergency packets have lately come, if that is not its anchor.
type detour struct {
	by     session.ShardID
	until  mono.Time
	latest session.Ref // by any way
}

func (g *Gateway) takesDetour(from session.NodeID, p *frame.Packet) bool {
	t := g.links.Topology
	if !g.links.MayDetour(p, p.Destination) || !t.Is(from.Core(), federation.Ground) || t.AnchorOf(p.Source) == 0 {
		return false
	}
	return !p.Note() || p.Ask() != nil || p.Use() != nil
}

// noteWay precedes each frame of the datagram in hand. It reports false for one that a former owner has sent by a detour.
func (g *Gateway) noteWay(p *phone, f *frame.Frame) bool {
	if !g.takesDetour(g.anchor, &f.Packet) {
		return true
	}
	d, ref := &p.detour, session.Ref{ID: session.ID(f.Origin.ID), Epoch: f.Origin.Epoch}
	switch {
	case g.anchors(g.anchor.Shard(), p.address):
		if !f.Packet.Note() { // an anchor sends notes in a phone's name, whether or not it reaches the phone
			*d = detour{latest: ref}
		}
	case f.Origin.Precedes(d.latest) || p.fences(&f.Origin):
		return false
	default:
		*d = detour{g.anchor.Shard(), g.links.Now.Add(3 * leg.DetourAnnouncedEvery), ref}
	}
	return true
}

// anchorFor returns the ground shard by which a packet goes to a phone.
func (g *Gateway) anchorFor(p *phone, anchor session.ShardID, packet *frame.Packet) session.ShardID {
	if g.links.MayDetour(packet, packet.Source) && g.links.Now < p.detour.until {
		return p.detour.by
	}
	return g.links.AnchorFor(anchor, packet, packet.Source)
}
