package host

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
)

func TestEachSpanHasItsNarrowestRoute(t *testing.T) {
	for routes, want := range map[string]string{
		"10.0.0.0/8 10.0.0.0/8 12.0.0.0/8": "10.0.0.0-10.255.255.255:0 12.0.0.0-12.255.255.255:2",
		"0.0.0.0/0 0.0.0.0/8 224.0.0.0/3":  "0.0.0.0-0.255.255.255:1 1.0.0.0-223.255.255.255:0 224.0.0.0-255.255.255.255:2",
		"10.0.0.0/8 10.1.0.0/16 10.1.0.1/32 10.1.255.255/32 10.2.0.0/16": "10.0.0.0-10.0.255.255:0 10.1.0.0-10.1.0.0:1 10.1.0.1-10.1.0.1:2 " +
			"10.1.0.2-10.1.255.254:1 10.1.255.255-10.1.255.255:3 10.2.0.0-10.2.255.255:4 10.3.0.0-10.255.255.255:0",
	} {
		var k routing
		for i, to := range strings.Fields(routes) {
			k.routes = append(k.routes, route{to: netip.MustParsePrefix(to), priority: i})
		}
		var got []string
		for _, s := range k.spans() {
			got = append(got, fmt.Sprintf("%v:%d", s.IPRange, s.priority))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s gives %v", routes, got)
		}
	}
}

func TestASpanEndsWhereARulesDestinationDoes(t *testing.T) {
	k := routing{
		routes: []route{{to: netip.MustParsePrefix("10.0.0.0/8")}},
		rules:  []netlink.Rule{{}, {Dst: netipx.PrefixIPNet(netip.MustParsePrefix("10.5.0.0/16"))}, {Dst: netipx.PrefixIPNet(netip.MustParsePrefix("1.0.0.0/24"))}},
	}
	var got []string
	for _, s := range k.spans() {
		got = append(got, fmt.Sprintf("%v:%d", s.IPRange, s.ruled.Bits()))
	}
	if want := "10.0.0.0-10.4.255.255:0 10.5.0.0-10.5.255.255:16 10.6.0.0-10.255.255.255:0"; strings.Join(got, " ") != want {
		t.Errorf("got %v", got)
	}
}
