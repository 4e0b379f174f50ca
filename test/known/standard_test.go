//go:build known

package known_test

import (
	"testing"

	"baton/internal/base/known"
)

func TestKnownTheStandardStormMeetsItsBounds(t *testing.T) {
	needProcessors(t, 16)
	known.BugByChance(t, 515, only(t, play(t, "standard-storm.yaml", nil), `voice_gap_ms\.\w+`))
}

func TestKnownStandardUEsGetThroughABadDay(t *testing.T) {
	needProcessors(t, 16)
	known.BugByChance(t, 671, only(t, play(t, "bad-day.yaml", nil, "--set", "phones.gulf.access=nr"), ofWaits+`|voice_gap_ms\.\w+`))
}

// requireStandardCalls plays events against 800 standard UEs, none of whose calls may drop.
func requireStandardCalls(t *testing.T, events string) {
	t.Helper()
	needProcessors(t, 4)
	r := play(t, "standard-storm.yaml", nil, "--set", "phones.gulf.count=800", "--set", "federation.lease=10s",
		"--set", "events="+events, "--set", "expect={calls.dropped: {max: 0}}")
	if !r.Passed {
		t.Fatal(r.Failures)
	}
}

// Bug 510, which is fixed. It needs processors that have no other work, as does the next.
func TestStandardCallsMoveBesideALossyCrosslinkInTheLab(t *testing.T) {
	requireStandardCalls(t, "[{at: 3s, for: 12s, degrade: {a: planes, b: planes, loss: 30%}}, {at: 4s, every: 7s, times: 2, move: {from: planes, to: next, window: 3s}}]")
}

// Bug 514, which is fixed.
func TestStandardCallsOutliveTheirPlaneInTheLab(t *testing.T) {
	requireStandardCalls(t, "[{at: 4s, move: {from: plane-1, to: plane-2, window: 10s}}, {at: 4500ms, kill: {core: plane-1, node: all}}]")
}
