package shard

import (
	"baton/internal/control/home"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// page has the last core of a parked session tell its phone so. That core holds nothing of the session now.
// If the session has an owner, its anchor has lost that. Every other core then pages, since only the phone knows which cover it.
func (s *Shard) page(id session.ID) {
	page, ok := s.machine.home.Mobility.Page(id)
	switch t := s.cfg.Topology; {
	case !ok:
	case page.Fence != 0:
		s.pageThrough(page.Core, id, &page)
	default:
		for i := range t.Cores {
			if core := session.CoreID(i + 1); core != page.Core {
				s.pageThrough(core, id, &page)
			}
		}
		if t.HasEdgeAt(page.Radio) {
			for _, edge := range t.Edges() {
				s.post.toEdge(edge, &peer.Sought{Session: id})
			}
		}
	}
}

// pageThrough uses both of the phone's usual legs.
func (s *Shard) pageThrough(core session.CoreID, id session.ID, page *home.Page) {
	shard := s.cfg.Topology.ServingShard(core, id)
	if shard == 0 {
		return
	}
	legs := page.Address.Replicas(s.cfg.Topology.Replicas(shard))
	for leg := range session.Leg(session.Legs) {
		to := peer.Relay{Node: shard.Node(legs.Of(leg)), Radio: page.Radio}
		s.post.ToNode(to.Node, to.Reply(&radio.Page{Session: id, Fence: page.Fence, Tag: page.Tag}))
	}
}
