package tun

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestAGatewayWithdrawsThePoolsThatALostCoreAnchorsNow(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	f := federationtest.File(100, ground, ground)
	f.Cores[0].AddressesAt = []string{f.Cores[1].Name}
	var moved *federation.Topology
	for more := true; more; f, more = moved.NextMoveStep() {
		var err error
		if moved, err = federation.New(f); err != nil {
			t.Fatal(err)
		}
	}
	if a := f.Cores[0].Pool.First; !Built(Pools(moved, 1)).Contains(a) || Built(Pools(moved, 2)).Contains(a) {
		t.Errorf("the route to %v goes with the core that it has left", a)
	}
}
