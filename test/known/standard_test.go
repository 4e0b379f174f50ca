//go:build known

package known_test

import (
	"testing"

	"baton/internal/base/known"
)

// playStandard plays events against 800 standard UEs, none of whose calls may drop.
func playStandard(t *testing.T, events string) error {
	t.Helper()
	return play(t, "standard-storm.yaml", nil, "--set", "phones.gulf.count=800", "--set", "federation.lease=10s",
		"--set", "events="+events, "--set", "expect={calls.dropped: {max: 0}}")
}

func TestKnownStandardCallsMoveBesideALossyCrosslink(t *testing.T) {
	known.Bug(t, 510, playStandard(t,
		"[{at: 3s, for: 12s, degrade: {a: planes, b: planes, loss: 30%}}, {at: 4s, every: 7s, times: 2, move: {from: planes, to: next, window: 3s}}]"))
}

func TestKnownTheStandardStormMeetsItsBounds(t *testing.T) {
	needProcessors(t, 16)
	known.Bug(t, 515, play(t, "standard-storm.yaml", nil))
}
