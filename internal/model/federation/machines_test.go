package federation_test

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestANodeHasAMachineOnlyAtAnAddressOfItsOwn(t *testing.T) {
	top := &federation.Topology{File: federationtest.File(100, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 4})}
	nodes := top.Nodes()
	for i, address := range []string{"192.0.2.1:7000", "192.0.2.2:7000", "192.0.2.2:7001", "127.0.0.9:7000"} {
		top.Node(nodes[i]).Address = netip.MustParseAddrPort(address)
	}
	for i, want := range []bool{true, false, false, false} {
		if got := top.HasMachine(nodes[i]); got != want {
			t.Errorf("the node at %v: %v", top.Node(nodes[i]).Address, got)
		}
	}
}
