//go:build known

package known_test

import (
	"testing"

	"baton/internal/base/known"
)

func TestKnownTheStandardStormMeetsItsBounds(t *testing.T) {
	needProcessors(t, 16)
	known.Bug(t, 515, play(t, "standard-storm.yaml", nil))
}

func TestKnownStandardUEsGetThroughABadDay(t *testing.T) {
	needProcessors(t, 16)
	known.Bug(t, 671, play(t, "bad-day.yaml", nil, "--set", "phones.gulf.access=nr"))
}
