package shard

import (
	"testing"

	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// Bug 1443. A replica that starts goes by today's file, and then applies old entries.
func TestAReplayedSessionWantsNoLeaseFromARemovedHome(t *testing.T) {
	l, after := newLone(t, small.Homes[0].Node(0)), *small
	after.File = small.Clone()
	last := &after.Cores[len(after.Cores)-1]
	last.Kind = federation.Retired
	l.SetTopology(&after)
	var held serving.Held
	held.Home = last.ID.Shard(0)
	l.holdings().Hold(&held)
	var status admin.NodeStatus
	if l.leases.Describe(l.now, &status); len(status.Leases) != 1 {
		t.Errorf("it wants the leases %+v", status.Leases)
	}
}
