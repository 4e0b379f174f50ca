package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// movedPatience is how long a bar or a top-up waits to hear whether another home has made it.
const movedPatience = 2 * time.Second

// copyPatience is how long the answer to a bar waits for the other homes, at which release 0.4.0 may have left a second
// copy of the IMSI. It is just long enough for a silent one to be rationed, so that such bars cannot take all of a token's places.
const copyPatience = silentAfter + 100*time.Millisecond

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
	anyBar := slices.ContainsFunc(changes, func(c model.Change) bool { return c.Action == admin.Bar })
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	looking, stopLooking := context.WithCancel(ctx)
	defer stopLooking()
	hurry := sync.OnceFunc(func() { time.AfterFunc(movedPatience, stopLooking) })
	linger := sync.OnceFunc(func() { time.AfterFunc(copyPatience, stopLooking) })
	write := func(ctx context.Context, shard session.ShardID, items []int) error {
		err := b.write(ctx, shard, items, func(items []int) admin.Part {
			return admin.Part{Change: admin.ChangeSubscribers{Changes: pick(items, func(i int) admin.Change { return changes[i].Change })}}
		})
		switch {
		case !b.finished():
		case anyBar:
			linger()
		default:
			stop(errFound)
		}
		return err
	}
	var mu sync.Mutex
	var copyMissed atomic.Pointer[error]
	moved, barred := places{}, make([]bool, len(changes)) // the bars that this attempt has sent to a home
	err := candidates.each(func(shard session.ShardID, items []int) error {
		held, err := b.survey(looking, shard, items, false)
		if err != nil {
			return err
		}
		var now []int
		undone, copies := b.undone(items), false
		mu.Lock()
		for _, h := range held {
			_, due := slices.BinarySearch(undone, h.item)
			switch {
			case barred[h.item] && h.MovedAt == 0: // a second copy, since one that was created after that bar has moved here
				now, copies = append(now, h.item), true
			case h.elsewhere:
				if moved[shard] = append(moved[shard], h.item); !mustWait {
					hurry()
				}
			case due:
				now, barred[h.item] = append(now, h.item), changes[h.item].Action == admin.Bar
			}
		}
		mu.Unlock()
		if err = write(forFormerPart(ctx, items[0]), shard, now); err != nil && copies {
			copyMissed.Store(&err)
		}
		return err
	})
	if err == nil || !mustWait {
		err = cmp.Or(moved.each(func(shard session.ShardID, items []int) error { return write(ctx, shard, b.undone(items)) }), err)
	}
	if missed := copyMissed.Load(); missed != nil {
		return b.results, *missed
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
