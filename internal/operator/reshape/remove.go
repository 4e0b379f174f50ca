package reshape

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/charging"
)

// A ground shard is retired in two steps. First all service leaves it: its sessions, its subscribers and its addresses.
// It then goes on running, for billing to read its ledger and for the histories on its disks, until the operator has it removed.

// leavingGrounds lists the ground shards that the file asks to have retired, and that still have their nodes.
func leavingGrounds(t *federation.Topology) []session.ShardID {
	return slices.DeleteFunc(slices.Clone(t.GroundShards), func(s session.ShardID) bool { return !t.Leaving(s) })
}

// removalName returns the name by which a retired ground shard is removed: its core's, if that is retired whole.
func removalName(t *federation.Topology, shard session.ShardID) string {
	if c := t.Core(shard.Core()); c.Retire {
		return c.Name
	}
	return t.ShardName(shard)
}

const keepersDuties = "keeps the plans and the applications, and gives out the revisions"

func (r *Reshaper) checkRemovals(p *Plan) error {
	t := p.wish
	for _, shard := range leavingGrounds(t) {
		switch name := removalName(t, shard); {
		case slices.Contains(r.Abandoned, name) || slices.Contains(r.Abandoned, t.ShardName(shard)):
			return fmt.Errorf("%s is on the ground, so it cannot be abandoned; bring it back, or restore a backup", name)
		case slices.Contains(r.Removed, name) && shard == t.PlansKeeper():
			return fmt.Errorf("%s can be retired but not removed, since %s %s", name, t.ShardName(shard), keepersDuties)
		case name != t.ShardName(shard) && slices.Contains(r.Removed, t.ShardName(shard)):
			return fmt.Errorf("%s is retired whole, so remove it whole", name)
		}
	}
	for _, name := range r.Removed {
		if c := t.CoreNamed(name); !slices.Contains(retiredIn(&t.File), name) && (c == nil || !c.Retire) {
			return fmt.Errorf("%.70q is to be removed, but is no shard or core with `retire: true`", name)
		}
	}
	return nil
}

// removeGrounds removes the retired ground shards and cores that the operator has named.
func (r *Reshaper) removeGrounds(ctx context.Context) error {
	t := r.topology()
	var going []session.ShardID
	for _, shard := range leavingGrounds(t) {
		switch name := removalName(t, shard); {
		case slices.Contains(r.Removed, name):
			going = append(going, shard)
		case name == removalName(t, t.PlansKeeper()):
			r.Say("%s serves nobody now. It must go on running, since %s %s.", t.ShardName(shard), t.ShardName(t.PlansKeeper()), keepersDuties)
		default:
			r.Say("%s serves nobody now. It keeps its ledger and its histories until you apply this file with --remove %s.", t.ShardName(shard), name)
		}
	}
	if len(going) == 0 {
		return nil
	}
	if err := r.awaitLayout(ctx, shardsOf(t)); err != nil { // from then on they all tell the heir
		return err
	}
	if err := r.awaitLastEntries(ctx, going); err != nil {
		return err
	}
	without := t.Clone()
	for _, shard := range slices.DeleteFunc(slices.Clone(going), func(s session.ShardID) bool { return !t.IsHome(s) }) {
		if err := await(ctx, r.Machine.Patience, r.Say, func() error { return r.checkConsumed(ctx, shard) }); err != nil {
			return err
		}
		ledger, err := r.Client.ReadLedger(ctx, shard, 0, 1)
		if err != nil {
			return err
		}
		path, err := charging.CopyLedger(ctx, r.Client, shard, r.Machine.Dir)
		if err != nil {
			return fmt.Errorf("copying the ledger of %s: %w", t.ShardName(shard), err)
		}
		r.Say("The records that %s kept are in %s, should billing lose any.", t.ShardName(shard), path)
		without.EndLedger(shard, afterLastRecord(ledger))
	}
	without.RemoveClosed(going)
	without.NoteRemovedHomes(t, time.Now().UnixMilli())
	return r.remove(ctx, without)
}

// afterLastRecord returns a ledger's end, or the start of any hole that it ends in.
func afterLastRecord(ledger admin.LedgerPage) uint64 {
	records := ledger.Holes.Count(ledger.End)
	if records == 0 {
		return 0
	}
	return ledger.Holes.Position(records-1) + 1
}

// awaitLastEntries waits until the shards that go have taken all that any other had for them, and then until they have passed that on.
func (r *Reshaper) awaitLastEntries(ctx context.Context, going []session.ShardID) error {
	t := r.topology()
	err := r.awaitLeaders(ctx, shardsOf(t), func(sender session.ShardID, leader *admin.NodeStatus) error {
		if leader == nil || leader.Rehoming.ForLeaving != 0 {
			return fmt.Errorf("%s may have usage for a shard that is being retired", t.ShardName(sender))
		}
		return nil
	})
	for i := 0; err == nil && i < len(going); i++ {
		err = await(ctx, r.Machine.Patience, r.Say, func() error {
			status, err := r.Client.Status(ctx)
			if leader := status.Leaders()[going[i]]; leader == nil || leader.FeedBacklog+leader.OutboxRecords-leader.OutboxAnswers+leader.UnrecordedAccounts > 0 {
				return cmp.Or(err, fmt.Errorf("%s may have usage to pass on", t.ShardName(going[i])))
			}
			return nil
		})
	}
	return err
}

// checkConsumed fails while a home has records or notices that somebody has yet to take.
func (r *Reshaper) checkConsumed(ctx context.Context, home session.ShardID) error {
	name := r.topology().ShardName(home)
	ledger, err := r.Client.ReadLedger(ctx, home, 0, 1)
	if err != nil {
		return err
	}
	if !admin.KeepsAll(ledger.Cursors) && ledger.End > 0 {
		return fmt.Errorf("the ledger of %s has %d records, and no consumer has read them", name, ledger.End)
	}
	for _, cursor := range ledger.Cursors {
		if ledger.Holes.Past(cursor.Position) < ledger.End {
			return fmt.Errorf("the consumer %s has yet to read the last records of %s", cursor.Consumer, name)
		}
	}
	notices, err := r.Client.Notices(ctx, home)
	if len(notices.Notices) > 0 {
		return fmt.Errorf("%s has notices that `baton billing notify` has yet to send", name)
	}
	return err
}
