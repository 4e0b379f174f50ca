// Package timeline makes one history of what several replicas have recorded, and finds the cause of each dropped call.
// It holds pure functions only.
package timeline

import (
	"bytes"
	"cmp"
	"slices"

	"baton/internal/history/event"
)

// Merge returns each event once, by subscriber and then by time.
func Merge(events []event.Event) []event.Event {
	var merged []event.Event
	places := map[event.Event]int{}
	for _, e := range events {
		place, known := places[identity(e)]
		if !known {
			places[identity(e)], merged = len(merged), append(merged, e)
			continue
		}
		// A replica that got a sighting late has dated it late, and one that restarted within a window has summed only a part.
		m := &merged[place]
		m.UnixMs = min(m.UnixMs, e.UnixMs)
		m.Usage = event.Usage{
			UplinkBytes: max(m.Usage.UplinkBytes, e.Usage.UplinkBytes), DownlinkBytes: max(m.Usage.DownlinkBytes, e.Usage.DownlinkBytes),
			CallSeconds: max(m.Usage.CallSeconds, e.Usage.CallSeconds), Events: max(m.Usage.Events, e.Usage.Events),
		}
	}
	slices.SortStableFunc(merged, func(a, b event.Event) int { // those of one log entry stay in its order
		return cmp.Or(bytes.Compare(a.IMSI[:], b.IMSI[:]), cmp.Compare(a.UnixMs, b.UnixMs))
	})
	return merged
}

// identity returns what all replicas' copies of an event have in common.
func identity(e event.Event) event.Event {
	if e.Serial == 0 {
		return e
	}
	return event.Event{Kind: e.Kind, IMSI: e.IMSI, Serial: e.Serial, Epoch: e.Epoch, Symptom: e.Symptom, Cause: e.Cause, LengthMs: e.LengthMs}
}

// Gaps returns the parts of a span that are in none of some others.
func Gaps(within event.Span, whole []event.Span) (gaps []event.Span) {
	whole = slices.SortedFunc(slices.Values(whole), func(a, b event.Span) int { return cmp.Compare(a.From, b.From) })
	from := within.From
	for _, s := range append(whole, event.Span{From: within.Until}) {
		if until := min(s.From, within.Until); from < until {
			gaps = append(gaps, event.Span{From: from, Until: until})
		}
		from = max(from, s.Until)
	}
	return gaps
}
