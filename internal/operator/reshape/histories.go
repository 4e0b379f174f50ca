package reshape

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// checkHistories fails while a ground node that is up, and is to leave its disk, has a peer that is still copying histories.
func (r *Reshaper) checkHistories(ctx context.Context, wish *federation.Topology, status model.Status, restarting []session.NodeID) error {
	t, leaders := r.topology(), status.Leaders()
	for _, id := range restarting {
		leader, leavesDisk := leaders[id.Shard()], moves(t, wish, id) || slices.Contains(r.Emptied, id)
		isSource := t.Is(id.Core(), federation.Ground) && !t.Revoked(id) && leader != nil && leader.Hears(id)
		if !leavesDisk || !isSource {
			continue
		}
		if err := r.checkPeersFilled(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reshaper) checkPeersFilled(ctx context.Context, id session.NodeID) error {
	t := r.topology()
	for replica := range t.Replicas(id.Shard()) {
		peer := id.Shard().Node(replica)
		if peer == id {
			continue
		}
		copying, err := r.Client.CopiesHistories(ctx, peer)
		if err != nil {
			return err
		}
		if copying {
			return fmt.Errorf("%s is still copying subscribers' histories, and may need the disk of %s", t.NodeName(peer), t.NodeName(id))
		}
	}
	return nil
}
