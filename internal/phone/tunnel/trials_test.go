package tunnel

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
)

func TestAFloodUsesUpOnlyItsOwnShareOfTrials(t *testing.T) {
	var all trials
	now, tried, translated := mono.Time(time.Hour), 0, service{9, tcpProtocol, 80}
	all.note(now, translated, netip.IPv4Unspecified())
	for port := range uint16(10_000) {
		if _, try := all.judge(now, 1, service{8, tcpProtocol, port}); try {
			tried++
		}
	}
	if _, another := all.judge(now, 2, service{8, tcpProtocol, 1}); tried != trialBurst || !another {
		t.Errorf("the flood had %d trials, and another phone has one: %v", tried, another)
	}
	if to, try := all.judge(now.Add(trialHolds), 1, translated); to.IsValid() || !try {
		t.Errorf("after its time, a service goes to %v, and is tried: %v", to, try)
	}
}
