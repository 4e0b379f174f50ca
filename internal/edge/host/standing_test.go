package host

import (
	"context"
	"testing"

	"baton/internal/edge/pair"
	"baton/internal/protocol/peer"
)

// Bugs 4034 and 4139.
func TestAMirrorThatCannotServeCountsAsNoneAndIsNotYieldedToInARestart(t *testing.T) {
	for trouble, sound := range map[string]bool{"": true, "edge-1.0.1 could not serve: eth0 has no carrier": false} {
		s := standing{role: pair.Active, trouble: trouble}
		var report peer.EdgeReport
		if s.describe(&report); report.HasMirror() != sound {
			t.Errorf("with %q it reports %+v", trouble, report.Members)
		}
		for cause, want := range map[error]bool{ErrRestart: sound, context.Canceled: sound, ErrForGood: true} {
			if s.yieldsAt(cause) != want {
				t.Errorf("with %q it yields at %q: %v", trouble, cause, !want)
			}
		}
	}
}

// Bug 4344.
func TestAProcessThatIsStartingDoesNotSayThatItServes(t *testing.T) {
	var h Health
	starting := h.Role()
	if h.last.Store(new(reading)); starting != "waiting" || h.Role() != "alone" {
		t.Errorf("it is %s, and then %s", starting, h.Role())
	}
}
