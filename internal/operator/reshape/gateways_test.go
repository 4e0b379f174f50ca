package reshape

import (
	"net/netip"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

func TestNoChangeLeavesCallsToAGatewayThatDoesNotRun(t *testing.T) {
	node := func(port uint16) federation.Node {
		return federation.Node{Address: netip.AddrPortFrom(netip.MustParseAddr("10.9.9.9"), port)}
	}
	nodes := func(f *federation.File) *[]federation.Node { return &f.Cores[1].Shards[0].Nodes }
	core := func(routes ...netip.Prefix) func(*federation.File) {
		return func(f *federation.File) {
			f.Cores = append(f.Cores, federation.Core{ID: 3, Name: "ims", Kind: federation.Gateway, Routes: routes, Shards: []federation.Shard{{Nodes: []federation.Node{node(3)}}}})
		}
	}
	credential := func(c federation.Credential) func(*federation.File) {
		return func(f *federation.File) { f.SetCredential(c) }
	}
	first := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
	*nodes(&first) = append(*nodes(&first), node(1))
	from, err := federation.New(first)
	if err != nil {
		t.Fatal(err)
	}
	onlyTheFirstRuns := hearsay{up: map[session.NodeID]bool{from.GatewaysInService()[0]: true}}
	const drop, unsaved = "would drop", "before its counts are saved"
	for what, c := range map[string]struct {
		change  func(*federation.File)
		refusal string
	}{
		"a longer route":        {core(netip.MustParsePrefix("192.0.2.0/24")), drop},
		"a core with no routes": {core(), ""},
		"one more node":         {func(f *federation.File) { *nodes(f) = append(*nodes(f), node(2)) }, ""},
		"retiring the dead":     {func(f *federation.File) { (*nodes(f))[1].Retire = true }, ""},
		"retiring the living":   {func(f *federation.File) { (*nodes(f))[0].Retire = true }, drop},
		"a swap": {func(f *federation.File) {
			(*nodes(f))[0].Retire, (*nodes(f))[1].Retire = true, true
			*nodes(f) = append(*nodes(f), node(2))
		}, drop},
		"moving the living":   {func(f *federation.File) { (*nodes(f))[0] = node(2) }, unsaved},
		"renewing the living": {credential(federation.Credential{Node: "gateway-2.0.0", Serial: 1}), unsaved},
		"revoking the living": {credential(federation.Credential{Node: "gateway-2.0.0", Serial: 1, Revoked: true}), ""},
		"renewing the dead":   {credential(federation.Credential{Node: "gateway-2.0.1", Serial: 1}), ""},
	} {
		f := from.Clone()
		c.change(&f)
		wish, err := federation.New(f)
		if err != nil {
			t.Fatal(err)
		}
		if err := onlyTheFirstRuns.allows(from, wish, nil); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", what, err, c.refusal)
		}
		if err := (hearsay{}).allows(from, wish, nil); err != nil {
			t.Errorf("%s, while no gateway runs: %v", what, err)
		}
	}
}
