package console_test

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// addEdge puts edge-1.0.0 in front of plane-2, which hears it.
func (f *fake) addEdge(t *testing.T) {
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port) }
	file, id := f.Topology().Clone(), plane(3)
	file.Cores = append(file.Cores, federation.Core{
		ID: id, Name: "edge-1", Kind: federation.Edge, Shards: []federation.Shard{{Nodes: []federation.Node{{Address: at(21000)}}}},
		Edge: &federation.EdgeConfig{Core: "plane-2", N2: at(21001), N3: at(21002)},
	})
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	f.with(func() {
		f.topology, f.statuses[plane(2)].Edges = topology, []admin.HeardEdge{{Edge: id.Shard(0).Node(0)}}
	})
}

// Bug 1805.
func TestADeadEdgeIsAProblemAndOneWhoseCoreIsDownIsUnknown(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.addEdge(t)
	b := f.openOn(t, "001010000000007")
	b.Shows("#edges .good", "●")
	b.Shows("#health", "All well")

	f.with(func() { f.statuses[plane(2)].Edges = nil })
	b.Shows("#troubles .bad", "plane-2 does not hear edge-1.0.0")
	b.Shows("#health", "1 problem")
	b.Shows("#facts .warn", "on plane-2.0, unserved if it uses edge-1.0.0")
	b.Has("#found .good", 0)

	f.with(func() { f.statuses[plane(2)] = nil })
	b.Shows("#edges", "no word from plane-2")
	b.Has("#edges .bad", 0)
	b.Has("#troubles li", 1)
	b.CheckClean()
}
