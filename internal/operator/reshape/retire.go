package reshape

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/fanout"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// lastReadings is how long a plane must stay empty before it is removed. A replica may carry packets
// for three seconds after its shard has let a session go, and then has a reading to save.
const lastReadings = 4 * time.Second

// retire finishes any change of the layout. Subscribers and ranges move while shards and cores drain.
// Those that are abandoned go first, since a move waits for every shard, and another's drain may never end.
func (r *Reshaper) retire(ctx context.Context, behind []session.NodeID) ([]session.NodeID, error) {
	if r.LeaveRetiring {
		return behind, nil
	}
	before := r.topology().Revision
	steps := []step{r.openLayout, r.removeAbandoned, together(r.awaitClosed, r.drainCores, r.move), r.shutCores, r.removeClosed, r.removePlanes, r.removeGrounds}
	for _, take := range steps {
		if err := take(ctx); err != nil {
			return nil, err
		}
	}
	if r.topology().Revision == before {
		return behind, nil
	}
	return r.lagging(ctx)
}

// step is a part of a change. It does nothing if nothing is left for it to do.
type step func(context.Context) error

// together runs steps side by side. At most one of them may publish.
func together(steps ...step) step {
	return func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		for _, s := range steps {
			group.Go(func() error { return s(ctx) })
		}
		return group.Wait()
	}
}

// quietFor returns how long some shards must stay empty. One on the ground goes on running, unless the operator has it removed.
func (r *Reshaper) quietFor(shards []session.ShardID) time.Duration {
	if len(r.Removed)+len(flying(r.topology(), shards)) == 0 {
		return 0
	}
	return lastReadings
}

func flying(t *federation.Topology, shards []session.ShardID) []session.ShardID {
	return slices.DeleteFunc(slices.Clone(shards), func(s session.ShardID) bool { return t.Is(s.Core(), federation.Ground) })
}

// drains reports whether a core is to be retired, and still has nodes.
func drains(c federation.Core) bool { return c.Retire && len(c.ShardIDs()) > 0 }

func (r *Reshaper) coresToDrain() []federation.Core {
	return slices.DeleteFunc(slices.Clone(r.topology().Cores), func(c federation.Core) bool { return !drains(c) })
}

// drainCores drains the cores that the file asks to have retired. They still take a phone that has no other cover.
func (r *Reshaper) drainCores(ctx context.Context) error {
	draining := r.coresToDrain()
	for _, core := range draining {
		if err := await(ctx, r.Machine.Patience, r.Say, func() error { return checkNoArrivals(ctx, r.Client, core) }); err != nil {
			return err
		}
	}
	return drain(ctx, r.Client, draining, model.Drain{On: true}, r.Machine.Patience, 0, r.Say)
}

// shutCores has them stay empty, once nothing else holds up their removal.
func (r *Reshaper) shutCores(ctx context.Context) error {
	going, last := r.coresToDrain(), model.Drain{On: true, Last: true}
	return drain(ctx, r.Client, going, last, r.Machine.Patience, r.quietFor(shardsIn(going)), r.Say)
}

// planPatience is how long a core has to show its coverage plan. One that is silent could hand nobody over.
const planPatience = 2 * time.Second

// checkNoArrivals fails while a coverage plan has a move to a core. If that core drained, it would refuse those phones as their cover ended.
// With an orbit, checkCover has shown that they have other cover.
func checkNoArrivals(ctx context.Context, c *client.Client, to federation.Core) error {
	t := c.Topology()
	if t.Orbit != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, planPatience)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(t.Cores), func(from federation.Core) bool {
		return !from.Kind.Serves() || from.ID == to.ID || len(from.ShardIDs()) == 0
	})
	return cmp.Or(fanout.Map(others, func(from federation.Core) error {
		plan, _ := c.Moves(ctx, from.ID, admin.MoveFilter{To: to.ID}) // see planPatience
		if len(plan.Moves) == 0 {
			return nil
		}
		return fmt.Errorf("%[1]s is to hand phones to %[2]s, which drains once those moves have closed; `baton moves withdraw %[1]s --to %[2]s` takes them back", from.Name, to.Name)
	})...)
}

// removePlanes takes the planes among them out of the file.
func (r *Reshaper) removePlanes(ctx context.Context) error {
	t := r.topology()
	if !slices.ContainsFunc(t.Cores, func(c federation.Core) bool { return c.Retire && c.Kind == federation.Plane }) {
		return nil
	}
	return r.remove(ctx, afterRetiring(t))
}

// removeAbandoned takes the planes and shards out of the file that are to have no drain.
func (r *Reshaper) removeAbandoned(ctx context.Context) error {
	if len(r.Abandoned) == 0 {
		return nil
	}
	t := r.topology()
	without := t.Clone()
	shards := slices.DeleteFunc(t.ClosedShards(), func(s session.ShardID) bool { return !r.abandons(s) })
	if len(shards) > 0 {
		without.RemoveClosed(shards)
	}
	for _, c := range t.Cores {
		if c.Kind == federation.Plane && slices.Contains(r.Abandoned, c.Name) {
			without.BuryCore(c.ID)
		}
	}
	return r.remove(ctx, without)
}

// remove publishes a file that lacks some nodes, and stops those of them that run on this machine.
func (r *Reshaper) remove(ctx context.Context, without federation.File) error {
	t, machine := r.topology(), *r.Machine // which knows the nodes that go
	if err := r.Publish(ctx, without); err != nil {
		return err
	}
	_, err := machine.Down(ctx, slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return r.topology().Node(id) != nil }))
	return err
}

// Drain has a core hand its sessions over and take no more, and waits for that. For a plane it also waits until its usage has reached the homes.
func Drain(ctx context.Context, c *client.Client, core *federation.Core, patience time.Duration, say func(string, ...any)) error {
	return drain(ctx, c, []federation.Core{*core}, model.Drain{On: true}, patience, 0, say)
}

// drain closes all the cores before it waits for any, so that none hands its sessions to another.
func drain(ctx context.Context, c *client.Client, cores []federation.Core, how model.Drain, patience, quiet time.Duration, say func(string, ...any)) error {
	if len(cores) == 0 {
		return nil
	}
	for _, core := range cores {
		if err := c.Drain(ctx, core.ID, how); err != nil {
			return err
		}
	}
	return awaitEmpty(ctx, c, shardsIn(cores), patience, quiet, say)
}

// awaitEmpty waits until some shards, which take no more sessions, have held no session and no usage for a while.
func awaitEmpty(ctx context.Context, c *client.Client, shards []session.ShardID, patience, quiet time.Duration, say func(string, ...any)) error {
	busyAt := time.Now()
	return await(ctx, patience+quiet, say, func() error {
		if err := checkEmpty(ctx, c, shards); err != nil {
			busyAt = time.Now()
			return err
		}
		if time.Since(busyAt) < quiet {
			return fmt.Errorf("no session is left, and the last readings have %v to arrive", quiet)
		}
		return nil
	})
}

// checkEmpty says what the first core still holds in those shards. A ground shard's outbox does not count: texts between homes
// may keep it busy for ever, the shard goes on running, and its removal has awaitLastEntries.
func checkEmpty(ctx context.Context, c *client.Client, shards []session.ShardID) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	leaders := status.Leaders()
	var sessions, records int
	for i, shard := range shards {
		core, leader := c.Topology().Core(shard.Core()), leaders[shard]
		if leader == nil {
			return fmt.Errorf("%s is still draining: %s does not answer", core.Name, c.Topology().ShardName(shard))
		}
		sessions += leader.Serving + leader.Released
		if core.Kind != federation.Ground {
			records += leader.OutboxRecords - leader.OutboxAnswers
		}
		lastOfCore := i+1 == len(shards) || shards[i+1].Core() != core.ID
		if lastOfCore && sessions+records > 0 {
			return fmt.Errorf("%s is still draining: %d sessions and %d usage records are left", core.Name, sessions, records)
		}
	}
	return nil
}

// leadersOf fails unless each shard that the file gives a core has answered. A node with an earlier file may list none of them.
func leadersOf(core *federation.Core, status model.Status) (own []*admin.NodeStatus, err error) {
	all := status.Leaders()
	for _, shard := range core.ShardIDs() {
		if all[shard] == nil {
			return nil, fmt.Errorf("%s.%d does not answer", core.Name, shard.Index())
		}
		own = append(own, all[shard])
	}
	return own, nil
}

// checkCover refuses to leave an orbital plane vacant if a cell would then lose its cover at some time of the day. One that is lost for good covers nobody anyway.
func (r *Reshaper) checkCover(p *Plan) error {
	leaving := slices.DeleteFunc(p.from.Flying(), func(id session.CoreID) bool {
		return !p.wish.Core(id).Retire || slices.Contains(r.Abandoned, p.wish.Core(id).Name)
	})
	if len(leaving) == 0 || p.from.Orbit == nil || p.wish.Orbit == nil || p.wish.Orbit.Planes() == 0 {
		return nil
	}
	var days [2]orbit.Survey
	for i, t := range []*federation.Topology{p.from, p.wish} {
		f := t.File
		f.Orbit = t.FlownOrbit()
		f.Orbit.Speed = 1
		sky, err := f.Sky()
		if err != nil {
			return err
		}
		days[i] = sky.Survey(24 * time.Hour)
	}
	if days[1].Gaps.Sum <= days[0].Gaps.Sum {
		return nil
	}
	worst := slices.MaxFunc(days[1].Cells, func(a, b orbit.CellSurvey) int { return cmp.Compare(a.Gaps.Most, b.Gaps.Most) })
	return fmt.Errorf("without %[1]s, the cell %[2]q would have no satellite for up to %[3]v, and its calls would drop. "+
		"Add a plane in its place in the same change, take out such cells, or give --abandon %[1]s", p.from.Core(leaving[0]).Name, worst.Name, worst.Gaps.Most.Round(time.Second))
}
