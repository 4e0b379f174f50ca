package api

import (
	"context"
	"sync"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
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
	formers := places{}
	for shard, items := range targets {
		for _, i := range items {
			sub, left := &r.subscribers[i], r.found[i].left
			if r.found[i].home != 0 {
				continue
			}
			sub.TopUps = nil // of an earlier round
			carried := 0
			for former, was := range left {
				if former == shard {
					continue
				}
				floor := model.Margins{SQN: was.SQN, Epoch: was.Epoch, Version: was.Profile.Version}
				if aka.UsedUp(was.SQN) { // passed on, it would hide the SQN of a later home
					floor.SQN = 0
				}
				floor.Floor(&sub.Subscriber)
				switch sub.Terms |= admin.Moved; {
				case carried+was.TopUps > admin.TopUpsAtOnce:
					if err := r.sendTopUpsAhead(ctx, former, shard, was); err != nil {
						return err
					}
				case was.TopUps > 0:
					carried, formers[former] = carried+was.TopUps, append(formers[former], i)
				}
			}
		}
	}
	var mu sync.Mutex
	left := func(former session.ShardID, i int) int { return r.found[i].left[former].TopUps }
	return formers.eachWith(left, func(former session.ShardID, items []int) error {
		past, err := ask(ctx, r.server, former, admin.GetTopUps{IMSIs: pick(items, r.imsi)})
		mu.Lock()
		defer mu.Unlock()
		for j, topUps := range past.Of {
			sub := &r.subscribers[items[j]]
			sub.TopUps = append(sub.TopUps, topUps...)
		}
		return err
	})
}

// sendTopUpsAhead copies a subscriber's top-ups from one shard to another, when they are too many to go with it.
func (s *server) sendTopUpsAhead(ctx context.Context, from, to session.ShardID, of *admin.SubscriberInfo) error {
	return s.eachTopUps(ctx, from, of, 0, func(topUps []admin.PastTopUp) error {
		_, err := ask(ctx, s, to, admin.RememberTopUps{IMSI: of.IMSI, TopUps: topUps})
		return err
	})
}

// eachTopUps pages through the top-ups that a subscriber had when it was described. Later ones only join the end of its list.
func (s *server) eachTopUps(ctx context.Context, shard session.ShardID, of *admin.SubscriberInfo, skip int, visit func([]admin.PastTopUp) error) error {
	for ; skip < of.TopUps; skip += admin.TopUpsAtOnce {
		got, err := ask(ctx, s, shard, admin.GetTopUps{IMSIs: []session.IMSI{of.IMSI}, Skip: skip})
		if err != nil {
			return err
		}
		page := got.Of[0]
		if err := visit(page[:min(len(page), of.TopUps-skip)]); err != nil {
			return err
		}
	}
	return nil
}
