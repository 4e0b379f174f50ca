package api

import (
	"slices"
	"testing"

	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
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

// Bug 886.
func TestTheTimeSinceAReplicaLapsedIsAGap(t *testing.T) {
	topology := federationtest.Small()
	home := topology.Homes[0]
	cutOff := event.Page{Whole: []event.Span{{From: 1000, Until: 59_000}}, Lapsed: true}
	back := event.Page{Whole: []event.Span{{From: 1000, Until: 59_000}, {From: 59_800, Until: 59_900}}}
	steady := event.Page{Whole: []event.Span{{From: 1000, Until: 59_900}}}
	for name, c := range map[string]struct {
		pages []event.Page
		gaps  int
	}{
		"one that is cut off":         {[]event.Page{cutOff}, 1},
		"one that has just come back": {[]event.Page{back}, 1},
		"beside one that records":     {[]event.Page{cutOff, back, steady}, 0},
	} {
		got := replicaPages{home: c.pages}.coverage(topology, event.Span{From: 2000, Until: 61_000}, func(session.ShardID) bool { return true })
		if len(got.Gaps) != c.gaps {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

// Bug 1061.
func TestTheTimeOfShedEventsIsAGap(t *testing.T) {
	topology := federationtest.Small()
	page := event.Page{Whole: []event.Span{{From: 1, Until: 200_000}}, Events: []event.Event{
		{Kind: event.Shed, UnixMs: 1000, LengthMs: 60_000}, {Kind: event.Shed, UnixMs: 61_000, LengthMs: 9000},
	}}
	got := replicaPages{topology.Homes[0]: {page, page}}.coverage(topology, event.Span{From: 2000, Until: 100_000}, func(session.ShardID) bool { return true }).Gaps
	if len(got) != 1 || got[0].From.UnixMilli() != 2000 || got[0].Until.UnixMilli() != 70_000 {
		t.Errorf("got %+v", got)
	}
}
