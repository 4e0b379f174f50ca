package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// Release 0.4.0 could leave an IMSI at two homes. A home knows which of its subscribers may have such a copy, and a
// change that stops or restores the service of one is confirmed only once every copy has it. Any other change
// is refused for two copies, since nothing says which is meant, and a payment would count at each. See CompareHomes and spec/copies.pml.

func reachesCopies(a admin.Action) bool {
	return a == admin.Bar || a == admin.Unbar || a == admin.Delete
}

// aCopy is a holding and its shard.
type aCopy struct {
	holding
	shard session.ShardID
}

func livingOf(copies []aCopy) []aCopy {
	return slices.DeleteFunc(slices.Clone(copies), func(c aCopy) bool { return c.Deleted })
}

// changeCopies makes the changes of the subscribers that may be doubled. While a home is silent it fails, but unless it must wait, it first bars the copies that it finds.
func (b *batch) changeCopies(ctx context.Context, changes model.Changes, suspects map[int]bool, mustWait bool) error {
	t, everywhere := b.node.Topology(), places{}
	for i := range changes {
		for _, ground := range t.Realms {
			everywhere.add(b.shardOf(ground, i), i)
		}
	}
	patience := movedPatience
	if mustWait {
		patience = callLimit
	}
	looking, stop := context.WithTimeout(ctx, patience)
	defer stop()
	copies, silence := b.findCopies(looking, everywhere, suspects)
	if silence != nil && mustWait {
		return silence
	}
	due, refused := places{}, places{}
	undone := b.undone(slices.Sorted(maps.Keys(suspects)))
	for _, i := range slices.Sorted(maps.Keys(copies)) {
		_, isNew := slices.BinarySearch(undone, i)
		switch living, action := livingOf(copies[i]), changes[i].Action; {
		case silence != nil && action != admin.Bar:
		case isNew && len(living) > 1 && !reachesCopies(action):
			refused[living[0].shard] = append(refused[living[0].shard], i)
		default:
			for _, shard := range dueAt(copies[i], action, isNew) {
				due[shard] = append(due[shard], i)
			}
		}
	}
	err := everywhere.each(func(shard session.ShardID, items []int) error {
		first, _ := slices.BinarySearch(due[shard], items[0])
		end, _ := slices.BinarySearch(due[shard], items[len(items)-1]+1)
		return b.writeChanges(forFormerPart(ctx, items[0]), shard, due[shard][first:end], changes)
	})
	if err := cmp.Or(silence, err); err != nil {
		return err
	}
	if err := b.refuse(ctx, refused, func(int) admin.Outcome { return admin.OtherHome }); err != nil {
		return err
	}
	return b.checkCopiesAgree(ctx, everywhere, changes, copies)
}

// findCopies returns what the homes that answer have of each suspect, in the order of the homes.
func (b *batch) findCopies(ctx context.Context, everywhere places, suspects map[int]bool) (map[int][]aCopy, error) {
	var mu sync.Mutex
	copies := map[int][]aCopy{}
	err := everywhere.each(func(shard session.ShardID, items []int) error {
		items = slices.DeleteFunc(slices.Clone(items), func(i int) bool { return !suspects[i] })
		if len(items) == 0 {
			return nil
		}
		held, err := b.survey(ctx, shard, items, true)
		mu.Lock()
		defer mu.Unlock()
		for _, h := range held {
			copies[h.item] = append(copies[h.item], aCopy{h, shard})
			slices.SortFunc(copies[h.item], func(a, b aCopy) int { return cmp.Compare(a.shard, b.shard) })
		}
		return err
	})
	return copies, err
}

// dueAt returns the homes that have yet to make a change. It is new if no attempt is known to have made it anywhere.
func dueAt(copies []aCopy, action admin.Action, isNew bool) (shards []session.ShardID) {
	// A later change has overtaken this one where it was made, and it must not undo that elsewhere. A deleted copy is barred.
	overtaken := slices.ContainsFunc(copies, func(c aCopy) bool {
		return c.made && action != admin.Delete && c.Profile.Barred != (action == admin.Bar)
	})
	for _, c := range copies {
		switch {
		case c.Deleted || c.made:
		case isNew && len(shards) == 0, reachesCopies(action) && c.MaybeDoubled && !overtaken:
			shards = append(shards, c.shard)
		}
	}
	return shards
}

// checkCopiesAgree fails if a bar and an unbar have crossed, and left one copy of a subscriber barred and another not.
func (b *batch) checkCopiesAgree(ctx context.Context, everywhere places, changes model.Changes, had map[int][]aCopy) error {
	doubled := map[int]bool{}
	for i, copies := range had {
		doubled[i] = len(copies) > 1 && reachesCopies(changes[i].Action)
	}
	now, err := b.findCopies(ctx, everywhere, doubled)
	for i, copies := range now {
		living := livingOf(copies)
		if slices.ContainsFunc(living, func(c aCopy) bool { return c.Profile.Barred != living[0].Profile.Barred }) {
			return huma.Error503ServiceUnavailable(fmt.Sprintf("%v lives at two homes, and another change has left just one of them barred; send this as a new request", b.imsi(i)))
		}
	}
	return err
}
