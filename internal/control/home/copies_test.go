package home

import (
	"testing"

	"baton/internal/base/wire"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

func TestASnapshotKeepsWhoMayBeDoubled(t *testing.T) {
	f := newFixture(t)
	check := func(when string, want int) {
		t.Helper()
		restored := New(f.self, f.founding, f.key, &stream.Set{})
		f.require(wire.Decode(wire.Append(nil, f.State), restored) == nil, "%s, the snapshot does not open", when)
		for _, s := range []*State{f.State, restored} {
			listed := s.Provisioning.Scan(&admin.ScanSubscribers{Limit: admin.MaxBatch, MaybeDoubled: true}, 0, admin.KeySealer{}).Subscribers
			f.require(s.subscribers.maybeDoubled == want && len(listed) == want, "%s, it counts %d and lists %d", when, s.subscribers.maybeDoubled, len(listed))
		}
	}
	check("under the present rules", 0)
	f.subscribers.suspectDoubles()
	all := f.subscribers.rows
	check("after the upgrade", all)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.Delete}, 0)
	check("after a delete", all)
	f.Provisioning.Put(&admin.Subscriber{IMSI: imsi})
	check("after a create", all-1)
	f.subscribers.suspectDoubles()
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.MarkSole}, 0)
	check("after the comparison", all-1)
}
