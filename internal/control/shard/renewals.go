package shard

import (
	"slices"

	"baton/internal/control/serving"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// renewer returns the sibling that asks the homes for this replica's leases, or zero: see serving/renewals.go.
func (s *Shard) renewer() session.NodeID {
	once := s.cfg.RenewOnce || len(s.cfg.Topology.Homes) > serving.ManyHomes
	if leader := s.status.Leader; once && s.level() >= level.V4 && leader >= 0 && leader != s.cfg.Self.Replica() {
		return s.cfg.Self.Shard().Node(leader)
	}
	return 0
}

func (s *Shard) takeRenewals(m *peer.Renewals) {
	m.Answers = slices.DeleteFunc(m.Answers, func(a peer.PassedAnswer) bool {
		return s.cfg.Topology.Node(a.From) == nil || !s.machine.inStep(a.From.Shard())
	})
	for _, a := range m.Answers {
		s.post.leaders[a.From.Shard()] = a.From.Replica()
	}
	s.leases.TakeRenewals(s.now, m)
}
