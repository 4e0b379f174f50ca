package federation_test

import (
	"net/netip"
	"strings"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestEveryMoveRaisesTheIncarnationForGood(t *testing.T) {
	home := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
	away := home.Clone()
	away.Cores[0].Shards[0].Nodes[1].Address = netip.MustParseAddrPort("127.0.0.9:9000")
	first, err := federation.New(home)
	if err != nil {
		t.Fatal(err)
	}
	inForce := first
	for i, step := range []struct {
		wish federation.File
		want uint32
	}{{home, 0}, {away, 1}, {away, 1}, {home, 2}} {
		f := step.wish.Clone()
		f.RaiseIncarnations(inForce)
		text, err := yamlfile.Encode(f)
		if err == nil {
			inForce, err = federation.Parse("the next file", text)
		}
		if err != nil {
			t.Fatal(err)
		}
		if nodes := inForce.Cores[0].Shards[0].Nodes; nodes[0].Incarnation != 0 || nodes[1].Incarnation != step.want {
			t.Errorf("step %d gives %+v", i, nodes)
		}
	}
	if err := first.Succeeds(inForce); err == nil || !strings.Contains(err.Error(), "incarnation") {
		t.Errorf("a file with an earlier incarnation: %v", err)
	}
}
