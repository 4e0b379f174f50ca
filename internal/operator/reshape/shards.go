package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/probe"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func checkMajorities(from, wish *federation.Topology) error {
	for _, shard := range wish.GroundShards {
		if 2*revokedIn(wish, shard) >= wish.Replicas(shard) && revokedIn(wish, shard) > revokedIn(from, shard) {
			return fmt.Errorf("%s would lose its majority, and its subscribers their home. Renew or move one node at a time, or restore a backup", wish.ShardName(shard))
		}
	}
	return nil
}

func revokedIn(t *federation.Topology, shard session.ShardID) (n int) {
	for r := range t.Replicas(shard) {
		if t.Revoked(shard.Node(r)) {
			n++
		}
	}
	return n
}

// checkShards refuses to restart a node that its shard cannot do without, or to drain a plane that does not answer.
func (r *Reshaper) checkShards(ctx context.Context, p *Plan) error {
	restarting := slices.DeleteFunc(restarts(p.from, p.wish), p.from.Revoked)
	retiring := func(c federation.Core) bool { return drains(c) && !r.LeaveRetiring }
	if len(restarting) == 0 && !slices.ContainsFunc(p.wish.Cores, retiring) {
		return nil // a revocation must not wait for the slowest shard
	}
	status, err := r.statusAfterElections(ctx, restarting)
	if err != nil {
		return err
	}
	leaders := status.Leaders()
	for i, id := range restarting {
		if r.InPlace && i > 0 && restarting[i-1].Shard() == id.Shard() {
			return fmt.Errorf("the nodes of %s must move one at a time, and each step rewrites %s; apply a copy of it", p.from.ShardName(id.Shard()), federation.FileName)
		}
		leader := leaders[id.Shard()]
		if leader == nil && unused(p.from, id.Shard()) {
			continue
		}
		err := CanSpare(p.from, leader, id)
		if (errors.Is(err, errShort) || errors.Is(err, errSilent)) && r.willMend(p.from, id.Shard(), leader, restarting) {
			continue
		}
		if err != nil {
			return err
		}
	}
	for _, c := range p.wish.Cores {
		inForce := p.from.CoreNamed(c.Name)
		if inForce == nil || !retiring(c) || slices.Contains(r.Abandoned, c.Name) {
			continue
		}
		if _, err := leadersOf(inForce, status); err != nil && c.Kind == federation.Plane { // each step waits for a ground core
			return fmt.Errorf("%[1]s does not answer, and may hold usage that has not reached its homes. Start it, or give that up with --abandon %[1]s", c.Name)
		}
	}
	return nil
}

// statusAfterElections asks a few times while one of the nodes' shards is silent: a run that was killed may just have restarted its leader.
func (r *Reshaper) statusAfterElections(ctx context.Context, nodes []session.NodeID) (status model.Status, err error) {
	for range 4 { // each waits 1.5 s for a shard that is silent
		status, err = r.Client.Status(ctx)
		leaders := status.Leaders()
		if err != nil || !slices.ContainsFunc(nodes, func(id session.NodeID) bool { return leaders[id.Shard()] == nil }) {
			break
		}
	}
	return status, err
}

// willMend reports whether Apply starts what a shard lacks, as after a run that was killed: each node
// that its leader misses or, if it has none, a node that is stopped and is not waiting to restart.
func (r *Reshaper) willMend(t *federation.Topology, shard session.ShardID, leader *admin.NodeStatus, restarting []session.NodeID) bool {
	r.Machine.Topology = t
	nodes := slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return id.Shard() != shard })
	if leader == nil {
		return slices.ContainsFunc(nodes, func(id session.NodeID) bool {
			return r.starts(id) && r.Machine.HasRun(id) && !r.Machine.Runs(id) && !slices.Contains(restarting, id)
		})
	}
	return !slices.ContainsFunc(nodes, func(id session.NodeID) bool { return !leader.Hears(id) && !r.starts(id) })
}

var (
	errShort  = errors.New("another of its nodes is down or catching up")
	errSilent = errors.New("does not answer, and an empty node cannot recover without a majority of it; bring one back, or restore a backup")
)

// CanSpare fails unless a node's shard would serve on without it, and could fill its disk again. leader is nil if the shard is silent.
func CanSpare(t *federation.Topology, leader *admin.NodeStatus, id session.NodeID) error {
	shard := t.ShardName(id.Shard())
	switch {
	case t.Replicas(id.Shard()) < 3:
		return fmt.Errorf("%s cannot spare %s, since it has fewer than three nodes", shard, t.NodeName(id))
	case leader == nil:
		return fmt.Errorf("%s %w", shard, errSilent)
	}
	for r := range leader.ReplicasUp {
		if err := leader.Unsound(r); err != nil && r != id.Replica() && leader.Hears(id) {
			return fmt.Errorf("%s cannot spare %s while %w: %s %w", shard, t.NodeName(id), errShort, t.NodeName(id.Shard().Node(r)), err)
		}
	}
	return nil
}

// checkRevocations refuses to stop a ground shard that serves only thanks to a node that is to be revoked. It asks no such node.
func (r *Reshaper) checkRevocations(ctx context.Context, p *Plan) error {
	for _, shard := range p.wish.GroundShards {
		if r.MayStopShards || revokedIn(p.wish, shard) <= revokedIn(p.from, shard) {
			continue
		}
		staying := slices.DeleteFunc(p.wish.Nodes(), func(id session.NodeID) bool { return id.Shard() != shard || p.wish.Revoked(id) })
		unready := failing(staying, func(id session.NodeID) bool {
			if p.from.Node(id).API == "" { // all that can be known of it is whether it runs
				return probe.Running(p.from, []session.NodeID{id}) == 0
			}
			return r.Client.Ready(ctx, id) != nil
		})
		if len(unready) > 0 && 2*(revokedIn(p.wish, shard)+len(unready)) >= p.wish.Replicas(shard) {
			return fmt.Errorf("%s would lose its majority and stop, since %s is not ready. Start or replace that first, or add --even-if-it-stops",
				p.wish.ShardName(shard), p.wish.NodeName(unready[0]))
		}
	}
	return nil
}
