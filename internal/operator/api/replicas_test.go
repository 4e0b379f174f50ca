package api

import (
	"slices"
	"testing"

	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Bug 778. The subscriber has changed homes within one window of usage, and its phone has told both of one silence.
func TestEachHomesUsageIsInAHistoryOnce(t *testing.T) {
	given := event.Event{Kind: event.Used, UnixMs: 10, Serial: 3, Usage: event.Usage{UplinkBytes: 400}}
	silence := event.Event{Kind: event.Silence, UnixMs: 15, Serial: 7}
	taken := event.Event{Kind: event.Used, UnixMs: 20, Serial: 3, Usage: event.Usage{UplinkBytes: 900}}
	pages := replicaPages{
		1: slices.Repeat([]event.Page{{Events: []event.Event{silence, taken}}}, 3),
		2: slices.Repeat([]event.Page{{Events: []event.Event{given, silence}}}, 3),
	}
	if got := pages.merged(&federation.Topology{Homes: []session.ShardID{1, 2}}); !slices.Equal(got, []event.Event{given, silence, taken}) {
		t.Errorf("got %+v", got)
	}
}
