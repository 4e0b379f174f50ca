package federation_test

import (
	"net/netip"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestDiameterSettingsThatCannotWorkOrAreUnsafeAreRefused(t *testing.T) {
	base, far := federationtest.Small(), netip.MustParseAddr("192.0.2.60")
	for want, spoil := range map[string]func(d *federation.Diameter, p *federation.DiameterPeer){
		"":                      func(*federation.Diameter, *federation.DiameterPeer) {},
		"both listen and peers": func(d *federation.Diameter, _ *federation.DiameterPeer) { d.Listen = nil },
		"name of a ground node": func(d *federation.Diameter, _ *federation.DiameterPeer) { d.Listen[0].Node = "nowhere.0.0" },
		"one IPv4 address":      func(d *federation.Diameter, _ *federation.DiameterPeer) { d.Listen[0].At = netip.AddrPortFrom(far, 0) },
		"role must be":          func(_ *federation.Diameter, p *federation.DiameterPeer) { p.Role = "hss" },
		"needs its uri":         func(_ *federation.Diameter, p *federation.DiameterPeer) { p.URI = "" },
		"give its certificate":  func(_ *federation.Diameter, p *federation.DiameterPeer) { p.TrustedLink = false },
		"64 hex digits":         func(_ *federation.Diameter, p *federation.DiameterPeer) { p.Certificate = "ab:cd" },
		"a phone could get":     func(_ *federation.Diameter, p *federation.DiameterPeer) { p.Address = base.Ranges()[0].First },
		"cannot be told from":   func(d *federation.Diameter, p *federation.DiameterPeer) { d.Peers = append(d.Peers, *p) },
		"both or neither": func(d *federation.Diameter, _ *federation.DiameterPeer) {
			d.Peers = append(d.Peers, federation.DiameterPeer{Host: "p", Role: federation.PCSCF, Address: far, Certificate: strings.Repeat("AB:", 32)})
		},
	} {
		f := base.Clone()
		d := federation.Diameter{
			Listen: []federation.DiameterListener{{Node: base.NodeName(base.Homes[0].Node(0)), At: netip.MustParseAddrPort("192.0.2.10:3868")}},
			Peers:  []federation.DiameterPeer{{Host: "s", Role: federation.SCSCF, Address: far, URI: "sip:s", TrustedLink: true}},
		}
		spoil(&d, &d.Peers[0])
		f.Access.IMS = federation.IMS{PCSCF: []netip.Addr{far}, Diameter: d}
		if _, err := federation.New(f); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, and should say %q", err, want)
		}
	}
}

func TestADiameterListenerMustFitItsNodesAPI(t *testing.T) {
	fingerprint := strings.Repeat("AB", 32)
	for _, c := range []struct{ api, at, certificate, want string }{
		{"127.0.0.1:17000", "127.0.0.2:17000", "", ""},
		{"127.0.0.1:17000", "127.0.0.1:17000", "", "serves its API at port 17000"},
		{"127.0.0.1:17000", "0.0.0.0:17000", "", "serves its API at port 17000"},
		{"127.0.0.1:17000", "127.0.0.1:3868", fingerprint, "https://127.0.0.1:17000"},
		{"https://127.0.0.1:17000", "127.0.0.1:3868", fingerprint, ""},
	} {
		base := federationtest.Small()
		f, name := base.Clone(), base.NodeName(base.Homes[0].Node(0))
		f.Cores[0].Shards[0].Nodes[0].API = c.api
		f.Access.IMS = federation.IMS{PCSCF: []netip.Addr{netip.MustParseAddr("192.0.2.60")}, Diameter: federation.Diameter{
			Listen: []federation.DiameterListener{{Node: name, At: netip.MustParseAddrPort(c.at)}},
			Peers:  []federation.DiameterPeer{{Host: "p", Role: federation.PCSCF, Address: netip.MustParseAddr("127.0.0.1"), Certificate: c.certificate}},
		}}
		if _, err := federation.New(f); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %+v the error is %v", c, err)
		}
	}
}
