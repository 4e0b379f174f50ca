package crowd

import (
	"testing"

	"baton/internal/verify/lab/history"
)

func TestOnlyTheFramesThatABarStopsOnTheirWayAreNotLost(t *testing.T) {
	for name, c := range map[string]struct {
		stopped        bool
		heard, arrived uint32 // of 100
		lost           uint32
	}{
		"two were on their way":        {true, 98, 98, 0},
		"and one was lost earlier":     {true, 97, 98, 1},
		"it had been silent for long":  {true, 80, 80, 20 - inFlight},
		"the call ended without a bar": {false, 98, 98, 2},
	} {
		s := stream{stopped: c.stopped, arrived: c.arrived, counts: history.FrameCounts{Sent: 100, Heard: c.heard}}
		s.dial(1)
		got := s.frames()
		if got.Sent-got.Heard != c.lost {
			t.Errorf("%s: %+v, want %d lost", name, got, c.lost)
		}
	}
}
