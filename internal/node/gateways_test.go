package node

import (
	"fmt"
	"math"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestASilentGatewayNodeIsNamedAndIsGraveUnlessAnotherHasItsRoutes(t *testing.T) {
	core := func(kind federation.Kind, nodes int) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: nodes}
	}
	file := federationtest.File(1, core(federation.Ground, 1), core(federation.Plane, 1), core(federation.Gateway, 3))
	file.Cores[2].Shards[0].Nodes[2].Retire = true
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	var known gateways
	for _, step := range []struct {
		want  string
		links []admin.Link
	}{
		{"[]", []admin.Link{{Core: 3, Up: true, Heard: 0b10}}},
		{"[gateway_down]", []admin.Link{{Core: 3, Up: true, Heard: 0b10, Joined: 0b11}}}, // it came and went between two statuses (3063)
		{"[]", []admin.Link{{Core: 2}, {Core: 3, Up: true, Heard: 0b11}}},
		{"[gateway_down]", []admin.Link{{Core: 3, Up: true, Heard: 0b10}}},
		{"[gateway_down gateway_down]", []admin.Link{{Core: 3}, {Core: 4, Up: true, Heard: 1}}},
		{"[no_gateway no_gateway]", []admin.Link{{Core: 3}, {Core: 4}}},
		{"[no_gateway no_gateway]", nil}, // the mesh has forgotten them
	} {
		want, links := step.want, step.links
		st := admin.NodeStatus{Node: federationtest.Ground, Links: links}
		known.describe(topology, &st)
		var codes []string
		for _, w := range st.Warnings {
			codes = append(codes, w.Code)
		}
		if fmt.Sprint(codes) != want {
			t.Errorf("%v raise %v, want %s", links, codes, want)
		}
	}
}

func TestAGatewayWhoseFileLacksARouteThatItCannotReachIsNotUp(t *testing.T) {
	file := federationtest.File(1, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
	file.Revision = 2
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	id := topology.GatewaysInService()[0]
	for last, up := range map[session.Address]bool{math.MaxUint32: false, 1 << 8: true} {
		st := admin.NodeStatus{
			Node: federationtest.Ground, Links: []admin.Link{{Core: id.Core(), Up: true, Heard: 1}},
			GatewayFiles: []admin.GatewayFile{{Gateway: id, Revision: 1, Lacks: []peer.Stretch{{Last: last}}}},
		}
		if new(gateways).describe(topology, &st); st.Gateways[0].Up != up || (len(st.Warnings) == 0) != up {
			t.Errorf("with no way up to %v, it is %+v, and raises %v", last, st.Gateways[0], st.Warnings)
		}
	}
}
