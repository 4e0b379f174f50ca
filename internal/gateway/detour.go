package gateway

import (
	"baton/internal/base/mono"
	"baton/internal/dataplane/leg"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// An emergency call whose anchor has gone comes by another ground shard, which cannot check its origin: see leg/detour.go.
//
// Invariant: what comes by a detour adds nothing to a bill, closes no flow and raises no fence.

// detour is the ground shard by which an address's emergency packets have lately come, if that is not its anchor.
type detour struct {
	by    session.ShardID
	until mono.Time
}

func (g *Gateway) takesDetour(from session.NodeID, p *frame.Packet) bool {
	t := g.links.Topology
	if !g.links.MayDetour(p, p.Destination) || !t.Is(from.Core(), federation.Ground) || t.AnchorOf(p.Source) == 0 {
		return false
	}
	return !p.Note() || p.Ask() != nil || p.Use() != nil
}

// noteWay follows each packet of the datagram in hand.
func (g *Gateway) noteWay(p *phone, packet *frame.Packet) {
	switch {
	case !g.takesDetour(g.anchor, packet):
	case !g.anchors(g.anchor.Shard(), p.address):
		p.detour = detour{g.anchor.Shard(), g.links.Now.Add(3 * leg.DetourAnnouncedEvery)}
	case !packet.Note(): // an anchor sends notes in a phone's name, whether or not it reaches the phone
		p.detour = detour{}
	}
}

// anchorFor returns the ground shard by which a packet goes to a phone.
func (g *Gateway) anchorFor(p *phone, anchor session.ShardID, packet *frame.Packet) session.ShardID {
	if g.links.MayDetour(packet, packet.Source) && g.links.Now < p.detour.until {
		return p.detour.by
	}
	return g.links.AnchorFor(anchor, packet, packet.Source)
}
