package triage

import (
	"baton/internal/base/mono"
)

const (
	// A call is so many packets a second, both ways together. So callers who pause leave room for more.
	packetsPerCall = 100
	transitWindow  = 3 * window
)

// Transit counts the calls whose first legs pass an anchor replica or a gateway node, against the budget that the federation file states.
// It ends no call. A node that is full says so, and serving shards then refuse new ones.
type Transit struct {
	since   mono.Time
	packets int
	calls   [2]float64 // in the last two windows, since a sender's stall fills one with its backlog
}

// Count takes a turn's packets of first legs.
func (t *Transit) Count(now mono.Time, packets int) {
	t.packets += packets
	if span := now.Sub(t.since); span >= transitWindow {
		t.calls = [2]float64{perSecond(t.packets, span) / packetsPerCall, t.calls[0]}
		t.since, t.packets = now, 0
	}
}

// Full reports whether one of so many nodes, which may each carry most calls, has no room left for its share of a dead one's. Zero is no limit.
func (t *Transit) Full(most, nodes int) bool {
	return most > 0 && min(t.calls[0], t.calls[1]) >= float64(most*max(nodes-1, 1))/float64(max(nodes, 1))
}
