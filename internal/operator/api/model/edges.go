package model

import (
	"cmp"
	"fmt"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// EdgeStatus is an edge, as the leader of its core's first shard hears it.
type EdgeStatus struct {
	Name     string           `json:"name"`
	Core     string           `json:"core" doc:"That it stands in front of"`
	Report   *peer.EdgeReport `json:"report,omitempty" doc:"Absent if that core does not hear it, or does not answer"`
	Members  []MemberStatus   `json:"members,omitempty" doc:"Absent unless it has two nodes"`
	Troubles []EdgeTrouble    `json:"troubles,omitempty" doc:"Absent if it is well, or if its core does not answer"`
}

// EdgeTrouble is one thing that is wrong with an edge.
type EdgeTrouble struct {
	Text string `json:"text"`
	Risk bool   `json:"risk,omitempty" doc:"It harms no UE yet"`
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
		s.Troubles = edgeTroubles(t, id, s.Report)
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

// edgeTroubles judges an edge by its report, which is nil if its core does not hear it. A pair goes by its own name, and not by a member's.
func edgeTroubles(t *federation.Topology, id session.NodeID, r *peer.EdgeReport) (troubles []EdgeTrouble) {
	name, core, isPair := t.NodeName(id), t.EdgeOf(id).Core, t.Partner(id) != 0
	if isPair {
		name = t.Core(id.Core()).Name
	}
	add := func(risk bool, format string, args ...any) {
		troubles = append(troubles, EdgeTrouble{fmt.Sprintf(format, args...), risk})
	}
	if r == nil {
		add(false, "%s does not hear %s, so its gNBs have no service; `baton up %[2]s` starts it", core, name)
		return troubles
	}
	for _, impairment := range r.Impairments() {
		add(false, "%s %s", name, impairment)
	}
	if r.Load.Overloaded {
		add(false, "%s is overloaded, so its calls lose frames; give it a processor of its own, or give %s another edge", name, core)
	}
	if isPair && !r.HasMirror() {
		add(true, "%s has no mirror, so its calls would end with its machine: %s", name, cmp.Or(r.Unmirrored, "the first copy is under way"))
	}
	return troubles
}
