// Package reshape changes a running federation to match an edited federation file.
//
// A change is a series of steps. Each is one revision of the file, which is saved in the federation's
// directory and then offered to every node. The package keeps no record of its progress: it works out the
// next step from the wish and from what the nodes say, so it can be killed anywhere and run again.
package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

const (
	pollEvery = 250 * time.Millisecond
	// settle lets phones and other cores find a restarted node before its neighbour goes.
	settle = time.Second
)

// ErrUnfinished means that patience has ended. Nothing is amiss, and another run goes on from there.
var ErrUnfinished = errors.New("run this command again to go on waiting")

// Reshaper carries out changes from one machine.
type Reshaper struct {
	Client    *client.Client
	Machine   *deploy.Machine
	Source    string   // names where the wish comes from, in the same way at each run
	NoStart   bool     // a supervisor runs this machine's nodes
	InPlace   bool     // the wish is the directory's own file, so no step may hold a part of it back
	Abandoned []string // planes to retire without a drain
	Removed   []string // retired ground shards that are to lose their nodes
	Stopped   []string // nodes and gateways that do not run, and by the operator's word speak a level that is to be raised
	// Later, unless it is nil, is the file in force for a command that goes ahead in a directory that is behind.
	Later *federation.Topology
	// Emptied are nodes that will start with empty disks, and so may get credentials that open no earlier one.
	Emptied []session.NodeID
	// MayStopShards lets a revocation go ahead although a ground shard needs the node.
	MayStopShards bool
	// WithoutMajority publishes a revision although no quorum answers. Another operator may then give its number to another file.
	WithoutMajority bool
	// Revokes says that the wish only revokes credentials, which needs no quorum.
	Revokes bool
	// LeaveRetiring does not wait for the planes that the file asks to have retired: a later `baton apply` does.
	LeaveRetiring bool
	Say           func(format string, args ...any) // several goroutines may call it at once

	admitted   fileCopy // that the wish is
	unnumbered bool     // it has published a revocation with no new revision
}

// Apply carries out a plan. It returns the nodes that it had no need of and that have not taken the new file.
func (r *Reshaper) Apply(ctx context.Context, p *Plan) (behind []session.NodeID, err error) {
	r.goBy(p.from)
	p.wish.InheritIMSRanges(&p.from.File, time.Now()) // the operator may have read the plan for long
	if err := r.resume(ctx, restarts(p.from, p.wish)); err != nil {
		return nil, err
	}
	awaited := slices.DeleteFunc(servers(p.wish), func(id session.NodeID) bool { return p.from.Node(id) != nil })
	for founded := slices.Clone(awaited); ; founded, awaited = nil, nil {
		next, restarted, err := r.nextStep(ctx, p.wish)
		if err != nil {
			return nil, err
		}
		if err := r.Publish(ctx, next); err != nil {
			return nil, err
		}
		if _, err := r.Machine.Down(ctx, slices.Concat(restarted, r.Client.Revoking)); err != nil {
			return nil, err
		}
		last := len(restarts(r.topology(), p.wish)) == 0
		if last {
			awaited = append(awaited, p.Awaited...)
		}
		behind, err = r.converge(ctx, append(awaited, restarted...), founded)
		if err != nil {
			return nil, err
		}
		if !last {
			continue
		}
		if !slices.Equal(p.from.Partners, p.wish.Partners) { // an edge that lacks an agreement has the partner's SIMs forbid this network
			if err := r.awaitGateways(ctx); err != nil {
				return nil, err
			}
		}
		return r.retire(ctx, behind)
	}
}

// resume starts what a killed run may have left stopped, since the nodes that wait to restart need their shards whole.
func (r *Reshaper) resume(ctx context.Context, waiting []session.NodeID) error {
	if len(waiting) == 0 {
		return nil
	}
	behind, err := r.lagging(ctx)
	if err != nil {
		return err
	}
	behind = slices.DeleteFunc(behind, func(id session.NodeID) bool { return slices.Contains(waiting, id) })
	for _, id := range behind {
		if !r.starts(id) && slices.ContainsFunc(waiting, func(other session.NodeID) bool { return other.Shard() == id.Shard() }) {
			r.askToStart(id, false)
		}
	}
	return r.start(ctx, slices.Clone(behind), behind, nil)
}

// nextStep returns the wish, less the restarts that must wait their turn, and the nodes that restart now.
// Of each shard those are the ones that are down already, or else one, and its leader last.
func (r *Reshaper) nextStep(ctx context.Context, wish *federation.Topology) (next federation.File, now []session.NodeID, err error) {
	t := r.topology()
	waiting := restarts(t, wish)
	if len(waiting) > 0 {
		time.Sleep(settle)
		err = await(ctx, r.Machine.Patience, r.Say, func() error {
			status, err := r.Client.Status(ctx)
			if err == nil {
				now, err = spareable(t, wish, status, waiting)
			}
			if err == nil {
				err = r.checkHistories(ctx, wish, status, now)
			}
			return err
		})
	}
	next = wish.Clone()
	for _, id := range waiting {
		if !slices.Contains(now, id) {
			next.Cores[id.Core()-1].Shards[id.Shard().Index()].Nodes[id.Replica()] = *t.Node(id)
			next.SetCredential(t.Credential(id))
		}
	}
	return next, now, err
}

// spareable picks from every shard that has nodes waiting, and fails if one can spare none yet.
func spareable(t, wish *federation.Topology, status model.Status, waiting []session.NodeID) (picked []session.NodeID, err error) {
	leaders := status.Leaders()
	waiting = unblocked(t, wish, waiting)
	for i, first := range waiting {
		if i > 0 && waiting[i-1].Shard() == first.Shard() {
			continue
		}
		own := slices.DeleteFunc(slices.Clone(waiting), func(id session.NodeID) bool { return id.Shard() != first.Shard() })
		spared, err := spareableOf(t, wish, leaders, own)
		if err != nil {
			return nil, err
		}
		picked = append(picked, spared...)
	}
	if slices.ContainsFunc(picked, func(id session.NodeID) bool {
		return moves(t, wish, id) && leaders[id.Shard()] != nil && leaders[id.Shard()].Hears(id)
	}) {
		return picked, checkOtherShards(t, status)
	}
	return picked, nil
}

// checkOtherShards fails if a shard that serves has yet to get the file, which it does from the ground if its API is out of reach.
// It cannot find the nodes that have moved, and would lose their shard with the last.
func checkOtherShards(t *federation.Topology, status model.Status) error {
	for _, shard := range status.Shards {
		if shard.Leader != nil && shard.Leader.Revision < t.Revision {
			return fmt.Errorf("%s does not have revision %d yet", shard.Name, t.Revision)
		}
	}
	return nil
}

// unblocked leaves out the nodes that are to get an address which another of them has yet to leave.
func unblocked(t, wish *federation.Topology, waiting []session.NodeID) []session.NodeID {
	return slices.DeleteFunc(slices.Clone(waiting), func(id session.NodeID) bool {
		return slices.ContainsFunc(waiting, func(other session.NodeID) bool {
			return other != id && t.Node(other).Reached() == wish.Node(id).Reached()
		})
	})
}

// checkOrder fails if some nodes would wait for one another's addresses for ever.
func checkOrder(from, wish *federation.Topology) error {
	for waiting := restarts(from, wish); len(waiting) > 0; {
		free := unblocked(from, wish, waiting)
		if len(free) == 0 {
			return fmt.Errorf("%s cannot move to %s, since nodes would swap addresses; move one of them to a free address first", wish.NodeName(waiting[0]), wish.Node(waiting[0]).Reached())
		}
		waiting = slices.DeleteFunc(waiting, func(id session.NodeID) bool { return slices.Contains(free, id) })
	}
	return nil
}

// checkLastStep fails until a shard's leader has seen the earlier steps take effect. Before that, a node that it hears may be a process that is to stop.
func checkLastStep(t *federation.Topology, leader *admin.NodeStatus, next session.NodeID) error {
	if leader.Revision < t.Revision {
		return fmt.Errorf("%s does not have revision %d yet", t.NodeName(leader.Node), t.Revision)
	}
	for r, incarnation := range leader.Incarnations {
		if id := next.Shard().Node(r); id != next && incarnation < t.Node(id).Incarnation {
			return fmt.Errorf("%s has yet to start at %s", t.NodeName(id), t.Node(id).Reached())
		}
	}
	return nil
}

// spareableOf picks from the waiting nodes of one shard.
func spareableOf(t, wish *federation.Topology, leaders map[session.ShardID]*admin.NodeStatus, waiting []session.NodeID) ([]session.NodeID, error) {
	leader := leaders[waiting[0].Shard()] // nil if the shard is silent
	// A leader that has just been cut off hears nobody, while the others may be up and have a leader of their own.
	if leader != nil && 2*model.ReplicasUp(leader) <= len(leader.ReplicasUp) {
		leader = nil
	}
	if leader == nil && unused(t, waiting[0].Shard()) {
		return waiting, nil
	}
	down := slices.DeleteFunc(slices.Clone(waiting), func(id session.NodeID) bool {
		return !t.Revoked(id) && (leader == nil || leader.Hears(id))
	})
	if len(down) > 0 {
		return down, nil
	}
	id := waiting[max(slices.IndexFunc(waiting, func(id session.NodeID) bool { return leader == nil || id != leader.Node }), 0)]
	if err := CanSpare(t, leader, id); err != nil {
		return nil, err
	}
	if err := checkLastStep(t, leader, id); err != nil {
		return nil, err
	}
	if err := checkGateways(t, leader, leaders); err != nil && moves(t, wish, id) {
		return nil, err
	}
	return []session.NodeID{id}, nil
}

func (r *Reshaper) topology() *federation.Topology { return r.Client.Topology() }

func (r *Reshaper) goBy(t *federation.Topology) {
	r.Client.SetTopology(t)
	r.Machine.Topology = t
}

// await polls until check passes, and says each new reason why it does not.
func await(ctx context.Context, patience time.Duration, say func(string, ...any), check func() error) error {
	giveUp, said := time.Now().Add(patience), ""
	for {
		why := check()
		switch {
		case why == nil:
			return nil
		case time.Now().After(giveUp):
			return fmt.Errorf("%w; %w", why, ErrUnfinished)
		case why.Error() != said:
			said = why.Error()
			say("Waiting: %s", said)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollEvery):
		}
	}
}

// awaitTime waits until a moment, however little patience the operator has.
func (r *Reshaper) awaitTime(ctx context.Context, until time.Time, why string) error {
	return await(ctx, time.Until(until)+time.Minute, r.Say, func() error {
		if time.Now().Before(until) {
			return errors.New(why)
		}
		return nil
	})
}
