package tun

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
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

func TestAGatewayDrawsAndWithdrawsDerivedAddressesWithTheirPools(t *testing.T) {
	f := federationtest.Small().File.Clone()
	f.Access.IMS.PCSCF = []netip.Addr{netip.MustParseAddr("198.51.100.60")}
	f.Access.IMS.Addresses, f.Access.IMS.EmergencyAddresses = new(netip.MustParsePrefix("172.16.0.0/14")), new(netip.MustParsePrefix("172.20.0.0/14"))
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	phone := session.AddressOf(f.Cores[0].Pool.First)
	for n := range session.NetworkCount {
		a := topology.AddressIn(n, phone).Addr()
		if !Built(PoolsAndDerived(topology)).Contains(a) || Built(PoolsAndDerived(topology, topology.AnchorOf(phone).Core())).Contains(a) {
			t.Errorf("the route to %v does not go with its anchor", a)
		}
	}
}
