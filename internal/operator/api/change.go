package api

import (
	"cmp"
	"context"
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
// of reach delays nobody else's subscribers. Only a subscriber that has lately moved waits for the other homes' word.
func (s *server) change(ctx context.Context, changes model.Changes) ([]admin.Result, error) {
	t := s.node.Topology()
	ctx = forBody(ctx, &changes)
	b := s.newBatch(ctx, len(changes), func(i int) session.IMSI { return changes[i].IMSI })
	candidates := places{}
	for i, c := range changes {
		b.results[i].Outcome = admin.NoSubscriber
		for _, ground := range t.Grounds {
			if c.Home == 0 || c.Home == ground {
				candidates.add(t, ground, c.IMSI, i)
			}
		}
	}
	// A bar must not be held up for long, and a top-up has a key of its own.
	mustWait := slices.ContainsFunc(changes, func(c model.Change) bool { return c.Action != admin.Bar && c.Action != admin.TopUp })
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	looking, stopLooking := context.WithCancel(ctx)
	defer stopLooking()
	hurry := sync.OnceFunc(func() { time.AfterFunc(movedPatience, stopLooking) })
	write := func(ctx context.Context, shard session.ShardID, items []int) error {
		err := b.write(ctx, shard, b.undone(items), func(items []int) admin.Part {
			return admin.Part{Change: admin.ChangeSubscribers{Changes: pick(items, func(i int) admin.Change { return changes[i].Change })}}
		})
		if b.finished() {
			stop(errFound)
		}
		return err
	}
	var mu sync.Mutex
	moved := places{}
	err := candidates.each(func(shard session.ShardID, items []int) error {
		held, err := b.survey(looking, shard, items, false)
		if err != nil {
			return err
		}
		var now []int
		mu.Lock()
		for _, h := range held {
			if !h.elsewhere {
				now = append(now, h.item)
			} else if moved[shard] = append(moved[shard], h.item); !mustWait {
				hurry()
			}
		}
		mu.Unlock()
		return write(forFormerPart(ctx, items[0]), shard, now)
	})
	if err == nil || !mustWait {
		err = cmp.Or(moved.each(func(shard session.ShardID, items []int) error { return write(ctx, shard, items) }), err)
	}
	if b.finished() {
		return b.results, nil
	}
	if err == nil {
		err = b.refuseAbsent(ctx, candidates)
	}
	return b.results, err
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
