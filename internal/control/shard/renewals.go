package shard

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// renewsOnce reports whether only the leader asks the homes for leases, and keeps no spare links for that: see serving/renewals.go.
func (s *Shard) renewsOnce() bool {
	return (s.cfg.RenewOnce || len(s.cfg.Topology.Homes) > serving.ManyHomes)
}

// renewer returns the sibling that asks for this replica, or zero.
func (s *Shard) renewer() session.NodeID {
	if leader := s.status.Leader; s.renewsOnce() && leader >= 0 && leader != s.cfg.Self.Replica() {
		return s.cfg.Self.Shard().Node(leader)
	}
	return 0
}

func isOfLeases(m wire.Coder) bool {
	switch m.(type) {
	case *peer.LeaseRequest, *peer.LeaseAnswer, *serving.AskTime, *serving.HomeTime, *peer.AskProfiles, *peer.Profiles:
		return true
	}
	return false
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
