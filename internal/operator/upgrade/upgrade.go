// Package upgrade takes one machine's nodes, gateways and edges from one binary to another, while calls go on.
//
// It keeps no record: what is left to do is whatever still runs another binary. So it can be killed and run again,
// and going back is the same work with the earlier binary. Package level says why releases can run side by side.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
)

// Upgrader brings a machine's processes to Machine.Executable.
type Upgrader struct {
	Client  *client.Client
	Machine *deploy.Machine
	// MayDropCalls restarts a process even if no other can carry its calls meanwhile.
	MayDropCalls bool
	Say          func(format string, args ...any)
}

// Run restarts those of the named cores, shards and nodes that run another binary here, and returns how many.
func (u *Upgrader) Run(ctx context.Context, names []string) (restarted int, err error) {
	t := u.Machine.Topology
	local := slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return !u.Machine.Has(id) || t.Revoked(id) })
	if len(local) == 0 {
		return 0, errors.New("nothing of the federation has an address of this machine")
	}
	local, err = deploy.Named(t, local, names)
	if err != nil {
		return 0, fmt.Errorf("on this machine, %w", err)
	}
	waiting, err := u.waiting(local)
	if err == nil {
		err = u.check(ctx, waiting)
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was restarted: %w", err)
	}
	// A run that was killed may have left a node or an edge stopped, and a shard can spare a node only while its others run.
	u.Machine.Revived = slices.DeleteFunc(slices.Clone(local), func(id session.NodeID) bool {
		return t.Node(id).Retire || !u.Machine.HasRun(id) || !u.Machine.Keeps(id)
	})
	back := func(name string, took time.Duration) {
		restarted++
		u.Say("%s is back after %v", name, took.Round(10*time.Millisecond))
	}
	if err := u.Machine.Restart(ctx, slices.DeleteFunc(slices.Clone(waiting), t.Stateless), back); err != nil {
		return restarted, err
	}
	for _, id := range u.Machine.MirrorsFirst(ctx, waiting) {
		if !t.Stateless(id) {
			continue
		}
		began := time.Now()
		if err := u.restartStateless(ctx, id); err != nil {
			return restarted, err
		}
		back(t.NodeName(id), time.Since(began))
	}
	return restarted, u.Machine.Revive(ctx) // an edge may have been on its way out
}

// waiting returns those of the nodes that run another binary.
func (u *Upgrader) waiting(local []session.NodeID) (waiting []session.NodeID, err error) {
	for _, id := range local {
		running, err := u.Machine.Find(id)
		if err != nil {
			return nil, err
		}
		if running != nil && !running.Runs(u.Machine.Executable) {
			waiting = append(waiting, id)
		}
	}
	return waiting, nil
}

// check refuses an upgrade that would leave a process unable to start, or that would drop calls.
func (u *Upgrader) check(ctx context.Context, waiting []session.NodeID) error {
	t := u.Machine.Topology
	speaks, err := deploy.LevelOf(ctx, u.Machine.Executable)
	if err != nil {
		return err
	}
	if err := u.Machine.CheckReleases(waiting); err != nil {
		return err
	}
	inForce, err := u.Client.FileInForce(ctx)
	if err != nil { // a plane's machine may reach no ground node's API
		inForce = t
	}
	if at := max(t.LevelInForce(), inForce.LevelInForce()); speaks < at {
		return fmt.Errorf("the federation has been finalised at level %d, and %s speaks only level %d", at, u.Machine.Executable, speaks)
	}
	for _, id := range waiting {
		if why := indispensable(t, id); why != "" && !u.MayDropCalls {
			return fmt.Errorf("calls would drop while %s restarts, since %s. Name only the others, or add --even-if-calls-drop", t.NodeName(id), why)
		}
	}
	return nil
}

// indispensable says why nothing can stand in for a process, or returns the empty string.
func indispensable(t *federation.Topology, id session.NodeID) string {
	switch {
	case t.Is(id.Core(), federation.Gateway) && !t.Node(id).Retire && len(standIns(t, id)) == 0:
		return "its core has no other gateway node"
	case !t.Stateless(id) && t.Replicas(id.Shard()) < 3:
		return "its shard has fewer than three nodes"
	}
	return ""
}
