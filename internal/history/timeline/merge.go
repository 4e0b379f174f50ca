// Package timeline makes one history of what several replicas have recorded, and finds the cause of each dropped call.
// It holds pure functions only.
package timeline

import (
	"bytes"
	"cmp"
	"slices"

	"baton/internal/history/event"
)

// Merge returns each event once, by subscriber and then by time. Each of its arguments has the events of one home's replicas.
func Merge(homes ...[]event.Event) []event.Event {
	type original struct {
		event.Event
		home int // only of usage, which each home sums from its own records
	}
	var merged []event.Event
	var dates [][]int64 // of each one's copies
	places := map[original]int{}
	for home, events := range homes {
		for _, e := range events {
			key := original{Event: identity(e)}
			if e.Kind == event.Used {
				key.home = home
			}
			if place, known := places[key]; known {
				reconcile(&merged[place], &e)
				dates[place] = append(dates[place], e.UnixMs)
				continue
			}
			places[key] = len(merged)
			merged, dates = append(merged, e), append(dates, []int64{e.UnixMs})
		}
	}
	for i := range merged {
		merged[i].UnixMs = dateOf(merged[i].Kind, dates[i])
	}
	slices.SortStableFunc(merged, func(a, b event.Event) int { // those of one log entry stay in its order
		return cmp.Or(bytes.Compare(a.IMSI[:], b.IMSI[:]), cmp.Compare(a.UnixMs, b.UnixMs))
	})
	return merged
}

// dateOf chooses among the dates of an event's copies. A replica that was paused dates a sighting late, or early if its siblings'
// clocks have waited for it too, so the others outvote it. A sum begins with the first record that any replica has.
func dateOf(kind event.Kind, dates []int64) int64 {
	if slices.Sort(dates); kind == event.Used {
		return dates[0]
	}
	return dates[(len(dates)-1)/2]
}

// reconcile improves an event by a copy. A replica that restarted within a window has summed only a part. What a bundle had left only falls.
func reconcile(m, e *event.Event) {
	m.Bytes = min(m.Bytes, e.Bytes)
	m.Usage = event.Usage{
		UplinkBytes: max(m.Usage.UplinkBytes, e.Usage.UplinkBytes), DownlinkBytes: max(m.Usage.DownlinkBytes, e.Usage.DownlinkBytes),
		CallSeconds: max(m.Usage.CallSeconds, e.Usage.CallSeconds), Events: max(m.Usage.Events, e.Usage.Events), SMS: max(m.Usage.SMS, e.Usage.SMS),
	}
}

// identity returns what all replicas' copies of an event have in common.
func identity(e event.Event) event.Event {
	if e.Kind == event.Lapsed {
		e.Bytes = 0
	}
	if e.Serial == 0 {
		return e
	}
	return event.Event{Kind: e.Kind, IMSI: e.IMSI, Serial: e.Serial, Epoch: e.Epoch, Symptom: e.Symptom, Cause: e.Cause, LengthMs: e.LengthMs}
}
