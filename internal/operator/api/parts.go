package api

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// batch carries out one attempt at a client's batch, so that no item is done twice. See admin.Part.
type batch struct {
	*server
	key  string // empty if the client has not named its request
	imsi func(i int) session.IMSI

	mu      sync.Mutex
	results []admin.Result          // an outcome is zero until its item is decided
	doneAt  []session.ShardID       // the shard that has done each item, in this attempt or another
	done    int                     // how many items have one
	parts   map[session.ShardID]int // how many each shard is known to have had
}

func (s *server) newBatch(ctx context.Context, items int, imsi func(i int) session.IMSI) *batch {
	return &batch{
		server: s, key: repeatOf(ctx).key, imsi: imsi,
		results: make([]admin.Result, items), doneAt: make([]session.ShardID, items), parts: map[session.ShardID]int{},
	}
}

// holding is what a shard has of an item's subscriber.
type holding struct {
	item int
	*admin.SubscriberInfo
	// moved says that an earlier attempt may have found the subscriber at another home, which still remembers that.
	moved bool
}

// survey asks a shard which of the items' subscribers it has, and notes what earlier attempts have done there.
func (b *batch) survey(ctx context.Context, shard session.ShardID, items []int, withDeleted bool) (held []holding, err error) {
	got, err := ask(ctx, b.server, shard, admin.Survey{Key: b.key, Get: admin.GetSubscribers{IMSIs: pick(items, b.imsi), WithDeleted: withDeleted}})
	for number := range got.Done {
		b.note(shard, number, &got.Done[number])
	}
	for _, i := range items { // the answer is in the order of the request
		if next := len(held); next < len(got.Held) && got.Held[next].IMSI == b.imsi(i) {
			held = append(held, holding{i, &got.Held[next], b.key != "" && got.Held[next].MovedAt > got.Forgotten})
		}
	}
	return held, err
}

func (b *batch) note(shard session.ShardID, number int, part *admin.PartDone) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if number < b.parts[shard] {
		return
	}
	b.parts[shard] = number + 1
	for j, i := range part.Places {
		if b.doneAt[i] == 0 {
			b.done++
		}
		b.results[i], b.doneAt[i] = part.Results[j], shard
	}
}

// undone returns those of the items that no shard is known to have done.
func (b *batch) undone(items []int) []int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(items), func(i int) bool { return b.doneAt[i] != 0 })
}

func (b *batch) finished() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.done == len(b.results)
}

// write has a shard do the items. That takes more than one part only if another attempt is under way.
func (b *batch) write(ctx context.Context, shard session.ShardID, items []int, partOf func(items []int) admin.Part) error {
	for len(items) > 0 {
		part := partOf(items)
		b.mu.Lock()
		part.Number, part.Places = b.parts[shard], items
		b.mu.Unlock()
		done, err := ask(ctx, b.server, shard, part)
		if err != nil {
			return err
		}
		if len(done.Places) == 0 || len(done.Results) != len(done.Places) {
			return fmt.Errorf("%d results came for %d items", len(done.Results), len(done.Places))
		}
		b.note(shard, part.Number, &done)
		items = slices.DeleteFunc(slices.Clone(items), func(i int) bool {
			_, found := slices.BinarySearch(done.Places, i)
			return found
		})
	}
	return nil
}
