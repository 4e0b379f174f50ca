package model

import (
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// EdgeStatus is an edge, as the leader of its core's first shard hears it.
type EdgeStatus struct {
	Name    string           `json:"name"`
	Core    string           `json:"core" doc:"That it stands in front of"`
	Report  *peer.EdgeReport `json:"report,omitempty" doc:"Absent if that core does not hear it, or does not answer"`
	Members []MemberStatus   `json:"members,omitempty" doc:"Absent unless it has two nodes"`
}

// MemberStatus is one node of an edge that has two.
type MemberStatus struct {
	Name string `json:"name"`
	Role string `json:"role" doc:"active or alone (it serves, with a mirror or without), mirror, copying, waiting, or silent"`
}

func edgeStatus(t *federation.Topology, id session.NodeID, leaders map[session.ShardID]*admin.NodeStatus) EdgeStatus {
	s := EdgeStatus{Name: t.NodeName(id), Core: t.EdgeOf(id).Core}
	if leader := leaders[t.CoreOfEdge(id).Shard(0)]; leader != nil {
		s.Report = leader.Edge(id)
	}
	for i, member := range t.Members(id) {
		role := peer.RoleSilent
		if s.Report != nil && i < len(s.Report.Members) {
			role = s.Report.Members[i].Role
		}
		if t.Partner(member) != 0 {
			s.Members = append(s.Members, MemberStatus{t.NodeName(member), role})
		}
	}
	return s
}
