package host

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
)

// Bug 2576. Each turn takes 5 ms.
func TestASuccessorOwesItsCallsUplinkAndThenDownlink(t *testing.T) {
	const calls = 2500
	up, down := []direction{uplink}, []direction{downlink}
	for name, c := range map[string]struct {
		perTurn  uint64
		moreWait bool
		want     []direction
	}{
		"a backlog":              {1000, true, slices.Concat(slices.Repeat(up, 3), slices.Repeat(down, 3))},
		"no backlog":             {10, false, slices.Concat(up, down)},
		"a backlog with no call": {0, true, slices.Concat(slices.Repeat(up, 8), slices.Repeat(down, 8))},
	} {
		now, carried := mono.Time(time.Hour), map[direction]uint64{}
		var got []direction
		for f := (firstFrames{uplink, calls, now}); f.owed != bothWays && len(got) < 100; f.note(now, carried[f.owed], c.moreWait) {
			got, now = append(got, f.owed), now.Add(5*time.Millisecond)
			carried[f.owed] += c.perTurn
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("with %s its turns read %v", name, got)
		}
	}
}
