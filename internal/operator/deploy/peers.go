package deploy

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/model/session"
)

// canSpare fails unless the node's shard could recover it: its peers are all ready, or one would vouch for it.
func (m *Machine) canSpare(ctx context.Context, id session.NodeID) error {
	err := m.peersReady(ctx, id)
	if err != nil && m.isVouchedFor(ctx, id) {
		return nil
	}
	return err
}

// isVouchedFor reports whether the node is one of the last two voters, and the other holds its pledge.
func (m *Machine) isVouchedFor(ctx context.Context, id session.NodeID) bool {
	for _, peer := range m.peersOf(id) {
		status, err := m.Prober.NodeStatus(ctx, peer)
		if err == nil && len(status.VotedOut) > 0 && !slices.Contains(status.VotedOut, id.Replica()) {
			return true
		}
	}
	return false
}

// canRebuild fails unless a stopped node's shard has what the node's disk has, and could give it to an empty one.
// The peers need not be ready: they may be waiting for this very node to answer.
func (m *Machine) canRebuild(ctx context.Context, id session.NodeID) error {
	if m.peersReady(ctx, id) == nil || m.isVouchedFor(ctx, id) {
		return nil
	}
	name, withState := m.Topology.NodeName(id), 0
	for _, peer := range m.peersOf(id) {
		status, err := m.Prober.NodeStatus(ctx, peer)
		if err != nil {
			return fmt.Errorf("an empty %s could not recover without %s; start that first: %w", name, m.Topology.NodeName(peer), err)
		}
		if status.Term > 0 {
			withState++
		}
	}
	if 2*withState <= m.Topology.Replicas(id.Shard()) {
		return fmt.Errorf("a majority of the shard's disks would be empty, and %s may have entries that no other has; start it as it is, or restore a backup", name)
	}
	return nil
}

func (m *Machine) peersOf(id session.NodeID) (peers []session.NodeID) {
	for r := range m.Topology.Replicas(id.Shard()) {
		if r != id.Replica() {
			peers = append(peers, id.Shard().Node(r))
		}
	}
	return peers
}

func (m *Machine) peersReady(ctx context.Context, id session.NodeID) error {
	for _, peer := range m.peersOf(id) {
		if err := m.Prober.Ready(ctx, peer); err != nil {
			return fmt.Errorf("stopping %s would stall its shard, because %s is not ready: %w", m.Topology.NodeName(id), m.Topology.NodeName(peer), err)
		}
	}
	return nil
}
