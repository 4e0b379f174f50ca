package federation_test

import (
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
)

func TestACapacityIsCheckedAndKeptFromPhones(t *testing.T) {
	const plane, gateway = 1, 2
	for _, c := range []struct {
		core     int
		level    level.Level
		capacity federation.Capacity
		refusal  string
	}{
		{plane, level.V4, federation.Capacity{Calls: 2500, FeederMbit: 110}, ""},
		{plane, level.V4, federation.Capacity{RadioMbit: -1}, "must be from 1"},
		{gateway, level.V4, federation.Capacity{Calls: 1}, "only a plane or a ground core"},
	} {
		f := federationtest.File(1<<10,
			federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 3},
			federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})
		f.Level, f.Cores[c.core].Capacity = c.level, c.capacity
		_, err := federation.New(f)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%v: got %v, and wanted %q", c.capacity, err, c.refusal)
		}
	}
}
