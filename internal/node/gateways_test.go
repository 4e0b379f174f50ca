package node

import (
	"fmt"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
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
