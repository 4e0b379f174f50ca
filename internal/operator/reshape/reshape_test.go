package reshape

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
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
		got, err := spareableOf(topology, topology, map[session.ShardID]*admin.NodeStatus{nodes[0].Shard(): {Forwarding: true, Node: nodes[0], ReplicasUp: c.heard}}, nodes)
		if !slices.Equal(got, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: %v restart, not %v: %v", what, got, c.want, err)
		}
	}
}

func TestNoNodeMovesUntilItsLeaderHasSeenTheLastOneStart(t *testing.T) {
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
	f.Revision, f.Cores[0].Shards[0].Nodes[1].Incarnation = 1, 1
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	nodes := topology.Nodes()[:3]
	for want, leader := range map[string]admin.NodeStatus{
		"does not have revision 1": {Revision: 0, Incarnations: []uint32{0, 1, 0}},
		"has yet to start":         {Revision: 1, Incarnations: []uint32{0, 0, 0}},
		"<nil>":                    {Revision: 1, Incarnations: []uint32{0, 1, 0}},
	} {
		leader.Forwarding, leader.Node, leader.ReplicasUp = true, nodes[0], []bool{true, true, true}
		if _, err := spareableOf(topology, topology, map[session.ShardID]*admin.NodeStatus{nodes[0].Shard(): &leader}, nodes[2:]); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// Bug 330.
func TestNoNodeMovesWhileAShardThatServesLacksTheLastStep(t *testing.T) {
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3}, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
	f.Revision = 2
	from, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	f, nodes := from.Clone(), from.Nodes()
	f.Cores[0].Shards[0].Nodes[2].Address = netip.MustParseAddrPort("192.0.2.1:1")
	wish, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	for what, c := range map[string]struct {
		plane     *admin.NodeStatus
		up, waits bool
	}{
		"the plane is behind":          {&admin.NodeStatus{Node: nodes[3], Revision: 1}, true, true},
		"it has the file":              {&admin.NodeStatus{Node: nodes[3], Revision: 2}, true, false},
		"it is silent":                 {nil, true, false},
		"the node is down in any case": {&admin.NodeStatus{Node: nodes[3], Revision: 1}, false, false},
	} {
		ground := &admin.NodeStatus{Node: nodes[0], Revision: 2, Forwarding: true, ReplicasUp: []bool{true, true, c.up}}
		status := model.Status{Shards: []model.ShardStatus{{Leader: ground}, {Leader: c.plane}}}
		if _, err := spareable(from, wish, status, nodes[2:3]); (err != nil) != c.waits {
			t.Errorf("%s: %v", what, err)
		}
	}
}
