package reshape

import (
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestNoStepRestartsTheMajorityOfAShard(t *testing.T) {
	topology, err := federation.New(federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}))
	if err != nil {
		t.Fatal(err)
	}
	nodes := topology.Nodes()[:3] // the ground shard's
	for what, c := range map[string]struct {
		heard []bool
		want  []session.NodeID
	}{
		"all are up":            {[]bool{true, true, true}, nodes[1:2]},
		"one is down":           {[]bool{true, true, false}, nodes[2:]},
		"the leader is cut off": {[]bool{true, false, false}, nil},
	} {
		got, err := spareableOf(topology, topology, &admin.NodeStatus{Forwarding: true, Node: nodes[0], ReplicasUp: c.heard}, nodes)
		if !slices.Equal(got, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: %v restart, not %v: %v", what, got, c.want, err)
		}
	}
}
