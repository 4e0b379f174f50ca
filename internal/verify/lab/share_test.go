package lab

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestOnlyACrowdedMachineIsSharedOutInGroups(t *testing.T) {
	cores := slices.Repeat([]federationtest.Core{{Kind: federation.Plane, Shards: 1, Replicas: 3}}, 60)
	top := &federation.Topology{File: federationtest.File(100, append(cores, federationtest.Core{Kind: federation.Ground, Shards: 3, Replicas: 3})...)}
	var allowed []int
	for i := range 3*groupProcessors + 2 {
		allowed = append(allowed, 2*i+1)
	}
	for _, processors := range [][]int{allowed[:2], allowed[:2*groupProcessors-1]} {
		for id, s := range shareOut(top, top.Nodes(), processors) {
			if s.processors != nil {
				t.Fatalf("with only %d processors, %v keeps to some", len(processors), id)
			}
		}
	}
	for id, s := range shareOut(top, top.Nodes()[:12], allowed) {
		if s.processors != nil {
			t.Fatalf("with room to spare, %v keeps to some processors", id)
		}
	}

	work := map[*unix.CPUSet]int{}
	for id, s := range shareOut(top, top.Nodes(), allowed) {
		work[s.processors] += needs[top.Core(id.Core()).Kind].work
	}
	var each []int
	for group, sum := range work {
		if group.Count() < groupProcessors {
			t.Errorf("a group has %d processors", group.Count())
		}
		each = append(each, sum/group.Count())
	}
	if slices.Max(each)-slices.Min(each) > 1 {
		t.Errorf("work for each processor: %v", each)
	}
	for cpu := range 64 {
		groups := 0
		for group := range work {
			if group.IsSet(cpu) {
				groups++
			}
		}
		if (groups == 1) != slices.Contains(allowed, cpu) || groups > 1 {
			t.Errorf("processor %d is in %d groups", cpu, groups)
		}
	}
}
