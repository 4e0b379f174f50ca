package api

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// No table says where an IMSI lives. Each ground core has one shard that could
// hold it, so finding it means asking that shard of every ground core.

const (
	// maxPerCall bounds the subscribers in one request to a shard, which applies them in one go between two voice frames.
	maxPerCall = 2500
	// maxTopUpsPerCall keeps a request within a log entry, and is more than one subscriber brings.
	maxTopUpsPerCall = 2 * admin.TopUpsAtOnce
)

// places groups the positions of a batch's items by shard, in order.
type places map[session.ShardID][]int

// add lists an item once, although a shard may hold its slot in several realms.
func (p places) add(shard session.ShardID, i int) {
	if items := p[shard]; len(items) == 0 || items[len(items)-1] != i {
		p[shard] = append(items, i)
	}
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
					brought += topUps(shard, items[n])
					if brought > maxTopUpsPerCall {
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

// errFound ends a search: the homes that have not answered no longer matter.
var errFound = errors.New("found")

// find returns a subscriber and its home, without waiting for the other homes.
func (s *server) find(ctx context.Context, imsi session.IMSI) (admin.SubscriberInfo, session.CoreID, error) {
	info, shard, err := s.findShard(ctx, imsi)
	if err != nil {
		return info, 0, err
	}
	return info, info.HomeAt(shard), nil
}

// findShard is find with the shard that holds the subscriber now.
func (s *server) findShard(ctx context.Context, imsi session.IMSI) (admin.SubscriberInfo, session.ShardID, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	switch info, shard, err := admin.Find(ctx, s.node, s.node.Topology(), imsi); {
	case err != nil:
		return info, 0, s.shardError(shard, err)
	case shard == 0:
		return info, 0, failure(admin.NoSubscriber)
	default:
		return info, shard, nil
	}
}
