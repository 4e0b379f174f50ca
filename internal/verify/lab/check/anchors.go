package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// Anchors says how evenly the calls fell on the ground cores' shards. A call between two phones is on no anchor.
type Anchors struct {
	Calls map[string]uint64 `json:"calls" expect:"-"` // by shard
	// BusiestOverMean is 1 if all shards had the same number, or none.
	BusiestOverMean float64 `json:"busiest_over_mean"`
}

// countAnchored gives each of a phone's calls to the anchor of the address that it was dialled from.
func (l *life) countAnchored(dials []mono.Time) {
	for _, dial := range dials {
		var address session.Address
		for _, t := range l.tenures {
			if t.From <= dial {
				address = t.began.Address
			}
		}
		l.out.Anchored[l.world.anchorOf(address, dial)]++
	}
}

func anchorsOf(cores []history.Core, calls map[session.ShardID]uint64) Anchors {
	a := Anchors{Calls: map[string]uint64{}, BusiestOverMean: 1}
	var all, most uint64
	for _, c := range cores {
		for shard := range c.Pools {
			n := calls[c.ID.Shard(shard)]
			a.Calls[fmt.Sprintf("%s.%d", c.Name, shard)] = n
			all, most = all+n, max(most, n)
		}
	}
	if all > 0 {
		a.BusiestOverMean = ratio(float64(most)*float64(len(a.Calls)), float64(all))
	}
	return a
}

func (a Anchors) String() string {
	var counts []string
	for _, shard := range slices.Sorted(maps.Keys(a.Calls)) {
		counts = append(counts, fmt.Sprint(a.Calls[shard]))
	}
	return fmt.Sprintf("the busiest has %.2f times the mean; calls by shard: %s", a.BusiestOverMean, strings.Join(counts, " "))
}
