package api

import (
	"context"
	"sync"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// renumbers reports whether a row gives its subscriber a number that it does not have.
func (r *round) renumbers(i int) bool {
	number := r.subscribers[i].MSISDN.Key()
	return number != 0 && number != r.found[i].number.Key()
}

// findTakenNumbers asks every home shard, since no table says where a number's holder lives.
// A giver answers for a number until the taker has it. So during a round of rehoming, a second look finds any that the first has missed.
func (r *round) findTakenNumbers(ctx context.Context, items []int) error {
	r.taken = map[int]bool{}
	err := r.lookForNumbers(ctx, items)
	if pending, _ := r.topology.PendingRehomings(); err == nil && len(pending) > 0 {
		return r.lookForNumbers(ctx, items)
	}
	return err
}

func (r *round) lookForNumbers(ctx context.Context, items []int) error {
	everywhere := places{}
	for _, shard := range r.topology.Homes {
		everywhere[shard] = items
	}
	var mu sync.Mutex
	return everywhere.each(func(shard session.ShardID, items []int) error {
		numbers := pick(items, func(i int) admin.Number {
			return admin.Number{IMSI: r.subscribers[i].IMSI, MSISDN: r.subscribers[i].MSISDN}
		})
		taken, err := ask(ctx, r.server, shard, admin.CheckNumbers{Numbers: numbers})
		r.deferItems(pick(taken.InFlight, func(place int) int { return items[place] }))
		if taken.Prefixes > len(r.topology.Issuers()) {
			r.deferItems(items)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, place := range taken.Places {
			r.taken[items[place]] = true
		}
		return err
	})
}
