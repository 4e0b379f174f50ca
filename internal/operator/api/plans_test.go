package api

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestAHomeWithOtherPlansIsReported(t *testing.T) {
	topology := newFixture(t, "ground-1.0.0").topology
	first := admin.HomeInfo{PlanRevision: 5, PlanDigest: 1}
	for other, want := range map[admin.HomeInfo]int{
		first: 0, {PlanRevision: 5, PlanDigest: 2}: 1, {PlanRevision: 4, PlanDigest: 2}: 1, {PlanRevision: 6, PlanDigest: 2}: 0, {Closed: true}: 0,
	} {
		shards := []model.ShardStatus{
			{Name: "ground-1.0", Kind: string(federation.Ground), Leader: &admin.NodeStatus{HomeInfo: first}},
			{Name: "ground-2.0", Kind: string(federation.Ground), Leader: &admin.NodeStatus{HomeInfo: other}},
		}
		if warnOfOtherPlans(topology, shards); len(shards[1].Leader.Warnings) != want {
			t.Errorf("a home at %+v has the warnings %v", other, shards[1].Leader.Warnings)
		}
	}
}
