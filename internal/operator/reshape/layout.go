package reshape

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// This file takes a layout that has been announced through its other steps, which model/federation/growth.go lists.

// checkLayout refuses a change of the layout that the running federation could not follow.
func (r *Reshaper) checkLayout(p *Plan) error {
	for _, shard := range shardsOf(p.wish) {
		if name := p.wish.ShardName(shard); slices.Contains(r.Abandoned, name) && r.gainsShard(p.wish, p.wish.Core(shard.Core())) {
			return fmt.Errorf("abandon %s first, and then add shards to its plane: they need the coverage plan of all the others", name)
		}
	}
	if p.wish.LayoutVersion() == p.from.LayoutVersion() {
		return nil
	}
	if r.WithoutMajority {
		return errors.New("pools and shards cannot change without a majority, since two operators could then give out one address twice")
	}
	if err := federation.CheckRoutable(p.wish.Ranges()[len(p.from.Ranges()):]); err != nil {
		return err
	}
	outside := slices.DeleteFunc(p.wish.Nodes(), func(id session.NodeID) bool {
		return p.from.Node(id) != nil && p.from.CheckOutsidePools([]session.NodeID{id}) != nil
	})
	return p.wish.CheckOutsidePools(outside)
}

// describeLayout lists what is new, and what a run that was killed has left to do.
func (p *Plan) describeLayout(abandoned, removed []string) {
	t, l := p.wish, p.wish.LayoutInForce()
	line := func(format string, args ...any) { p.Lines = append(p.Lines, fmt.Sprintf(format, args...)) }
	for _, shard := range shardsOf(t) {
		c, name := t.Core(shard.Core()), t.ShardName(shard)
		added := p.from.Core(c.ID) != nil && p.from.Replicas(shard) == 0
		switch {
		case slices.Contains(abandoned, name):
			line("Retire %s as it is: its calls drop, and the usage that it holds is lost.", name)
		case slices.Contains(removed, removalName(t, shard)) && c.Kind == federation.Ground:
			line("Remove %s, once it serves nobody and billing has its records. Its histories go with it.", name)
		case p.from.Closed(shard) && c.Kind == federation.Ground && t.Leaving(shard):
		case c.Shards[shard.Index()].Retire && c.Kind == federation.Ground:
			line("Retire %s: move its sessions, its subscribers and its addresses to other shards.", name)
		case c.Shards[shard.Index()].Retire:
			line("Retire %s: hand its sessions to the plane's other shards, wait for its usage, and remove it.", name)
		case c.Kind == federation.Plane && !t.TakesSessions(shard):
			line("Give %s its share of the sessions that come to %s from now on.", name, c.Name)
		case added && slices.ContainsFunc(t.UnfinishedRehomings(), func(r federation.Rehoming) bool { return r.To.ID() == shard }):
			line("Add the shard %s, as a home.", name)
		case added && len(t.PoolsOf(shard)) == 0 && !slices.ContainsFunc(t.UnfinishedAnchorMoves(), func(m federation.AnchorMove) bool { return m.To == shard }):
			line("Add the shard %s. It anchors nothing until %s gets more addresses, or a core names it under addresses_at.", name, c.Name)
		case added:
			line("Add the shard %s, as an anchor.", name)
		}
	}
	for _, c := range t.Cores {
		if c.Kind.Serves() && c.Shards[0].Retire && p.from.HasLastingShard(c.ID) {
			line("Phones of the earlier release cannot use %s afterwards, nor can any phone whose file lacks the shards that stay.", c.Name)
		}
	}
	for _, r := range l.Ranges[l.OpenRanges:] {
		line("Anchor %d addresses from %v at %s. Your routers must send them to the gateways.", r.Size, r.First, t.ShardName(r.Anchor()))
	}
}

// shardsOf lists the shards of ground cores and planes.
func shardsOf(t *federation.Topology) []session.ShardID { return shardsIn(t.Cores) }

func shardsIn(cores []federation.Core) (shards []session.ShardID) {
	for _, c := range cores {
		if c.Kind.Serves() {
			shards = append(shards, c.ShardIDs()...)
		}
	}
	return shards
}

// openLayout opens what the file in force has announced.
func (r *Reshaper) openLayout(ctx context.Context) error {
	if opened := r.topology().Clone(); opened.Open() {
		if err := r.open(ctx, opened); err != nil {
			return err
		}
	}
	if r.topology().LayoutVersion() == 0 {
		return nil
	}
	return r.awaitHomes(ctx)
}

// awaitClosed waits until the closed shards serve nobody.
func (r *Reshaper) awaitClosed(ctx context.Context) error {
	closed := r.topology().ClosedShards()
	if len(closed) == 0 {
		return nil
	}
	if err := r.awaitLayout(ctx, closed); err != nil {
		return err
	}
	return awaitEmpty(ctx, r.Client, closed, r.Machine.Patience, r.quietFor(closed), r.Say)
}

// removeClosed removes those of them that fly.
func (r *Reshaper) removeClosed(ctx context.Context) error {
	t := r.topology()
	going := flying(t, t.ClosedShards())
	if len(going) == 0 {
		return nil
	}
	without := t.Clone()
	without.RemoveClosed(going)
	return r.remove(ctx, without)
}

// abandons reports whether a shard is to be retired without a drain, alone or with its plane.
func (r *Reshaper) abandons(shard session.ShardID) bool {
	t := r.topology()
	return slices.Contains(r.Abandoned, t.Core(shard.Core()).Name) || slices.Contains(r.Abandoned, t.ShardName(shard))
}

// unused reports whether a shard has been added, and has yet to be given anything to hold. If it cannot start, its addresses may be corrected.
func unused(t *federation.Topology, shard session.ShardID) bool {
	if c := t.Core(shard.Core()); c.Kind == federation.Plane {
		return !t.TakesSessions(shard) && !c.Shards[shard.Index()].Retire
	}
	l := t.LayoutInForce()
	return !t.IsHome(shard) && !slices.ContainsFunc(l.Ranges[:l.OpenRanges], func(r federation.Range) bool { return r.Anchor() == shard || r.Second.ID() == shard })
}

// open publishes the second step, once nobody who carries packets can lack the first.
func (r *Reshaper) open(ctx context.Context, opened federation.File) error {
	t := r.topology()
	shards := slices.DeleteFunc(shardsOf(t), r.abandons)
	servesNobody := func(s session.ShardID) bool { return !t.TakesSessions(s) && !t.Leaving(s) }
	if err := r.awaitLayout(ctx, slices.DeleteFunc(slices.Clone(shards), servesNobody)); err != nil {
		return err
	}
	learntAt := time.Now().Add(federation.PhonesLearn) // phones learn from the shards that serve them, while the new ones start
	if err := r.awaitLayout(ctx, slices.DeleteFunc(shards, func(s session.ShardID) bool { return !servesNobody(s) })); err != nil {
		return err
	}
	if err := r.awaitGateways(ctx); err != nil {
		return err
	}
	if err := r.briefNewShards(ctx, opened.Layout.Serving); err != nil {
		return err
	}
	if r.topology().ReplacesShards() {
		if err := r.awaitTime(ctx, learntAt, "the phones are learning of the new shards"); err != nil {
			return err
		}
	}
	r.Say("Every shard and gateway has version %d of the layout, so it can be used.", r.topology().LayoutVersion())
	return r.Publish(ctx, opened)
}

// awaitLayout waits until the file's layout is in force at some shards. It stays so, and they need not all answer at once.
func (r *Reshaper) awaitLayout(ctx context.Context, shards []session.ShardID) error {
	t, left := r.topology(), slices.Clone(shards)
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		status, err := r.Client.Status(ctx)
		leaders := status.Leaders()
		left = slices.DeleteFunc(left, func(s session.ShardID) bool {
			return leaders[s] != nil && leaders[s].LayoutInForce >= t.LayoutVersion()
		})
		if err != nil || len(left) == 0 {
			return err
		}
		if silent := slices.IndexFunc(left, func(s session.ShardID) bool { return leaders[s] == nil }); silent >= 0 {
			return fmt.Errorf("%s does not answer, and must learn of the new layout before that is used", t.ShardName(left[silent]))
		}
		return fmt.Errorf("the new layout is in force at %d of %d shards, and not yet at %s", len(shards)-len(left), len(shards), t.ShardName(left[0]))
	})
}

// awaitHomes waits until each home that has a leader has logged the file's layout. Any other does so once it has one.
func (r *Reshaper) awaitHomes(ctx context.Context) error {
	t := r.topology()
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		status, err := r.Client.Status(ctx)
		leaders := status.Leaders()
		for _, home := range t.Homes {
			if leaders[home] != nil && leaders[home].LayoutLogged < t.LayoutVersion() {
				return fmt.Errorf("%s has yet to log the new layout", t.ShardName(home))
			}
		}
		return err
	})
}

// awaitGateways waits until every gateway node and edge that runs goes by the file in force.
// A gateway node that nobody hears may only be paused or cut off. It is waited for until it knows that it must catch up.
func (r *Reshaper) awaitGateways(ctx context.Context) error {
	t, since := r.topology(), time.Now()
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		h := r.askAboutGateways(ctx, t)
		r.askAboutEdges(ctx, t, h)
		for _, id := range t.Nodes() {
			mayReturn := h.joined[id] && t.Is(id.Core(), federation.Gateway) && time.Since(since) < gossip.BehindFor
			if (h.up[id] || mayReturn) && h.revision[id] < t.Revision {
				return fmt.Errorf("%s does not have revision %d yet", t.NodeName(id), t.Revision)
			}
		}
		return nil
	})
}

// briefNewShards gives the shards that a core has gained what its others were told before: their coverage plan, and whether to drain.
func (r *Reshaper) briefNewShards(ctx context.Context, opened []federation.Serving) error {
	t := r.topology()
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		status, err := r.Client.Status(ctx)
		for _, resized := range opened {
			gains := slices.ContainsFunc(resized.Shards, func(s int) bool { return !t.TakesSessions(resized.Core.Shard(s)) })
			if err == nil && gains && !slices.Contains(r.Abandoned, t.Core(resized.Core).Name) {
				err = r.brief(ctx, resized.Core, status.Leaders()[t.FirstShard(resized.Core)])
			}
		}
		return err
	})
}

func (r *Reshaper) gainsShard(t *federation.Topology, c *federation.Core) bool {
	return !slices.Contains(r.Abandoned, c.Name) && slices.ContainsFunc(c.ShardIDs(), func(s session.ShardID) bool { return unused(t, s) })
}

// movesAtOnce is well within what one request may announce.
const movesAtOnce = 1000

func (r *Reshaper) brief(ctx context.Context, core session.CoreID, first *admin.NodeStatus) error {
	t := r.topology()
	if first == nil {
		return fmt.Errorf("%s does not answer", t.ShardName(core.Shard(0)))
	}
	if first.Draining {
		if err := r.Client.Drain(ctx, core, model.Drain{On: true}); err != nil {
			return err
		}
	}
	plan, err := r.Client.Moves(ctx, core, admin.MoveFilter{})
	var lacking []session.Move
	for _, m := range plan.Moves {
		if to := t.CoreNamed(m.To); m.Partial && to != nil {
			lacking = append(lacking, session.Move{Cells: m.Cells, To: to.ID, OpensUnixMs: m.Opens.UnixMilli(), ClosesUnixMs: m.Closes.UnixMilli()})
		}
	}
	for moves := range slices.Chunk(lacking, movesAtOnce) {
		err = errors.Join(err, r.Client.Announce(ctx, core, moves))
	}
	return err
}
