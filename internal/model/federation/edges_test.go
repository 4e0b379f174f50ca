package federation_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
)

const withEdge = "level: 4\n" + written + `  - id: 4
    name: edge-1
    kind: edge
    edge:
      core: plane-1
      n2: 10.0.0.4:38412
      n3: 10.0.0.4:2152
      gnbs:
        - {id: 7, address: 10.0.1.1}
        - {id: 8, address: 10.0.1.2, n3: 10.0.2.2, gtp_port: 9}
    shards: [nodes: [address: "10.0.0.4:17000"]]
access: {sd: 00000a, dns: [10.0.0.53]}
`

// savedAndLoaded parses a file, and returns what is left of it after a trip to the disk.
func savedAndLoaded(t *testing.T, text string) *federation.Topology {
	t.Helper()
	read, err := federation.Parse("f.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), federation.FileName)
	if err := read.Save(path); err != nil {
		t.Fatal(err)
	}
	f, err := federation.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestAnEdgeIsFoundByItsCoreAndItsGNBs(t *testing.T) {
	f := savedAndLoaded(t, withEdge)
	edge := f.EdgeOfGNB(8)
	gnbs := f.EdgeOf(edge).GNBs
	got := fmt.Sprintln(f.NodeName(edge), f.CoreOfEdge(edge), len(f.EdgesOf(2)), len(f.EdgesOf(3)), f.EdgeOfGNB(9) == 0,
		gnbs[0].Tunnel(), gnbs[1].Tunnel(), f.AccessOrDefault(), f.ServingShard(edge.Core(), 1) == 0)
	if got != "edge-1.0.0 2 1 0 true 10.0.1.1:2152 10.0.2.2:9 {1 1 00000a internet [10.0.0.53] 1300 false false {[] [] <nil> <nil> {[] []}} } true\n" {
		t.Error(got)
	}
	retired, err := federation.Parse("f.yaml", []byte(strings.Replace(withEdge, `[address: "10.0.0.4:17000"]`, `[{address: "10.0.0.4:17000", retire: true}]`, 1)))
	if err != nil || retired.Succeeds(f) != nil || len(retired.Edges()) != 0 || retired.EdgeOf(edge) != nil || retired.EdgeOfGNB(8) != 0 {
		t.Errorf("a retired edge is still in service, or is refused: %v", err)
	}
}

func TestAnEdgeThatCouldNotWorkIsRefused(t *testing.T) {
	for _, c := range []struct{ was, is, want string }{
		{"core: plane-1", "core: edge-1", `"edge-1" is no plane or ground core`},
		{"kind: edge", "kind: gateway", "only a core of kind edge"},
		{"name: plane-1,", "name: plane-1, retire: true,", "plane-1 is to be retired"},
		{"n2: 10.0.0.4", "n2: 0.0.0.0", "n2 must be"},
		{"      n3: 10.0.0.4:2152\n", "", "n3 must be"},
		{"id: 8, address", "id: 7, address", "gNB 7 is listed by edge-1 already"},
		{", address: 10.0.1.1", "", "the addresses of gNB 7"},
		{`"10.0.0.4:17000"]`, `"10.0.0.4:17000"], nodes: [address: "10.0.0.5:1"]`, "one shard of one or two nodes"},
		{"      n2:", "      address: 10.0.0.9:5\n      n2:", "only an edge of two nodes"},
		{"sd: 00000a", "sd: a", "6 hex digits"},
		{"sd: 00000a", "mtu: 1500", "from 576 to 1300"},
		{"sd: 00000a", "tac: 16777214", "tac 16777214"},
		{"sd: 00000a", "dnn: a b", "dnn"},
		{"[10.0.0.53]", `["::1"]`, "dns must be"},
	} {
		_, err := federation.Parse("f.yaml", []byte(strings.Replace(withEdge, c.was, c.is, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.is, err, c.want)
		}
	}
}
