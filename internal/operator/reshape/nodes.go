package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// starts reports whether it falls to this command to start a node.
func (r *Reshaper) starts(id session.NodeID) bool {
	return !r.NoStart && r.Machine.Keeps(id) && !r.Machine.Topology.Revoked(id) && !r.abandons(id.Shard())
}

// converge brings the processes into line with the file in force. It starts this machine's nodes that
// do not go by it, waits until the awaited ones are ready, and returns the others that are still behind.
func (r *Reshaper) converge(ctx context.Context, awaited, founded []session.NodeID) (behind []session.NodeID, err error) {
	t := r.topology()
	behind, err = r.lagging(ctx)
	if err != nil {
		return nil, err
	}
	awaited = slices.Compact(slices.Sorted(slices.Values(awaited)))
	for _, id := range awaited {
		if (slices.Contains(behind, id) || t.Node(id).API == "") && !r.starts(id) {
			r.askToStart(id, slices.Contains(founded, id))
		}
	}
	absent := slices.Concat(behind, awaited)
	slices.Sort(absent)
	if err := r.start(ctx, slices.Compact(absent), behind, founded); err != nil {
		return nil, err
	}
	for _, id := range awaited {
		if t.Node(id).API == "" {
			continue
		}
		if err := await(ctx, r.Machine.Patience, r.Say, func() error { return r.ready(ctx, id) }); err != nil {
			return nil, err
		}
		r.Say("%s is ready.", t.NodeName(id))
	}
	if len(behind) == 0 {
		return nil, nil
	}
	return r.lagging(ctx)
}

// askToStart says what a node needs that this command does not start.
func (r *Reshaper) askToStart(id session.NodeID, firstStart bool) {
	t := r.topology()
	what := t.NodeName(id)
	if firstStart {
		what += " with --first-start"
	}
	r.Say("At %s, unpack what `baton bundle %s` writes, and start %s.", t.Node(id).Reached(), t.NodeName(id), what)
}

// ready is not fooled by a process that has been told to stop, and has yet to: that keeps its old file.
func (r *Reshaper) ready(ctx context.Context, id session.NodeID) error {
	t := r.topology()
	status, err := r.Client.NodeStatus(ctx, id)
	switch {
	case err != nil:
		return fmt.Errorf("%s does not answer", t.NodeName(id))
	case !r.hasTokens(ctx, id, status.Tokens):
		return fmt.Errorf("%s has not taken %s", t.NodeName(id), access.TokensFile)
	case status.Revision < t.Revision:
		return fmt.Errorf("%s has revision %d of the file", t.NodeName(id), status.Revision)
	case r.Client.Ready(ctx, id) != nil:
		return fmt.Errorf("%s is catching up", t.NodeName(id))
	}
	return nil
}

// start starts this machine's share of the nodes. It first stops any process of theirs that is
// behind and still at an address that it had: one that its shard does not hear, or whose API is not where the file says.
func (r *Reshaper) start(ctx context.Context, nodes, behind, founded []session.NodeID) error {
	nodes = slices.DeleteFunc(nodes, func(id session.NodeID) bool { return !r.starts(id) })
	if len(nodes) == 0 {
		return nil
	}
	status, err := r.Client.Status(ctx)
	if err != nil {
		return err
	}
	leaders := status.Leaders()
	var old, fresh, stale []session.NodeID
	for _, id := range nodes {
		leader := leaders[id.Shard()]
		switch {
		case slices.Contains(founded, id):
			fresh = append(fresh, id)
		case leader != nil && slices.Contains(behind, id) && (!leader.Hears(id) || r.apiHasMoved(ctx, leader, id, stale)):
			old, stale = append(old, id), append(stale, id)
		default:
			old = append(old, id)
		}
	}
	if _, err := r.Machine.Down(ctx, stale); err != nil {
		return err
	}
	var group errgroup.Group
	for firstStart, nodes := range map[bool][]session.NodeID{false: old, true: fresh} {
		group.Go(func() error {
			_, err := r.Machine.Up(ctx, nodes, firstStart)
			return err
		})
	}
	err = group.Wait()
	if errors.Is(err, deploy.ErrNotReady) {
		return fmt.Errorf("%w; %w", err, ErrUnfinished)
	}
	return err
}

// apiHasMoved reports whether nothing listens at a node's API, and its shard can spare it beside those that are to be stopped.
func (r *Reshaper) apiHasMoved(ctx context.Context, leader *admin.NodeStatus, id session.NodeID, stopping []session.NodeID) bool {
	if slices.ContainsFunc(stopping, func(other session.NodeID) bool { return other.Shard() == id.Shard() }) {
		return false
	}
	_, err := r.Client.NodeStatus(ctx, id)
	return err != nil && CanSpare(r.topology(), leader, id) == nil
}
