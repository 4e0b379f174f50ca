package serving

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/protocol/admin"
)

func TestACensusWalksTheSessionsForAHundredthOfTheTime(t *testing.T) {
	var (
		s      State
		census Census
	)
	for range 100_000 {
		s.list = append(s.list, &entry{Held: &Held{}})
	}
	serving := func(after time.Duration) int {
		var st admin.NodeStatus
		census.Describe(mono.Time(1).Add(after), &s, &st)
		return st.Serving
	}
	serving(0)
	s.list[0].Phase = Serving
	if early, rested := serving(99*time.Millisecond), serving(100*time.Millisecond); early != 0 || rested != 1 {
		t.Errorf("it finds %d before it has rested, and %d after", early, rested)
	}
}
