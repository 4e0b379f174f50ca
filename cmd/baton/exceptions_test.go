package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestALongStatusKeepsEveryShardThatIsAmiss(t *testing.T) {
	status := model.Status{Shards: make([]model.ShardStatus, mostLines+1)}
	for i := range status.Shards {
		leader := admin.NodeStatus{Node: session.CoreID(i + 1).Shard(0).Node(0), Forwarding: true, ReplicasUp: []bool{true, i != 5}, Draining: i == 7, Serving: 2}
		status.Shards[i] = model.ShardStatus{Name: fmt.Sprint(i), Leader: &leader}
	}
	status.Shards[9].Leader = nil
	kept, _, notes := keepExceptions(&federation.Topology{}, status, nil, nil)
	var names []string
	for _, shard := range kept.Shards {
		names = append(names, shard.Name)
	}
	if !slices.Equal(names, []string{"5", "7", "9"}) || len(notes) != 1 || !strings.Contains(notes[0], "serve 200 sessions") {
		t.Errorf("it lists %v, and notes %v", names, notes)
	}
}
