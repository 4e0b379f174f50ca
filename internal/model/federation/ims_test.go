package federation_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const withGateway = `  - {id: 5, name: gateway-1, kind: gateway, routes: [192.0.2.0/24], shards: [nodes: [address: "10.0.0.5:17000"]]}
`

var withIMS = strings.NewReplacer("level: 4", "level: 6", "access:", withGateway+"access:",
	"dns: [10.0.0.53]", "ims: {pcscf: [192.0.2.60]}").Replace(withEdge)

func TestAddressesAreDerivedAtTheSameOffset(t *testing.T) {
	for setting, want := range map[string]string{
		"": "[100.64.1.2 10.64.1.2 10.128.1.2]",
		", addresses: 172.16.0.0/12, emergency_addresses: 192.168.4.0/22": "[100.64.1.2 172.16.1.2 192.168.5.2]",
	} {
		f := savedAndLoaded(t, strings.Replace(withIMS, "[192.0.2.60]", "[192.0.2.60]"+setting, 1))
		allocated := session.AddressOf(netip.MustParseAddr("100.64.1.2"))
		var got []session.Address
		for n := range session.NetworkCount {
			got = append(got, f.AddressIn(n, allocated))
			if back, network := f.Allocated(got[n]); back != allocated || network != n {
				t.Errorf("%v is taken for %v in network %d", got[n], back, network)
			}
		}
		if fmt.Sprint(got) != want {
			t.Errorf("the addresses are %v, and not %s", got, want)
		}
		if _, network := f.Allocated(got[session.IMS] + 1000); network != session.Internet {
			t.Error("an address beyond the pool's is taken for a phone's")
		}
	}
}

func TestAnIMSThatCouldNotWorkIsRefused(t *testing.T) {
	const pcscf = "pcscf: [192.0.2.60]"
	for _, c := range []struct{ was, is, want string }{
		{pcscf, "hosts: [192.0.2.0/24]", "pcscf must be"},
		{pcscf, "pcscf: ['2001:db8::1']", "pcscf must be"},
		{pcscf, "pcscf: [192.0.2.1, 192.0.2.2, 192.0.2.3, 192.0.2.4, 192.0.2.5]", "pcscf must be"},
		{pcscf, "pcscf: [100.64.0.9]", "is in a pool"},
		{pcscf, pcscf + ", hosts: [203.0.113.0/24]", "no gateway has a route"},
		{pcscf, pcscf + ", hosts: [192.0.2.1/24]", "not an IPv4 prefix"},
		{pcscf, pcscf + ", addresses: 100.64.0.0/12", "overlaps a pool"},
		{pcscf, pcscf + ", addresses: 172.16.0.0/24", "no /24 holds"},
		{pcscf, pcscf + ", addresses: 172.16.0.1/12", "not an IPv4 prefix"},
		{pcscf, pcscf + ", addresses: 10.128.0.0/12", "overlap"},
		{pcscf, pcscf + ", addresses: 127.0.0.0/12", "cannot be routed"},
		{pcscf, pcscf + ", emergency_addresses: 10.0.0.0/12", "to a node or a server"},
		{pcscf, pcscf + ", addresses: 192.0.0.0/12", "to a node or a server"},
		{"sd: 00000a", "dnn: IMS", "another name"},
		{"access:", "destinations: {emergency: [192.0.2.60/32]}\naccess:", "every pcscf is an emergency destination"},
	} {
		_, err := federation.Parse("f.yaml", []byte(strings.Replace(withIMS, c.was, c.is, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: %v; want %q", c.is, err, c.want)
		}
	}
}
