package model

import (
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

// Bug 4136.
func TestNoUpgradeWaitsForTheSecondNodeOfARetiredEdge(t *testing.T) {
	file := federationtest.Small().Clone()
	edge := federationtest.AddEdge(&file, federationtest.Plane.Core(), 1)
	federationtest.AddMirror(&file, edge)
	for _, retired := range []bool{false, true} {
		file.Cores[edge.Core()-1].Shards[0].Nodes[0].Retire = retired
		topology, err := federation.New(file)
		if err != nil {
			t.Fatal(err)
		}
		if slices.Contains(MustUpgrade(topology), edge.Shard().Node(1)) == retired {
			t.Errorf("with the edge retired: %v, it waits for %v", retired, MustUpgrade(topology))
		}
	}
}
