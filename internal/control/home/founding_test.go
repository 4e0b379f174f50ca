package home

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

// Bug 356.
func TestAHomeThatIsFoundedAgainGivesOutNoSessionOfTheLast(t *testing.T) {
	made := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	file := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
	file.Generation = federation.NewGeneration(made)
	topology, err := federation.New(file)
	if err != nil {
		t.Fatal(err)
	}
	var last uint64
	for _, age := range []time.Duration{0, time.Second, time.Hour} {
		s := New(topology.GroundShards[0], topology, [32]byte{}, &stream.Set{})
		s.Logged(made.Add(age).UnixMilli())
		s.Provisioning.Provision(&admin.Subscriber{IMSI: imsi}, 0)
		for range admin.SessionsPerSecond {
			id, _ := s.Authentication.Issue(&Issue{})
			if id.Serial() <= last || last%admin.SessionsPerSecond != 0 && id.Serial() != last+1 {
				t.Fatalf("founded after %v, it gives out serial %d after %d", age, id.Serial(), last)
			}
			last = id.Serial()
			s.Logged(made.Add(age + time.Millisecond).UnixMilli())
		}
	}
}
