package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestStatusDoesNotTakeAStalledNodeForOneThatIsDown(t *testing.T) {
	f := newFixture(t, "ground-1.0.0")
	stalled, flapping := f.topology.GroundShards[0], f.topology.GroundShards[1]
	asked := map[session.ShardID]int{}
	f.leader = func(shard session.ShardID) admin.NodeStatus {
		asked[shard]++
		silent := shard == flapping || shard == stalled && asked[shard] == 1
		return admin.NodeStatus{Node: shard.Node(0), ReplicasUp: []bool{true, !silent}, Doubtful: silent}
	}
	var status model.Status
	must(t, json.Unmarshal(f.do(access.Reader, http.MethodGet, "/v1/status", "").Body.Bytes(), &status))
	for shard, up := range map[session.ShardID]bool{stalled: true, flapping: false} {
		if leader := status.Leaders()[shard]; leader == nil || leader.Hears(shard.Node(1)) != up {
			t.Errorf("the second node of %v should be up: %v, and the leader says %+v", shard, up, leader)
		}
	}
}
