package deploy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// settle lets phones and other cores find a restarted node before its neighbour goes.
const settle = time.Second

// Restart restarts the nodes one at a time, each only while its shard
// can do without it. It takes leaders last, so that a shard has one election.
func (m *Machine) Restart(ctx context.Context, nodes []session.NodeID, restarted func(name string, took time.Duration)) error {
	if err := m.Revive(ctx); err != nil {
		return err
	}
	if err := m.CheckReleases(nodes); err != nil {
		return err
	}
	var followers, leaders, edges []session.NodeID
	for _, id := range nodes {
		if m.isEdge(id) {
			edges = append(edges, id)
			continue
		}
		status, err := m.statusOf(ctx, id)
		if err != nil {
			return err
		}
		if status.Leader == id.Replica() {
			leaders = append(leaders, id)
		} else {
			followers = append(followers, id)
		}
	}
	// Going across the shards first lets one settle while the next is worked on.
	slices.SortStableFunc(followers, func(a, b session.NodeID) int { return a.Replica() - b.Replica() })
	settled := map[session.ShardID]time.Time{}
	for _, id := range slices.Concat(followers, leaders, m.MirrorsFirst(ctx, edges)) {
		if err := pause(ctx, time.Until(settled[id.Shard()])); err != nil {
			return err
		}
		began := time.Now()
		if err := m.restart(ctx, id); err != nil {
			return err
		}
		settled[id.Shard()] = time.Now().Add(settle)
		restarted(m.Topology.NodeName(id), time.Since(began))
	}
	return m.Revive(ctx)
}

// Revive starts those of m.Revived that have stopped, and waits for them.
func (m *Machine) Revive(ctx context.Context) error {
	stopped := slices.DeleteFunc(slices.Clone(m.Revived), func(id session.NodeID) bool { return m.Runs(id) || m.checkPorts(id) != nil })
	_, err := m.Up(ctx, stopped, false)
	return err
}

// statusOf gives a node whose certificate is refused the time to notice a new one.
func (m *Machine) statusOf(ctx context.Context, id session.NodeID) (admin.NodeStatus, error) {
	for giveUp := time.Now().Add(3 * federation.RereadEvery); ; {
		status, err := m.Prober.NodeStatus(ctx, id)
		if !errors.As(err, new(*tls.CertificateVerificationError)) || time.Now().After(giveUp) || pause(ctx, 4*pollEvery) != nil {
			return status, err
		}
	}
}

func (m *Machine) restart(ctx context.Context, id session.NodeID) (err error) {
	if m.isEdge(id) {
		return m.restartEdge(ctx, id)
	}
	lock, err := m.lockShard(id.Shard())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	if err := m.Poll(ctx, func() error { return cmp.Or(m.Revive(ctx), m.canSpare(ctx, id)) }); err != nil {
		return err
	}
	before, err := m.Prober.NodeStatus(ctx, id)
	if err != nil {
		return err
	}
	leases := map[session.ShardID]bool{}
	for _, lease := range before.Leases {
		leases[lease.Home] = lease.Recent
	}
	if !m.Runs(id) {
		return m.restartSupervised(ctx, id, leases)
	}
	// An interrupt waits until the node has been started again.
	if _, err := m.process(id).stop(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	if err := m.process(id).start(m.Executable); err != nil {
		return err
	}
	return m.await(ctx, id, func(ctx context.Context, id session.NodeID) error { return m.serving(ctx, id, leases) })
}

func (m *Machine) restartSupervised(ctx context.Context, id session.NodeID, leases map[session.ShardID]bool) error {
	running, err := m.Find(id)
	if err != nil {
		return err
	}
	if running == nil {
		return fmt.Errorf("%s has stopped; start it, and run this again", m.Topology.NodeName(id))
	}
	if _, err := m.Recycle(ctx, id, running); err != nil {
		return err
	}
	return m.Poll(ctx, func() error { return m.serving(ctx, id, leases) })
}

// serving fails until the node is ready and has its leases back from the homes that it was hearing from.
func (m *Machine) serving(ctx context.Context, id session.NodeID, had map[session.ShardID]bool) error {
	if err := m.Prober.Ready(ctx, id); err != nil {
		return err
	}
	status, err := m.Prober.NodeStatus(ctx, id)
	for _, lease := range status.Leases {
		if had[lease.Home] && lease.Left == 0 {
			return fmt.Errorf("it has no lease from %s yet", m.Topology.ShardName(lease.Home))
		}
	}
	return err
}

// CheckReleases fails if one of the nodes runs another binary, in a federation that the last release has yet to finalise.
// This release would raise its level, and older ones could not follow.
func (m *Machine) CheckReleases(nodes []session.NodeID) error {
	if m.Topology.Level >= level.Previous {
		return nil
	}
	for _, id := range nodes {
		if running, err := m.Find(id); err == nil && running != nil && !running.Runs(m.Executable) {
			return fmt.Errorf("%s runs the release %s, and the federation is below level %d. Finalise an upgrade to the last release first, "+
				"or see \"Upgrading with everything stopped\" in docs/guides/upgrade.md", m.Topology.NodeName(id), running.Version, level.Previous)
		}
	}
	return nil
}
