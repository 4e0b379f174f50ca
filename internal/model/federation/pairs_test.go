package federation_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/model/federation"
)

var withPair = strings.NewReplacer("level: 4", "level: 6", "n2: 10.0.0.4", "n2: 10.0.0.3", `address: "10.0.0.4:17000"`, `{address: "10.0.0.5:17000"}, {address: "10.0.0.6:17001"}`).Replace(withEdge)

func TestAPairIsOneEdgeAtAnAddressOfItsOwn(t *testing.T) {
	for text, want := range map[string]string{
		withPair: "10.0.0.4:17000",
		strings.Replace(withPair, "      n2:", "      address: 10.0.0.9:5\n      n2:", 1): "10.0.0.9:5",
	} {
		f := savedAndLoaded(t, text)
		edge := f.EdgeOfGNB(7)
		second := f.Partner(edge)
		if got := fmt.Sprint(f.MeshAddress(edge)); got != want || len(f.Edges()) != 1 || f.NodeName(second) != "edge-1.0.1" || f.Identity(second) != edge || f.Partner(second) != edge {
			t.Errorf("it is at %s, with the members %v", got, f.Members(edge))
		}
		revoked := f.WithRevoked([]federation.Credential{{Node: f.Credential(second).Node, Serial: 1, Revoked: true}})
		if !revoked.Revoked(edge) || !revoked.Revoked(second) {
			t.Error("its members are not revoked together")
		}
	}
}

// Bug 4038.
func TestAPairOnTwoMachinesStaysWhereItsCoreLooksForIt(t *testing.T) {
	old := savedAndLoaded(t, withPair)
	for want, changes := range map[string][]string{
		"10.0.0.4:17000": {"n3: 10.0.0.4", "n3: 10.0.0.8"},
		"10.0.0.9:5":     {"      n2:", "      address: 10.0.0.9:5\n      n2:"},
		"10.0.0.8:17000": {"n3: 10.0.0.4", "n3: 10.0.0.8", "n2: 10.0.0.3", "n2: 10.0.0.4"},
		"10.0.1.4:17000": {"n3: 10.0.0.4", "n3: 10.0.1.4", "10.0.0.5:", "10.0.1.5:", "10.0.0.6:", "10.0.1.6:"},
	} {
		f := savedAndLoaded(t, strings.NewReplacer(changes...).Replace(withPair)).Clone()
		f.KeepPairAddresses(old)
		if next, err := federation.New(f); err != nil || next.MeshAddress(old.EdgeOfGNB(7)).String() != want {
			t.Errorf("after %q it is not at %s: %v", changes, want, err)
		}
	}
}

func TestAPairThatCouldNotWorkIsRefused(t *testing.T) {
	for _, c := range []struct{ was, is, want string }{
		{"10.0.0.6:17001", "127.0.0.1:17001", "share no network"},
		{"n2: 10.0.0.3", "n2: 10.0.0.4", "n2 needs an IP address of its own"},
		{"n2: 10.0.0.3", "n2: 10.0.0.5", "n2 must move between two machines"},
		{"n3: 10.0.0.4", "n3: 10.0.0.6", "n3 must move between two machines"},
		{"n3: 10.0.0.4", "n3: 10.0.0.5", "10.0.0.5:17000, which is in use"},
		{"      n2:", "      address: 10.0.0.6:9\n      n2:", "address must move"},
		{"      n2:", "      address: 10.0.0.9:0\n      n2:", "address must be"},
		{`:17001"`, `:17001", listen: 192.168.0.1`, "no NAT"},
		{`:17001"`, `:17001", api: "10.0.0.6:1"`, "has no api"},
		{`:17001"}`, `:17001"}, {address: "10.0.0.7:1"}`, "one or two nodes"},
		{"access:", "credentials: [{node: edge-1.0.1, serial: 1}]\naccess:", "has the credentials of edge-1.0.0"},
	} {
		_, err := federation.Parse("f.yaml", []byte(strings.Replace(withPair, c.was, c.is, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.is, err, c.want)
		}
	}
}
