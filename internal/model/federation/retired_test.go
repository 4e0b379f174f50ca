package federation_test

import (
	"net/netip"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestKnownRetiredGatewayNodesLeaveRoomForOthers(t *testing.T) {
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
	shard := &f.Cores[len(f.Cores)-1].Shards[0]
	replaceLast := func() error {
		last := &shard.Nodes[len(shard.Nodes)-1]
		last.Retire = true
		shard.Nodes = append(shard.Nodes, federation.Node{Address: netip.AddrPortFrom(last.Address.Addr(), last.Address.Port()+1)})
		_, err := federation.New(f)
		return err
	}
	for len(shard.Nodes) < federation.MaxReplicas {
		if err := replaceLast(); err != nil {
			t.Fatal(err)
		}
	}
	known.Bug(t, 211, replaceLast())
}
