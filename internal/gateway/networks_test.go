package gateway

import (
	"net/netip"
	"testing"

	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// An edge sends no such packet, but a native phone makes its own frames.
func TestAPhonesPacketGoesOutOnlyWithinItsNetwork(t *testing.T) {
	const pcscf, host = pathtest.FarEnd, pathtest.FarEnd + 1
	file := federationtest.Small().File.Clone()
	file.Access.IMS = federation.IMS{PCSCF: []netip.Addr{pcscf.Addr()}, Addresses: new(netip.MustParsePrefix("172.16.0.0/14")), EmergencyAddresses: new(netip.MustParsePrefix("172.20.0.0/14"))}
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	var g Gateway
	g.links.Topology = topology
	phone := session.AddressOf(file.Cores[0].Pool.First)
	for _, c := range []struct {
		to           session.Address
		tagged, goes bool
	}{
		{host, false, true}, {pcscf, false, true}, {pcscf, true, true}, {host, true, false},
		{topology.AddressIn(session.IMS, phone+1), false, false}, {topology.AddressIn(session.SOS, phone+1), false, false},
	} {
		ip := session.Packet(pathtest.UDP(phone, c.to, 1, 1, 88, false))
		ip.Readdress(phone, c.to, c.tagged)
		if _, goes := g.networkOf(ip); goes != c.goes {
			t.Errorf("%+v: it goes: %v", c, goes)
		}
	}
}
