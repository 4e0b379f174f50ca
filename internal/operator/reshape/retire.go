package reshape

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// lastReadings is how long a plane must stay empty before it is removed. A replica may carry packets
// for three seconds after its shard has let a session go, and then has a reading to save.
const lastReadings = 4 * time.Second

// retire drains the planes that the file asks to have retired, and takes them out of it.
func (r *Reshaper) retire(ctx context.Context, behind []session.NodeID) ([]session.NodeID, error) {
	t := r.topology()
	leaving := slices.DeleteFunc(slices.Clone(t.Cores), func(c federation.Core) bool { return !c.Retire })
	if len(leaving) == 0 || r.LeaveRetiring {
		return behind, nil
	}
	draining := slices.DeleteFunc(leaving, func(c federation.Core) bool { return slices.Contains(r.Abandoned, c.Name) })
	if err := drain(ctx, r.Client, draining, r.Machine.Patience, lastReadings, r.Say); err != nil {
		return nil, err
	}
	machine := *r.Machine // it knows the nodes that go
	if err := r.Publish(ctx, afterRetiring(t)); err != nil {
		return nil, err
	}
	gone := slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return !t.Core(id.Core()).Retire })
	if _, err := machine.Down(ctx, gone); err != nil {
		return nil, err
	}
	return r.lagging(ctx)
}

// Drain has a core hand its sessions over and take no more, and waits until its usage has reached the homes.
func Drain(ctx context.Context, c *client.Client, core *federation.Core, patience time.Duration, say func(string, ...any)) error {
	return drain(ctx, c, []federation.Core{*core}, patience, 0, say)
}

// drain closes all the cores before it waits for any, so that none hands its sessions to another.
func drain(ctx context.Context, c *client.Client, cores []federation.Core, patience, quiet time.Duration, say func(string, ...any)) error {
	if len(cores) == 0 {
		return nil
	}
	for _, core := range cores {
		if err := c.Drain(ctx, core.ID, true); err != nil {
			return err
		}
	}
	busyAt := time.Now()
	return await(ctx, patience+quiet, say, func() error {
		for _, core := range cores {
			if err := checkEmpty(ctx, c, &core); err != nil {
				busyAt = time.Now()
				return fmt.Errorf("%s is still draining: %w", core.Name, err)
			}
		}
		if time.Since(busyAt) < quiet {
			return fmt.Errorf("no session is left, and the last readings have %v to arrive", quiet)
		}
		return nil
	})
}

// checkEmpty says what a core still holds.
func checkEmpty(ctx context.Context, c *client.Client, core *federation.Core) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	leaders, err := leadersOf(core, status)
	if err != nil {
		return err
	}
	var sessions, records int
	for _, leader := range leaders {
		sessions += leader.Serving + leader.Released
		records += leader.OutboxRecords
	}
	if sessions+records > 0 {
		return fmt.Errorf("%d sessions and %d usage records are left", sessions, records)
	}
	return nil
}

// leadersOf fails unless each shard that the file gives a core has answered. A node with an earlier file may list none of them.
func leadersOf(core *federation.Core, status model.Status) ([]*admin.NodeStatus, error) {
	all, own := status.Leaders(), make([]*admin.NodeStatus, len(core.Shards))
	for i := range own {
		if own[i] = all[core.ID.Shard(i)]; own[i] == nil {
			return nil, fmt.Errorf("%s.%d does not answer", core.Name, i)
		}
	}
	return own, nil
}
