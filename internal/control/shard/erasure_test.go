package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Bug 1445.
func TestASnapshotSoonFollowsTheErasureOfKeys(t *testing.T) {
	w := newWorld(t, 1, oneOnGround)
	home, imsi := w.nodes[0], session.IMSI([]byte("001010000000777"))
	put := func(k byte) admin.PutSubscribers {
		return admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, K: [16]byte{k}, Terms: admin.ReplaceKeys}}}
	}
	snapshots := func() uint64 {
		counters := map[string]uint64{}
		home.replica.Counters(counters)
		return counters["replica_snapshots_taken"]
	}
	refused := put(3) // bug 2631
	refused.Subscribers[0].Terms = 0
	for i, request := range []any{put(1), put(2), refused, admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: imsi, Action: admin.Delete}}}} {
		w.ask(home, home.id.Shard(), request)
		before := snapshots()
		w.run(6 * time.Second)
		if erases := i > 0; erases != (snapshots() > before) {
			t.Errorf("request %d is followed by %d snapshots", i, snapshots()-before)
		}
	}
}
