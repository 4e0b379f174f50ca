package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// movedPatience is how long a bar or a top-up waits to hear whether another home has made it.
const movedPatience = 2 * time.Second

// change makes each change at its subscriber's home. A home acts as soon as it has answered, so one that is out
// of reach delays nobody else's subscribers. Only a subscriber that has lately moved, or may be doubled, waits for the other homes' word.
func (s *server) change(ctx context.Context, changes model.Changes) ([]admin.Result, error) {
	ctx = forBody(ctx, &changes)
	b := s.newBatch(ctx, len(changes), func(i int) session.IMSI { return changes[i].IMSI })
	for i := range changes {
		b.results[i].Outcome = admin.NoSubscriber
	}
	// A bar must not be held up for long, and a top-up has a key of its own.
	b.hurried = !slices.ContainsFunc(changes, func(c model.Change) bool {
		return c.Action != admin.Bar && c.Action != admin.TopUp && c.Action != admin.AddBundle
	})
	for !b.finished() {
		if err := b.nextRound(); err != nil {
			return b.results, err
		}
		if err := b.changeOnce(ctx, changes); err != nil {
			return b.results, err
		}
	}
	return b.results, nil
}

// changeOnce is one round. Unless it fails, it leaves undone only the items that it has deferred.
func (b *batch) changeOnce(ctx context.Context, changes model.Changes) error {
	candidates, mustWait := places{}, !b.hurried
	for _, i := range b.undone(b.all()) {
		for _, ground := range b.topology.Realms {
			if home := changes[i].Home; home == 0 || home == ground {
				candidates.add(b.shardOf(ground, i), i)
			}
		}
	}
	finding, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	looking, stopLooking := context.WithCancel(finding)
	defer stopLooking()
	hurry := sync.OnceFunc(func() { time.AfterFunc(movedPatience, stopLooking) })
	var mu sync.Mutex
	moved, suspects := places{}, map[int]bool{}
	write := func(ctx context.Context, shard session.ShardID, items []int) error {
		err := b.writeChanges(ctx, shard, items, changes)
		mu.Lock()
		defer mu.Unlock()
		if b.finishedBut(suspects) {
			stop(errFound)
		}
		return err
	}
	err := candidates.each(func(shard session.ShardID, items []int) error {
		held, err := b.survey(looking, shard, items, true)
		if err != nil {
			return err
		}
		var now []int
		mu.Lock()
		for _, h := range held {
			switch {
			case h.suspect():
				suspects[h.item] = true
				if !mustWait {
					hurry()
				}
			case h.Deleted, cmp.Or(changes[h.item].Home, h.HomeAt(shard)) != h.HomeAt(shard):
			case h.elsewhere:
				moved[shard] = append(moved[shard], h.item)
				if !mustWait {
					hurry()
				}
			default:
				now = append(now, h.item)
			}
		}
		mu.Unlock()
		return write(forFormerPart(finding, items[0]), shard, b.undone(now))
	})
	if err == nil || !mustWait {
		err = cmp.Or(moved.each(func(shard session.ShardID, items []int) error { return write(finding, shard, b.undone(items)) }), err)
	}
	if len(suspects) > 0 {
		if errors.Is(context.Cause(finding), errFound) {
			err = nil
		}
		if err := b.changeCopies(ctx, changes, suspects, mustWait); err != nil {
			return err
		}
	}
	if b.finished() {
		return nil
	}
	if err == nil {
		err = b.refuseAbsent(ctx, candidates)
	}
	return err
}

func (b *batch) writeChanges(ctx context.Context, shard session.ShardID, items []int, changes model.Changes) error {
	return b.write(ctx, shard, items, func(items []int) admin.Part {
		return admin.Part{Change: admin.ChangeSubscribers{Changes: pick(items, func(i int) admin.Change { return changes[i].Change })}}
	})
}

// refuseAbsent answers the changes whose subscribers no candidate has. Each logs that as a part, which
// takes the place of any that an earlier attempt still has on its way.
func (b *batch) refuseAbsent(ctx context.Context, candidates places) error {
	absent := places{}
	for shard, items := range candidates {
		absent[shard] = b.undone(items)
	}
	return b.refuse(ctx, absent, func(int) admin.Outcome { return admin.NoSubscriber })
}
