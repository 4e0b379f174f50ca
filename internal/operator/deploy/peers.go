package deploy

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/model/session"
)

// canSpare fails unless the shard of a running node could recover it: its peers are all ready, or its partner is and would vouch for it.
func (m *Machine) canSpare(ctx context.Context, id session.NodeID) error {
	err := m.peersReady(ctx, id)
	if err == nil {
		return nil
	}
	if partner := m.partnerOf(ctx, id); partner != 0 && m.Prober.Ready(ctx, partner) == nil {
		return nil
	}
	return err
}

// partnerOf returns the other of the last two voters, if the node is one and the other still holds its pledge. It is zero otherwise.
func (m *Machine) partnerOf(ctx context.Context, id session.NodeID) session.NodeID {
	for _, peer := range m.peersOf(id) {
		status, err := m.Prober.NodeStatus(ctx, peer)
		votes := func(id session.NodeID) bool { return !slices.Contains(status.VotedOut, id.Replica()) }
		if err == nil && !status.Suspect && status.Forwarding && len(status.VotedOut) > 0 && votes(id) && votes(peer) {
			return peer
		}
	}
	return 0
}

// canRebuild fails unless a stopped node's shard has what the node's disk has, and could give it to an empty one.
//
// Only a shard that serves can show that. A peer that waits for this very node may have a term and a log, and
// still be stale or half refilled. Then only a node whose disk is gone already may start empty.
func (m *Machine) canRebuild(ctx context.Context, id session.NodeID) error {
	if m.peersReady(ctx, id) == nil || m.partnerOf(ctx, id) != 0 {
		return nil
	}
	p, withState := m.process(id), 0
	for _, peer := range m.peersOf(id) {
		status, err := m.Prober.NodeStatus(ctx, peer)
		if err != nil {
			return fmt.Errorf("an empty %s could not recover without %s; start that first: %w", p.name, m.Topology.NodeName(peer), err)
		}
		if status.Term > 0 {
			withState++
		}
	}
	if 2*withState <= m.Topology.Replicas(id.Shard()) {
		return fmt.Errorf("a majority of the shard's disks would be empty, and %s may have entries that no other has; start it as it is, or restore a backup", p.name)
	}
	if p.hasDisk() {
		return fmt.Errorf("the shard is not serving, and %[1]s may have entries that no other has; start it as it is, with `baton up %[1]s`. "+
			"Only if its disk is beyond repair, move %[2]s away and run this again", p.name, DataDir(m.Dir, p.name))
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
