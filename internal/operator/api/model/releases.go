package model

import (
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Releases says which release each running node, gateway and edge has. It has the zero Release for any other.
type Releases map[session.NodeID]level.Release

// ReleasesOf gathers that from a federation's status, and from what nodes have said at their own APIs.
// Where two words differ, as just after a restart, the one with the lower level counts.
func ReleasesOf(status Status, own []admin.NodeStatus) Releases {
	found := Releases{}
	for _, leader := range status.Leaders() {
		for r, release := range leader.Releases {
			if id := leader.Node.Shard().Node(r); leader.Hears(id) {
				found.note(id, release)
			}
		}
		found.noteStateless(leader)
	}
	for _, node := range own {
		found.note(node.Node, node.Release)
		found.noteStateless(&node)
	}
	return found
}

func (found Releases) noteStateless(by *admin.NodeStatus) {
	for _, file := range by.GatewayFiles {
		found.note(file.Gateway, file.Release)
	}
	for _, edge := range by.Edges {
		if len(edge.Members) == 0 {
			found.note(edge.Edge, edge.Release)
		}
		for i, member := range edge.Members[:min(len(edge.Members), federation.MaxMembers)] {
			found.note(edge.Edge.Shard().Node(i), member.Release)
		}
	}
}

func (found Releases) note(id session.NodeID, release level.Release) {
	if had, known := found[id]; release.Level != 0 && (!known || release.Level < had.Level) {
		found[id] = release
	}
}

// MustUpgrade lists the nodes, gateways and edges that may run again, and so must speak a level before it is raised.
func MustUpgrade(t *federation.Topology) (nodes []session.NodeID) {
	for _, id := range t.Nodes() {
		if !t.Revoked(id) && !t.Node(id).Retire && (!t.Is(id.Core(), federation.Edge) || t.IsMember(id)) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
