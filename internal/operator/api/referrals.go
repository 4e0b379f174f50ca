package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A subscriber may change homes while a batch is carried out. A shard that no longer has it, or does not yet, refers the batch to
// another. The batch then does nothing about that IMSI until its next round, so its items stay in order.

// referrals is the shards that a batch has been referred to, and the IMSIs that it has put off meanwhile.
type referrals struct {
	followed map[realmIMSI]session.ShardID // in this round
	heard    map[realmIMSI]session.ShardID // for the next
	deferred map[session.IMSI]bool
	since    time.Time // when it first deferred anything
}

type realmIMSI struct {
	realm session.CoreID
	imsi  session.IMSI
}

// nextRound precedes each round of a batch. All of one goes by one revision of the federation file.
func (b *batch) nextRound() error {
	r := &b.referrals
	if len(r.deferred) > 0 {
		r.since = cmp.Or(r.since, time.Now())
		if time.Since(r.since) > callLimit {
			return errRehoming
		}
		time.Sleep(admin.ReferralPause)
	}
	b.topology, r.followed, r.deferred = b.node.Topology(), maps.Clone(r.heard), map[session.IMSI]bool{}
	return nil
}

var errRehoming = huma.Error503ServiceUnavailable("subscribers are on their way to another home; try again once `baton apply` has finished")

// shardOf returns the shard to ask about an item's subscriber in a realm.
func (b *batch) shardOf(realm session.CoreID, i int) session.ShardID {
	return cmp.Or(b.referrals.followed[realmIMSI{realm, b.imsi(i)}], b.topology.HomeShard(realm, b.imsi(i)))
}

// noteReferrals follows a shard's answer to a survey of some items.
func (b *batch) noteReferrals(shard session.ShardID, items []int, got *admin.Surveyed) {
	if len(got.Referrals) == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for place, i := range items {
		for _, realm := range b.topology.Realms {
			if to := got.Referral(b.topology, place, realm, shard); to != shard && b.shardOf(realm, i) == shard {
				b.referrals.heard[realmIMSI{realm, b.imsi(i)}] = to
				b.referrals.deferred[b.imsi(i)] = true
			}
		}
	}
}

func (b *batch) deferItems(items []int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, i := range items {
		b.referrals.deferred[b.imsi(i)] = true
	}
}

// askFormerHomes notes what earlier attempts did before their subscribers came to a shard. It must follow that shard's survey:
// until a subscriber has left, an attempt that is still on its way may yet reach it.
func (b *batch) askFormerHomes(ctx context.Context, shard session.ShardID) error {
	if b.hurried {
		limited, cancel := context.WithTimeout(ctx, movedPatience)
		defer cancel()
		ctx = limited
	}
	var group errgroup.Group
	t := b.topology
	formers := slices.DeleteFunc(t.FormerHomes(), func(former session.ShardID) bool { return former == shard || t.Gone(former) })
	removed := slices.DeleteFunc(t.FormerHomes(), func(former session.ShardID) bool { return !t.Gone(former) })
	for _, former := range removed {
		formers = append(formers, t.HeirOf(former))
	}
	for _, former := range slices.Compact(slices.Sorted(slices.Values(formers))) {
		group.Go(func() error {
			got, err := admin.Do(ctx, b.node, former, admin.Survey{Key: b.repeat.key, Age: b.repeat.age(), Removed: removed})
			b.noteDone(former, &got)
			for _, parts := range got.Inherited {
				b.noteDone(parts.Home, &admin.Surveyed{Done: parts.Done})
			}
			if err == nil || b.hurried && !errors.Is(err, errForgotten) {
				return nil
			}
			return b.shardError(former, err)
		})
	}
	return group.Wait()
}
