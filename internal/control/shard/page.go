package shard

import (
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// page has the last core of a parked session tell its phone so, by both of its usual legs. That core holds nothing of the session now.
func (s *Shard) page(id session.ID) {
	page, parked := s.machine.home.Page(id)
	if !parked {
		return
	}
	shard := s.cfg.Topology.ServingShard(page.Core, id)
	if shard == 0 {
		return
	}
	legs := page.Address.Replicas(s.cfg.Topology.Replicas(shard))
	for leg := range session.Leg(session.Legs) {
		to := peer.Relay{Node: shard.Node(legs.Of(leg)), Radio: page.Radio}
		s.post.ToNode(to.Node, to.Reply(&radio.Page{Session: id, Fence: page.Fence, Tag: page.Tag}))
	}
}
