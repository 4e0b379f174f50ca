package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// batch carries out one attempt at a client's batch, so that no item is done twice. See admin.Part.
type batch struct {
	*server
	repeat   repeat // its key is empty if the client has not named its request
	imsi     func(i int) session.IMSI
	hurried  bool // it waits only movedPatience to hear what another home has done of it
	topology *federation.Topology

	mu        sync.Mutex
	referrals referrals
	results   []admin.Result
	decided   []bool                  // in this attempt or another
	done      int                     // how many are
	parts     map[session.ShardID]int // how many each shard is known to have had
	round     uint64                  // the highest that a shard has told of
}

func (s *server) newBatch(ctx context.Context, items int, imsi func(i int) session.IMSI) *batch {
	return &batch{
		server: s, repeat: repeatOf(ctx), imsi: imsi, referrals: referrals{heard: map[realmIMSI]session.ShardID{}},
		results: make([]admin.Result, items), decided: make([]bool, items), parts: map[session.ShardID]int{},
	}
}

// holding is what a shard has of an item's subscriber.
type holding struct {
	item int
	*admin.SubscriberInfo
	// elsewhere says that another home may have an earlier attempt's answer: the subscriber has moved, or was not here.
	elsewhere bool
	// made says that an earlier attempt has done the item at this shard. It is set only for one that may be doubled.
	made bool
}

// suspect reports whether another home may have a copy that the item has yet to reach.
func (h *holding) suspect() bool { return h.MaybeDoubled && (!h.Deleted || h.made) }

// survey asks a shard which of the items' subscribers it has, and notes what earlier attempts have done there.
func (b *batch) survey(ctx context.Context, shard session.ShardID, items []int, withDeleted bool) (held []holding, err error) {
	get := admin.GetSubscribers{IMSIs: pick(items, b.imsi), WithDeleted: withDeleted}
	got, err := b.server.surveyFor(ctx, b.repeat, shard, get)
	b.noteDone(shard, &got)
	b.noteReferrals(shard, items, &got)
	if got.Adopted && b.repeat.key != "" {
		if err := b.askFormerHomes(ctx, shard); err != nil {
			return nil, err
		}
	}
	for _, i := range items { // the answer is in the order of the request
		if next := len(held); next < len(got.Held) && got.Held[next].IMSI == b.imsi(i) {
			info := &got.Held[next]
			moved := b.repeat.key != "" && info.MovedAt != 0 && info.MovedAt >= got.Since
			made := info.MaybeDoubled && slices.ContainsFunc(got.Done, func(part admin.PartDone) bool {
				_, found := slices.BinarySearch(part.Places, i)
				return found
			})
			held = append(held, holding{i, info, moved || got.Marked, made})
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.round = max(b.round, got.Round)
	return held, err
}

// surveyFor refuses a repeat from before a restore.
func (s *server) surveyFor(ctx context.Context, r repeat, shard session.ShardID, get admin.GetSubscribers) (admin.Surveyed, error) {
	asked := time.Now()
	got, err := ask(ctx, s, shard, admin.Survey{Key: r.key, Age: r.age(), Get: get})
	if r.precedesRestore(asked, &got) {
		return admin.Surveyed{}, huma.Error503ServiceUnavailable("this request was first sent before the restore, and a backup keeps no answers: read the subscriber, and decide afresh")
	}
	return got, err
}

// refuseRepeatFromBeforeRestore precedes a change that is no batch. It makes a survey of nobody.
func (s *server) refuseRepeatFromBeforeRestore(ctx context.Context, shard session.ShardID) error {
	if repeatOf(ctx).firstSent.IsZero() {
		return nil
	}
	_, err := s.surveyFor(ctx, repeatOf(ctx), shard, admin.GetSubscribers{})
	return err
}

func (b *batch) noteDone(shard session.ShardID, got *admin.Surveyed) {
	for number := range got.Done {
		b.note(shard, number, &got.Done[number])
	}
}

func (b *batch) note(shard session.ShardID, number int, part *admin.PartDone) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if number < b.parts[shard] {
		return
	}
	b.parts[shard] = number + 1
	for j, i := range part.Places {
		b.decide(i, part.Results[j])
	}
}

// decide lets a change stand over a refusal, if two attempts at once have left one of each at two homes.
func (b *batch) decide(i int, result admin.Result) {
	switch {
	case !b.decided[i]:
		b.results[i], b.decided[i], b.done = result, true, b.done+1
	case result.Outcome <= admin.Unchanged:
		b.results[i] = result
	}
}

// all returns every item.
func (b *batch) all() []int {
	items := make([]int, len(b.results))
	for i := range items {
		items[i] = i
	}
	return items
}

// undone returns those of the items that no shard is known to have done, and that need not wait for the next round.
func (b *batch) undone(items []int) []int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(items), func(i int) bool { return b.decided[i] || b.referrals.deferred[b.imsi(i)] })
}

func (b *batch) finished() bool { return b.finishedBut(nil) }

// finishedBut reports whether every item is done, but for some.
func (b *batch) finishedBut(some map[int]bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	left := len(b.results) - b.done
	for i := range some {
		if !b.decided[i] {
			left--
		}
	}
	return left == 0
}

// errUnclaimed says that a shard has done nothing of a part, since a rival has outbid it or changed what it had seen.
var errUnclaimed = errors.New("the part lacks a claim")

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
		if len(done.Results) != len(done.Places) {
			return fmt.Errorf("%d results came for %d items", len(done.Results), len(done.Places))
		}
		b.note(shard, part.Number, &done)
		if len(done.Places) == 0 && len(part.Put.Subscribers) > 0 {
			return errUnclaimed
		}
		if len(done.Places) == 0 { // their subscribers have left since the survey
			b.deferItems(items)
			return nil
		}
		items = slices.DeleteFunc(slices.Clone(items), func(i int) bool {
			_, found := slices.BinarySearch(done.Places, i)
			return found
		})
	}
	return nil
}

// refuse gives items their outcomes. A shard remembers those for a repeat, which might otherwise find the cause mended.
func (b *batch) refuse(ctx context.Context, at places, outcome func(i int) admin.Outcome) error {
	return at.each(func(shard session.ShardID, items []int) error {
		if b.repeat.key != "" {
			return b.write(ctx, shard, items, func(items []int) admin.Part { return admin.Part{Refusals: pick(items, outcome)} })
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, i := range items {
			b.decide(i, admin.Result{Outcome: outcome(i)})
		}
		return nil
	})
}

// claims lists what to claim at each shard.
type claims map[session.ShardID][]admin.Claimed

func (c claims) add(shard session.ShardID, what ...admin.Claimed) {
	c[shard] = append(c[shard], what...)
}

// claim makes the claims under a ballot, and returns once every shard has logged its own.
func (b *batch) claim(ctx context.Context, ballot admin.Ballot, wanted claims) error {
	var group errgroup.Group
	for shard, of := range wanted {
		group.Go(func() error {
			_, err := ask(ctx, b.server, shard, admin.Claim{Ballot: ballot, Of: of})
			return err
		})
	}
	return group.Wait()
}
