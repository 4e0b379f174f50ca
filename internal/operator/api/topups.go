package api

import (
	"context"
	"sync"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// A top-up counts once because its subscriber's home remembers its key. So a
// subscriber who is deleted at one home and created at another takes the keys along.

func (l *located) noteLeft(former session.ShardID, topUps int) {
	if l.left == nil {
		l.left = map[session.ShardID]int{}
	}
	l.left[former] = topUps
}

// inheritTopUps gives each subscriber who is about to be created the top-ups that its former homes remember.
func (s *server) inheritTopUps(ctx context.Context, subscribers []model.Subscriber, found []located, homes []session.CoreID) error {
	formers := places{}
	for i := range found {
		for former := range found[i].left {
			if found[i].home == 0 && former.Core() != homes[i] {
				formers[former] = append(formers[former], i)
			}
		}
	}
	var mu sync.Mutex
	left := func(former session.ShardID, i int) int { return found[i].left[former] }
	return formers.eachWith(left, func(former session.ShardID, items []int) error {
		past, err := ask(ctx, s, former, admin.GetTopUps{IMSIs: pick(items, func(i int) session.IMSI { return subscribers[i].IMSI })})
		mu.Lock()
		defer mu.Unlock()
		for j, topUps := range past.Of {
			subscribers[items[j]].TopUps = append(subscribers[items[j]].TopUps, topUps...)
		}
		return err
	})
}
