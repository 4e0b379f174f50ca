package shard

import (
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// This file carries the IMS's voice grants between a ground node and an edge: see peer.VoiceOrder. Nothing is logged, and any replica does.

func (m *machine) findCallers(q *admin.FindCallers) (found admin.CallersFound) {
	for _, name := range q.Of[:min(len(q.Of), admin.MaxIMSBatch)] {
		if name.Session == 0 {
			name.Session = m.anchor.SessionAt(name.Address)
		}
		found.Of = append(found.Of, m.home.FindCaller(name.Session))
	}
	return found
}

// OrderVoice sends an order once. Config.Answered gets the outcome, in one byte, under the order's Ask.
func (s *Shard) OrderVoice(owner session.ShardID, m *peer.VoiceOrder) {
	m.Asker = s.cfg.Self
	if owner == s.cfg.Self.Shard() {
		s.passVoiceOrder(m)
	} else {
		s.post.ToLeader(owner, m)
	}
}

// TellMedia tells the gateways that lead to an address of a grant.
func (s *Shard) TellMedia(far session.Address, m *peer.VoiceMedia) {
	for _, gateway := range s.cfg.Topology.GatewayNodes(far) {
		s.cfg.Network.ToNode(gateway, false, peer.GatewayMessage(m))
	}
}

func (s *Shard) passVoiceOrder(m *peer.VoiceOrder) {
	if s.cfg.Topology.CoreOfEdge(m.Edge) == s.cfg.Self.Core() {
		m.Full = s.cfg.Full()
		s.post.toEdge(m.Edge, m)
	}
}

func (s *Shard) passVoiceAnswer(from session.NodeID, m *peer.VoiceAnswer) {
	switch t := s.cfg.Topology; {
	case m.Asker == s.cfg.Self:
		s.cfg.Answered(m.Ask, []byte{byte(m.Outcome)})
	case t.CoreOfEdge(from) != 0 && t.Node(m.Asker) != nil && t.Is(m.Asker.Core(), federation.Ground):
		s.post.ToNode(m.Asker, m)
	}
}
