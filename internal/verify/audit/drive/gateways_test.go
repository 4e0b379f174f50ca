package drive

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
)

// Bug 1813.
func TestARouteIsWithdrawnWithTheCoreThatAnchorsItNow(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	f := federationtest.File(100, ground, ground)
	f.Cores[0].AddressesAt = []string{f.Cores[1].Name}
	g := &gatewayNode{state: &gossip.State{}}
	for more := true; more; f, more = g.state.Topology.NextMoveStep() {
		var err error
		if g.state.Topology, err = federation.New(f); err != nil {
			t.Fatal(err)
		}
	}
	moved := session.AddressOf(f.Cores[0].Pool.First)
	for lost, want := range map[session.CoreID]bool{1: true, 2: false} {
		if g.withdrawn = []session.CoreID{lost}; g.hasRouteTo(moved) != want {
			t.Errorf("with core %d lost, it has a route: %v", lost, !want)
		}
	}
}
