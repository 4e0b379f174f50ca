package node

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// InheritFile has the node adopt the federation file of its shard's leader, if that is later than its own. FollowFile must be running.
//
// It is for a node with an empty disk, whose machine's file may be from before a revocation, and which takes all its state from
// that shard anyway. Any other needs the authority's signature, or a stolen leader could keep its own revocation from its shard.
func (n *Node) InheritFile(ctx context.Context) error {
	file, err := admin.Do(ctx, n, n.Status().Node.Shard(), admin.GetFile{After: n.Topology().Revision})
	if errors.Is(err, admin.ErrUnavailable) || err == nil && len(file.YAML) == 0 {
		return nil // the node is stopping, or has the latest
	}
	var t *federation.Topology
	if err == nil {
		t, err = federation.Parse(federation.FileName, file.YAML)
	}
	if err == nil {
		err = n.offer(ctx, t)
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, federation.ErrBehind) {
		return fmt.Errorf("its disk is empty, and it could not take its shard's federation file: %w", err)
	}
	return nil
}
