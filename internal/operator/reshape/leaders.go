package reshape

import (
	"context"
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// awaitLeaders waits until the leader of each of some shards has passed a check once. The check is given nil for one that does not answer.
func (r *Reshaper) awaitLeaders(ctx context.Context, shards []session.ShardID, check func(session.ShardID, *admin.NodeStatus) error) error {
	left := slices.Clone(shards)
	return await(ctx, r.Machine.Patience, r.Say, func() error {
		status, err := r.Client.Status(ctx)
		leaders := status.Leaders()
		left = slices.DeleteFunc(left, func(shard session.ShardID) bool { return check(shard, leaders[shard]) == nil })
		if err != nil || len(left) == 0 {
			return err
		}
		return check(left[0], leaders[left[0]])
	})
}
