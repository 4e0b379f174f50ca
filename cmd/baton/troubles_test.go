package main

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Bug 332.
func TestASilentSiteIsLostUnlessARepairHasPutOnlyRevokedNodesThere(t *testing.T) {
	for _, c := range []struct{ revoked, moved, lost bool }{{false, false, true}, {true, false, true}, {false, true, true}, {true, true, false}} {
		f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
		node := &f.Cores[0].Shards[0].Nodes[0]
		if node.Site = "spare"; c.moved {
			node.MovedFrom = &federation.Node{Address: netip.MustParseAddrPort("192.0.2.1:1"), Site: "stolen"}
		}
		f.SetCredential(federation.Credential{Node: f.Cores[0].Name + ".0.0", Serial: 1, Revoked: c.revoked})
		topology, err := federation.New(f)
		if err != nil {
			t.Fatal(err)
		}
		troubles, _ := diagnose(topology, model.Status{Sites: []model.SiteStatus{{Name: "spare", Lost: true}}}, nil)
		if slices.ContainsFunc(troubles, func(line string) bool { return strings.Contains(line, "spare is lost") }) != c.lost {
			t.Errorf("%+v: the troubles are %q", c, troubles)
		}
	}
}

// Bug 503.
func TestAnEdgeIsCalledDownOnlyByACoreThatAnswers(t *testing.T) {
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
	core := f.Cores[0]
	federationtest.AddEdge(&f, core.ID, 1)
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	for _, leader := range []*admin.NodeStatus{nil, {Node: core.ID.Shard(0).Node(0)}} {
		troubles, notes := diagnoseEdges(topology, model.StatusOf(topology, []model.ShardStatus{{Leader: leader}}))
		if len(troubles)+len(notes) != 1 || (len(troubles) == 1) != (leader != nil) {
			t.Errorf("with the leader %v, the troubles are %q and the notes %q", leader, troubles, notes)
		}
	}
}

// Bug 1833.
func TestAnOverloadedEdgeIsATrouble(t *testing.T) {
	f := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3})
	core := f.Cores[0]
	edge := federationtest.AddEdge(&f, core.ID, 1)
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	for _, load := range []peer.EdgeLoad{{BusyPercent: 85}, {BusyPercent: 40, Overloaded: true}} {
		heard := admin.HeardEdge{Edge: edge, EdgeReport: peer.EdgeReport{Revision: topology.Revision, Load: load}}
		leader := &admin.NodeStatus{Node: core.ID.Shard(0).Node(0), Edges: []admin.HeardEdge{heard}}
		troubles, _ := diagnoseEdges(topology, model.StatusOf(topology, []model.ShardStatus{{Leader: leader}}))
		if (len(troubles) == 1) != load.Overloaded {
			t.Errorf("with %+v the troubles are %q", load, troubles)
		}
	}
}
