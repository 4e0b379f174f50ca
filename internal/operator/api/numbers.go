package api

import (
	"context"
	"sync"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// No table says who has an MSISDN either, and its holder may live at any shard. So every home
// shard is asked before a subscriber gets a number, and again afterwards. Of two requests
// that race for one number, the later to finish then sees the other's, and says so.

// renumbered returns those of the items that give a subscriber a number that it does not have.
func renumbered(subscribers []model.Subscriber, found []located, items []int) (changed []int) {
	for _, i := range items {
		sub := &subscribers[i]
		if sub.MSISDN != (session.MSISDN{}) && sub.MSISDN.Key() != found[i].number.Key() {
			changed = append(changed, i)
		}
	}
	return changed
}

// refuseRepeatedNumbers gives each number to the first subscriber that the batch names for it.
func refuseRepeatedNumbers(subscribers []model.Subscriber, items []int, results []admin.Result) {
	first := make(map[session.MSISDN]session.IMSI, len(items))
	for _, i := range items {
		holder, named := first[subscribers[i].MSISDN]
		if !named {
			first[subscribers[i].MSISDN] = subscribers[i].IMSI
		} else if holder != subscribers[i].IMSI {
			results[i].Outcome = admin.NumberTaken
		}
	}
}

// markTakenNumbers gives that outcome to each of the items whose number another subscriber has.
func (s *server) markTakenNumbers(ctx context.Context, subscribers []model.Subscriber, items []int, results []admin.Result, outcome admin.Outcome) error {
	everywhere := places{}
	for _, shard := range s.node.Topology().GroundShards {
		everywhere[shard] = items
	}
	var mu sync.Mutex
	return everywhere.each(func(shard session.ShardID, items []int) error {
		numbers := pick(items, func(i int) admin.Number {
			return admin.Number{IMSI: subscribers[i].IMSI, MSISDN: subscribers[i].MSISDN}
		})
		taken, err := ask(ctx, s, shard, admin.CheckNumbers{Numbers: numbers})
		mu.Lock()
		defer mu.Unlock()
		for _, place := range taken.Places {
			results[items[place]].Outcome = outcome
		}
		return err
	})
}
