package api

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// located is where a subscriber lives, and its number. Its home is zero if it does not exist.
type located struct {
	home   session.CoreID
	number session.MSISDN
	// left has the homes at which it was deleted, and what each remembers.
	left map[session.ShardID]*admin.SubscriberInfo
}

// locate looks for each subscriber at every home. Once it has found them all, the other homes no longer matter.
func (b *batch) locate(ctx context.Context) ([]located, error) {
	t := b.node.Topology()
	found, candidates := make([]located, len(b.results)), places{}
	for _, ground := range t.Grounds {
		for i := range found {
			candidates.add(t, ground, b.imsi(i), i)
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var mu sync.Mutex
	missing := len(found)
	err := candidates.each(func(shard session.ShardID, items []int) error {
		held, err := b.survey(ctx, shard, items, true)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range held {
			switch at := &found[h.item]; {
			case h.Deleted:
				at.noteLeft(shard, h.SubscriberInfo)
			case at.home == 0:
				if at.home, at.number = shard.Core(), h.MSISDN; !h.moved {
					missing--
				}
			}
		}
		if missing == 0 {
			stop(errFound)
		}
		return err
	})
	if missing == 0 {
		return found, nil
	}
	return found, err
}

// put creates or updates each subscriber at the one home where it lives, or is to live.
//
// It looks at the other homes before it creates a subscriber, and again
// afterwards. Of two requests that race to create an IMSI at two homes, the
// later to finish therefore sees the other's copy, and withdraws its own.
func (s *server) put(ctx context.Context, subscribers model.Subscribers) ([]admin.Result, error) {
	t := s.node.Topology()
	ctx = forBody(ctx, &subscribers)
	b := s.newBatch(ctx, len(subscribers), func(i int) session.IMSI { return subscribers[i].IMSI })
	found, err := b.locate(ctx)
	if err != nil {
		return nil, err
	}
	results, fresh := b.results, having(b.results, 0)
	homes := make([]session.CoreID, len(subscribers))
	floors := model.MarginsFor(t.Restore.LostSeconds)
	for _, i := range fresh {
		sub := &subscribers[i]
		floors.Lift(&sub.Subscriber)
		homes[i] = cmp.Or(found[i].home, sub.Home, t.DefaultHome(sub.IMSI))
		if sub.Home != 0 && sub.Home != homes[i] {
			results[i].Outcome = admin.OtherHome
		}
	}
	numbered := renumbered(subscribers, found, having(results, 0))
	refuseRepeatedNumbers(subscribers, numbered, results)
	if err := s.markTakenNumbers(ctx, subscribers, numbered, results, admin.NumberTaken); err != nil {
		return nil, err
	}
	if err := s.inherit(ctx, subscribers, found, homes, having(results, 0)); err != nil {
		return nil, err
	}
	targets := places{}
	for _, i := range having(results, 0) {
		targets.add(t, homes[i], subscribers[i].IMSI, i)
	}
	// From here on, a client that hangs up must not leave a race unsettled.
	ctx = context.WithoutCancel(ctx)
	brings := func(_ session.ShardID, i int) int { return len(subscribers[i].TopUps) }
	err = targets.eachWith(brings, func(shard session.ShardID, items []int) error {
		return b.write(ctx, shard, b.undone(items), func(items []int) admin.Part {
			return admin.Part{Put: admin.PutSubscribers{Subscribers: pick(items, func(i int) admin.Subscriber { return subscribers[i].Subscriber })}}
		})
	})
	doublesErr := b.withdrawDoubles(ctx)
	stored := func(i int) bool { return results[i].Outcome == admin.Created || results[i].Outcome == admin.Updated }
	numbered = slices.DeleteFunc(numbered, func(i int) bool { return !stored(i) })
	return results, cmp.Or(doublesErr, err, s.markTakenNumbers(ctx, subscribers, numbered, results, admin.NumberShared))
}

// having returns the items with that outcome.
func having(results []admin.Result, outcome admin.Outcome) (items []int) {
	for i, r := range results {
		if r.Outcome == outcome {
			items = append(items, i)
		}
	}
	return items
}

// withdrawDoubles deletes each subscriber that the batch has created, and that is at another home too.
func (b *batch) withdrawDoubles(ctx context.Context) error {
	t := b.node.Topology()
	others := places{}
	for _, i := range having(b.results, admin.Created) {
		for _, ground := range t.Grounds {
			if ground != b.doneAt[i].Core() {
				others.add(t, ground, b.imsi(i), i)
			}
		}
	}
	elsewhere, err := b.held(ctx, others)
	own := places{}
	for _, i := range elsewhere {
		own[b.doneAt[i]] = append(own[b.doneAt[i]], i)
	}
	// What an earlier attempt created may have been moved since, and is then no double.
	doubles, ownErr := b.held(ctx, own)
	clear(own)
	for _, i := range doubles {
		own[b.doneAt[i]] = append(own[b.doneAt[i]], i)
	}
	return cmp.Or(err, ownErr, own.each(func(shard session.ShardID, items []int) error {
		return b.write(ctx, shard, items, func(items []int) admin.Part {
			withdrawal := func(i int) admin.Change { return admin.Change{IMSI: b.imsi(i), Action: admin.DeleteDouble} }
			return admin.Part{Change: admin.ChangeSubscribers{Changes: pick(items, withdrawal)}}
		})
	}))
}

// held returns, in order, the items whose subscribers are at one of their places.
func (b *batch) held(ctx context.Context, candidates places) (found []int, err error) {
	var mu sync.Mutex
	err = candidates.each(func(shard session.ShardID, items []int) error {
		held, err := b.survey(ctx, shard, items, false)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range held {
			found = append(found, h.item)
		}
		return err
	})
	slices.Sort(found)
	return slices.Compact(found), err
}
