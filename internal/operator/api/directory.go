package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// No table says where an IMSI lives. Each ground core has one shard that could
// hold it, so finding it means asking that shard of every ground core.

const (
	// maxPerCall bounds the subscribers in one request to a shard, which applies them in one go between two voice frames.
	maxPerCall = 2500
	// maxTopUpsPerCall keeps a request within a log entry, and is more than one subscriber brings.
	maxTopUpsPerCall = 2 * admin.MaxPastTopUps
)

// places groups the positions of a batch's items by shard, in order.
type places map[session.ShardID][]int

func (p places) add(t *federation.Topology, home session.CoreID, imsi session.IMSI, i int) {
	shard := t.HomeShard(home, imsi)
	p[shard] = append(p[shard], i)
}

// each visits the shards in parallel, and a shard's items in order, maxPerCall
// at a time. One shard's failure does not stop the others.
func (p places) each(visit func(shard session.ShardID, items []int) error) error {
	return p.eachWith(func(session.ShardID, int) int { return 0 }, visit)
}

// eachWith is each for items that bring past top-ups, of which a part has at most maxTopUpsPerCall.
func (p places) eachWith(topUps func(shard session.ShardID, i int) int, visit func(shard session.ShardID, items []int) error) error {
	var group errgroup.Group
	for shard, items := range p {
		group.Go(func() error {
			for len(items) > 0 {
				n := 1
				for brought := topUps(shard, items[0]); n < min(len(items), maxPerCall); n++ {
					if brought += topUps(shard, items[n]); brought > maxTopUpsPerCall {
						break
					}
				}
				if err := visit(shard, items[:n]); err != nil {
					return err
				}
				items = items[n:]
			}
			return nil
		})
	}
	return group.Wait()
}

// pick returns get(i) for each of the items.
func pick[T any](items []int, get func(i int) T) []T {
	picked := make([]T, len(items))
	for j, i := range items {
		picked[j] = get(i)
	}
	return picked
}

// held returns those of the items whose subscribers the shard holds.
func (s *server) held(ctx context.Context, shard session.ShardID, items []int, imsi func(i int) session.IMSI) ([]int, error) {
	infos, err := ask(ctx, s, shard, admin.GetSubscribers{IMSIs: pick(items, imsi)})
	if err != nil || len(infos) == 0 {
		return nil, err
	}
	present := make(map[session.IMSI]bool, len(infos))
	for i := range infos {
		present[infos[i].IMSI] = true
	}
	var found []int
	for _, i := range items {
		if present[imsi(i)] {
			found = append(found, i)
		}
	}
	return found, nil
}

// errFound ends a search: the homes that have not answered no longer matter.
var errFound = errors.New("found")

// find returns a subscriber and its home, without waiting for the other homes.
func (s *server) find(ctx context.Context, imsi session.IMSI) (admin.SubscriberInfo, session.CoreID, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	switch info, shard, err := admin.Find(ctx, s.node, s.node.Topology(), imsi); {
	case err != nil:
		return info, 0, s.shardError(shard, err)
	case shard == 0:
		return info, 0, failure(admin.NoSubscriber)
	default:
		return info, shard.Core(), nil
	}
}

// change makes each change at its subscriber's home. A home acts as soon as it
// has answered, so one that is out of reach delays nobody else's subscribers.
func (s *server) change(ctx context.Context, changes []model.Change) ([]admin.Result, error) {
	t := s.node.Topology()
	candidates := places{}
	results := make([]admin.Result, len(changes))
	for i, c := range changes {
		results[i].Outcome = admin.NoSubscriber
		for _, ground := range t.Grounds {
			if c.Home == 0 || c.Home == ground {
				candidates.add(t, ground, c.IMSI, i)
			}
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var mu sync.Mutex
	open := len(changes)
	settled := make([]bool, len(changes))
	err := candidates.each(func(shard session.ShardID, items []int) error {
		part := items[0]
		items, err := s.held(ctx, shard, items, func(i int) session.IMSI { return changes[i].IMSI })
		if len(items) == 0 {
			return err
		}
		got, err := ask(forPart(ctx, part), s, shard, admin.ChangeSubscribers{Changes: pick(items, func(i int) admin.Change { return changes[i].Change })})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for j, i := range items {
			if !settled[i] {
				results[i], settled[i] = got[j], true
				open--
			}
		}
		if open == 0 {
			stop(errFound)
		}
		return nil
	})
	if open == 0 {
		return results, nil
	}
	return results, err
}

// located is where a subscriber lives, and its number. Its home is zero if it does not exist.
type located struct {
	home   session.CoreID
	number session.MSISDN
	// left is how many of its top-ups each home remembers at which it was deleted.
	left map[session.ShardID]int
}

// locate looks for each subscriber at every home. Once it has found them all, the other homes no longer matter.
func (s *server) locate(ctx context.Context, subscribers []model.Subscriber) ([]located, error) {
	t := s.node.Topology()
	candidates := places{}
	for _, ground := range t.Grounds {
		for i := range subscribers {
			candidates.add(t, ground, subscribers[i].IMSI, i)
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var mu sync.Mutex
	found, missing := make([]located, len(subscribers)), len(subscribers)
	err := candidates.each(func(shard session.ShardID, items []int) error {
		infos, err := ask(ctx, s, shard, admin.GetSubscribers{IMSIs: pick(items, func(i int) session.IMSI { return subscribers[i].IMSI }), WithDeleted: true})
		mu.Lock()
		defer mu.Unlock()
		for _, i := range items { // the answer is in the order of the request
			if len(infos) == 0 || infos[0].IMSI != subscribers[i].IMSI {
				continue
			}
			switch at := &found[i]; {
			case infos[0].LeftTopUps > 0:
				at.noteLeft(shard, infos[0].LeftTopUps)
			case at.home == 0:
				at.home, at.number = shard.Core(), infos[0].MSISDN
				missing--
			}
			infos = infos[1:]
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
func (s *server) put(ctx context.Context, subscribers []model.Subscriber) ([]admin.Result, error) {
	t := s.node.Topology()
	found, err := s.locate(ctx, subscribers)
	if err != nil {
		return nil, err
	}
	results := make([]admin.Result, len(subscribers))
	homes := make([]session.CoreID, len(subscribers))
	floors := model.MarginsFor(t.Restore.LostSeconds)
	for i := range subscribers {
		sub := &subscribers[i]
		floors.Floor(&sub.Subscriber)
		homes[i] = cmp.Or(found[i].home, sub.Home, t.DefaultHome(sub.IMSI))
		if sub.Home != 0 && sub.Home != homes[i] {
			results[i].Outcome = admin.OtherHome
		}
	}
	numbered := renumbered(subscribers, found, having(results, 0))
	refuseRepeatedNumbers(subscribers, numbered, results)
	err = s.markTakenNumbers(ctx, subscribers, numbered, results, admin.NumberTaken)
	if err != nil {
		return nil, err
	}
	if err := s.inheritTopUps(ctx, subscribers, found, homes); err != nil {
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
		got, err := ask(forPart(ctx, items[0]), s, shard, admin.PutSubscribers{Subscribers: pick(items, func(i int) admin.Subscriber { return subscribers[i].Subscriber })})
		for j := range got {
			results[items[j]] = got[j]
		}
		return err
	})
	doublesErr := s.withdrawDoubles(ctx, subscribers, homes, results)
	numbered = renumbered(subscribers, found, having(results, admin.Created, admin.Updated))
	return results, cmp.Or(doublesErr, err, s.markTakenNumbers(ctx, subscribers, numbered, results, admin.NumberShared))
}

// having returns the items whose outcome is one of these. It is zero until an item has been decided.
func having(results []admin.Result, outcomes ...admin.Outcome) (items []int) {
	for i, r := range results {
		if slices.Contains(outcomes, r.Outcome) {
			items = append(items, i)
		}
	}
	return items
}

// withdrawDoubles deletes each subscriber that was just created and is now at another home too.
func (s *server) withdrawDoubles(ctx context.Context, subscribers []model.Subscriber, homes []session.CoreID, results []admin.Result) error {
	others, err := s.elsewhere(ctx, subscribers, homes, having(results, admin.Created))
	var doubles []model.Change
	for i, other := range others {
		if other != 0 {
			results[i] = admin.Result{Outcome: admin.OtherHome}
			doubles = append(doubles, model.Change{Change: admin.Change{IMSI: subscribers[i].IMSI, Action: admin.Delete}, Home: homes[i]})
		}
	}
	_, deleteErr := s.change(ctx, doubles)
	return cmp.Or(err, deleteErr)
}

// elsewhere returns, for each of the items, a home other than homes[i] that holds it, or zero.
func (s *server) elsewhere(ctx context.Context, subscribers []model.Subscriber, homes []session.CoreID, items []int) ([]session.CoreID, error) {
	t := s.node.Topology()
	candidates := places{}
	for _, ground := range t.Grounds {
		for _, i := range items {
			if ground != homes[i] {
				candidates.add(t, ground, subscribers[i].IMSI, i)
			}
		}
	}
	var mu sync.Mutex
	others := make([]session.CoreID, len(subscribers))
	err := candidates.each(func(shard session.ShardID, items []int) error {
		found, err := s.held(ctx, shard, items, func(i int) session.IMSI { return subscribers[i].IMSI })
		mu.Lock()
		defer mu.Unlock()
		for _, i := range found {
			others[i] = shard.Core()
		}
		return err
	})
	return others, err
}
