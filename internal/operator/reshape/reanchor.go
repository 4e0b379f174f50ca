package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// This file moves ranges of addresses between anchors, in the steps that model/federation/reanchoring.go describes.

func (p *Plan) describeReanchoring() {
	t := p.wish
	if t.CallsOffAnchorMoves() {
		p.Lines = append(p.Lines, "Call off the move of anchors that is under way.")
	}
	for _, m := range t.UnfinishedAnchorMoves() {
		p.Lines = append(p.Lines, fmt.Sprintf("Move the anchor of %d addresses from %v, with their calls, from %s to %s.",
			m.Size, m.First, t.ShardName(m.From), t.ShardName(m.To)))
	}
}

// checkReanchoring refuses to move addresses where their calls would be less safe.
func (r *Reshaper) checkReanchoring(p *Plan) error {
	wanted := p.wish.WantedAnchorMoves()
	if len(wanted) == 0 || r.LeaveRetiring {
		return nil
	}
	if r.WithoutMajority {
		return errors.New("addresses cannot change anchors without a majority, since two operators could then give one range to two shards")
	}
	for _, m := range wanted {
		if err := checkAsSafe(p.wish, "addresses", m.From, m.To); err != nil {
			return err
		}
	}
	return nil
}

// awaitReanchoringStep waits until the next step may be taken.
func (r *Reshaper) awaitReanchoringStep(ctx context.Context) error {
	t := r.topology()
	if t.Reanchoring() == federation.Anchored {
		return nil
	}
	if err := r.awaitRoutes(ctx); err != nil || t.Reanchoring() == federation.Parting {
		return err
	}
	if err := r.awaitGateways(ctx); err != nil {
		return err
	}
	settledAt := time.Now().Add(federation.AnchorsSettle)
	if err := r.awaitLayout(ctx, shardsOf(t)); err != nil {
		return err
	}
	return r.awaitTime(ctx, settledAt, "the old anchors and the new ones both carry the addresses")
}

// awaitReached waits until every shard has been seen to reach the new anchors. They need not all answer at once.
func (r *Reshaper) awaitReached(ctx context.Context) error {
	t, left := r.topology(), shardsOf(r.topology())
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		gateways := r.askAboutGateways(ctx, t)
		status, err := r.Client.Status(ctx)
		leaders := status.Leaders()
		check := func(shard session.ShardID) error { return checkReached(t, shard, leaders[shard], gateways.up) }
		left = slices.DeleteFunc(left, func(shard session.ShardID) bool { return check(shard) == nil })
		if err != nil || len(left) == 0 {
			return err
		}
		return check(left[0])
	})
}

// awaitRoutes waits until every home has opened its routes at the anchors that join, or closed them at those that part.
func (r *Reshaper) awaitRoutes(ctx context.Context) error {
	t := r.topology()
	return r.awaitLeaders(ctx, t.Homes, func(home session.ShardID, leader *admin.NodeStatus) error {
		switch name := t.ShardName(home); {
		case leader == nil:
			return fmt.Errorf("%s does not answer, and may have routes to move", name)
		case leader.LayoutLogged >= t.LayoutVersion() && !leader.Reanchoring.Busy:
			return nil
		case leader.Reanchoring.Awaits != 0:
			return fmt.Errorf("%s has yet to confirm the routes of %s", t.ShardName(leader.Reanchoring.Awaits), name)
		default:
			return fmt.Errorf("%s is moving its routes", name)
		}
	})
}

// checkReached fails if a shard does not reach a new anchor, or is one and does not reach a gateway node that is up. The switch would silence their calls.
func checkReached(t *federation.Topology, shard session.ShardID, leader *admin.NodeStatus, up map[session.NodeID]bool) error {
	name := t.ShardName(shard)
	if leader == nil {
		return fmt.Errorf("%s does not answer, and must reach the new anchors before they are used", name)
	}
	if anchor := leader.Reanchoring.Unreached; anchor != 0 {
		return fmt.Errorf("%s does not reach %s, which is to anchor its calls", name, t.ShardName(anchor))
	}
	for _, gateway := range leader.Reanchoring.UnheardGateways {
		if up[gateway] {
			return fmt.Errorf("%s does not reach %s, which is to anchor its calls", t.NodeName(gateway), name)
		}
	}
	return nil
}
