package console_test

import (
	"net/netip"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// addEdge puts edge-1.0.0 in front of plane-2, which hears it.
func (f *fake) addEdge(t *testing.T, members uint16) {
	at := func(port uint16) netip.AddrPort { return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port) }
	file, id := f.Topology().Clone(), plane(3)
	var nodes []federation.Node
	for i := range members {
		nodes = append(nodes, federation.Node{Address: at(21010 + 10*i)})
	}
	file.Cores = append(file.Cores, federation.Core{
		ID: id, Name: "edge-1", Kind: federation.Edge, Shards: []federation.Shard{{Nodes: nodes}},
		Edge: &federation.EdgeConfig{Core: "plane-2", N2: at(21001), N3: at(21002)},
	})
	if members > 1 {
		file.Cores[len(file.Cores)-1].Edge.Address = new(at(21000))
	}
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
	f.addEdge(t, 1)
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

// Bug 1833.
func TestAnOverloadedEdgeIsAProblem(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.addEdge(t, 1)
	f.with(func() { f.statuses[plane(2)].Edges[0].Load = peer.EdgeLoad{BusyPercent: 85} })
	b := f.openOn(t, "001010000000007")
	b.Shows("#edges", "85%")
	b.Shows("#edges .members", "no mirror")
	b.Shows("#health", "All well")

	f.with(func() { f.statuses[plane(2)].Edges[0].Load = peer.EdgeLoad{BusyPercent: 99, Overloaded: true} })
	b.Shows("#troubles .bad", "edge-1.0.0 is overloaded")
	b.Shows("#edges td.bad", "99%")
	b.Has("#edges .good", 0)
	b.CheckClean()
}

func TestAPairShowsItsMembersAndWhyItHasNoMirror(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.addEdge(t, 2)
	tell := func(first, second, why string) {
		f.with(func() {
			report := &f.statuses[plane(2)].Edges[0]
			report.Members, report.Unmirrored = []peer.MemberReport{{Role: first}, {Role: second}}, why
		})
	}
	tell(peer.RoleMirror, peer.RoleActive, "")
	b := f.openOn(t, "001010000000007")
	b.Shows("#edges .members", "edge-1.0.0 mirror")
	b.Shows("#edges .members", "edge-1.0.1 active")
	b.Shows("#health", "All well")

	tell(peer.RoleSilent, peer.RoleAlone, "<b>its partner</b> is silent")
	b.Shows("#troubles .warn", "has no mirror, so its calls would end with its machine: <b>its partner</b> is silent")
	b.Shows("#edges .members .bad", "edge-1.0.0 silent")
	b.Has("#edges .good", 0)

	f.with(func() { f.statuses[plane(2)] = nil })
	b.Shows("#edges", "no word from plane-2")
	b.Has("#edges .bad", 0)
	b.CheckClean()
}

// Bug 4023.
func TestALostGNBAndForgottenUEsAreProblems(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.addEdge(t, 1)
	tell := func(registered int, losses peer.EdgeLosses) {
		f.with(func() {
			report := &f.statuses[plane(2)].Edges[0]
			report.GNBs, report.Registered, report.EdgeLosses = []peer.GNBReport{{ID: 1, Up: true}, {ID: 7}}, registered, losses
		})
	}
	tell(5, peer.EdgeLosses{})
	b := f.openOn(t, "001010000000007")
	b.Shows("#health", "All well")

	tell(5, peer.EdgeLosses{LostGNBs: []uint32{7}})
	b.Shows("#troubles .bad", "edge-1.0.0 has lost gNB 7")
	b.Shows("#health", "1 problem")

	tell(0, peer.EdgeLosses{Forgotten: 5})
	b.Shows("#troubles .bad", "edge-1.0.0 has forgotten its UEs, and 5 have")
	b.Has("#edges .good", 0)
	b.CheckClean()
}
