package shard

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/stream"
)

// Bug 835.
func TestARemovalWaitsForNoEntryToTheFirstShard(t *testing.T) {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	f := federationtest.File(8, ground, ground, ground)
	f.Cores[0].Retire, f.Cores[1].Retire = true, true
	topology, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []int{0, 1, 0} {
		s := &Shard{cfg: Config{Topology: topology}, machine: &machine{streams: &stream.Set{}}}
		s.machine.streams.To(stream.Key{Peer: topology.GroundShards[i], Lane: stream.Feed}).Append([]byte{1}, stream.Options{})
		if got := s.entriesForLeaving(); got != want {
			t.Errorf("an entry for %v counts as %d", topology.GroundShards[i], got)
		}
	}
}
