package shard

import (
	"testing"

	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestAGatewaysDropsAddUpOverItsRestarts(t *testing.T) {
	reports := callReports{}
	for i, step := range []struct {
		life                uint32
		total, lately, want uint64
	}{
		{life: 7, total: 50, lately: 1, want: 1}, // 49 are older than this node
		{life: 7, total: 54, want: 5},
		{life: 3, total: 54, want: 59},
		{life: 3, total: 54, want: 59},
		{life: 9, total: 0, want: 59},
	} {
		reports.take(1, 1, &peer.Calls{Life: step.life, Total: peer.Voice{Drops: step.total}, Lately: peer.Voice{Drops: step.lately}})
		var st admin.NodeStatus
		if reports.describe(1, &st); st.Calls[0].Counted.Drops != step.want {
			t.Errorf("after report %d it counts %d drops, want %d", i, st.Calls[0].Counted.Drops, step.want)
		}
	}
}
