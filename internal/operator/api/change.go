package api

import (
	"context"
	"slices"
	"sync"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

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
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	write := func(shard session.ShardID, items []int) error {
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
		held, err := b.survey(ctx, shard, items, false)
		if err != nil {
			return err
		}
		var now []int
		mu.Lock()
		for _, h := range held {
			if h.moved {
				moved[shard] = append(moved[shard], h.item)
			} else {
				now = append(now, h.item)
			}
		}
		mu.Unlock()
		return write(shard, now)
	})
	// A bar must not be held up for good, and a top-up has a key of its own.
	mustWait := func(c model.Change) bool { return c.Action != admin.Bar && c.Action != admin.TopUp }
	if err == nil || !slices.ContainsFunc(changes, mustWait) {
		if movedErr := moved.each(write); movedErr != nil {
			err = movedErr
		}
	}
	if b.finished() {
		return b.results, nil
	}
	return b.results, err
}
