package api

import (
	"context"
	"slices"
	"sync"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// A top-up counts once because its subscriber's home remembers its key. So a
// subscriber who is deleted at one home and created at another takes the keys along.
// Its SQN, epoch and profile version go on from where they were too, since its phone and the cores remember those.

func (l *located) noteLeft(former session.ShardID, info *admin.SubscriberInfo) {
	if l.left == nil {
		l.left = map[session.ShardID]*admin.SubscriberInfo{}
	}
	l.left[former] = info
}

// inherit gives each subscriber that is about to be created what its former homes remember of it.
func (r *round) inherit(ctx context.Context, targets places) error {
	s, subscribers, found, formers := r.server, r.subscribers, r.found, places{}
	for shard, items := range targets {
		for _, i := range items {
			for former, was := range found[i].left {
				if found[i].home != 0 || former == shard {
					continue
				}
				sub := &subscribers[i]
				model.Margins{SQN: was.SQN, Epoch: was.Epoch, Version: was.Profile.Version}.Floor(&sub.Subscriber)
				if sub.Terms |= admin.Moved; was.LeftTopUps > 0 {
					formers[former] = append(formers[former], i)
				}
			}
		}
	}
	var mu sync.Mutex
	left := func(former session.ShardID, i int) int { return found[i].left[former].LeftTopUps }
	return formers.eachWith(left, func(former session.ShardID, items []int) error {
		past, err := ask(ctx, s, former, admin.GetTopUps{IMSIs: pick(items, func(i int) session.IMSI { return subscribers[i].IMSI })})
		mu.Lock()
		defer mu.Unlock()
		for j, topUps := range past.Of {
			sub := &subscribers[items[j]]
			sub.TopUps = union(sub.TopUps, topUps)
		}
		return err
	})
}

// union keeps a request within its bounds: each former home has the top-ups that it inherited from those before.
func union(a, b []admin.PastTopUp) []admin.PastTopUp {
	has := make(map[admin.PastTopUp]bool, len(a))
	for _, u := range a {
		has[u] = true
	}
	return append(a, slices.DeleteFunc(b, func(u admin.PastTopUp) bool { return has[u] })...)
}
