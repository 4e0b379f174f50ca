package node

import (
	"fmt"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
)

func TestASilentGatewayIsGraveUnlessAnotherHasItsRoutes(t *testing.T) {
	one := func(kind federation.Kind) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: 1}
	}
	topology, err := federation.New(federationtest.File(1, one(federation.Ground), one(federation.Plane), one(federation.Gateway)))
	if err != nil {
		t.Fatal(err)
	}
	var known gateways
	for _, step := range []struct {
		want  string
		links []admin.Link
	}{
		{"[]", []admin.Link{{Core: 2}, {Core: 3, Up: true}}},
		{"[gateway_down]", []admin.Link{{Core: 3}, {Core: 4, Up: true}}},
		{"[no_gateway no_gateway]", []admin.Link{{Core: 3}, {Core: 4}}},
		{"[no_gateway no_gateway]", nil}, // the mesh has forgotten them
	} {
		want, links := step.want, step.links
		st := admin.NodeStatus{Node: federationtest.Ground, Links: links}
		known.warn(topology, &st)
		var codes []string
		for _, w := range st.Warnings {
			codes = append(codes, w.Code)
		}
		if fmt.Sprint(codes) != want {
			t.Errorf("%v raise %v, want %s", links, codes, want)
		}
	}
}
