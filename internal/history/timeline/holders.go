package timeline

import (
	"slices"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// Events are kept by IMSI, and an IMSI may be given out again. All before its last creation are those of earlier holders.

// LastCreation returns when the events' IMSI was last given to a subscriber, or zero.
func LastCreation(events []event.Event) (unixMs int64) {
	for i := range events {
		if events[i].Kind == event.Created {
			unixMs = max(unixMs, events[i].UnixMs)
		}
	}
	return unixMs
}

// ByHolder divides the Lines of an IMSI that was last given out at that time. Those of its earlier holders are marked.
func ByHolder(lines []model.Event, createdUnixMs int64) (last, earlier []model.Event) {
	n := slices.IndexFunc(lines, func(l model.Event) bool { return l.At.UnixMilli() < createdUnixMs })
	if n < 0 || !slices.ContainsFunc(lines[n:], showsAHolder) {
		return lines, nil
	}
	last, earlier = lines[:n:n], lines[n:]
	for i := range earlier {
		earlier[i].EarlierHolder, earlier[i].Text = true, "Earlier holder of this IMSI: "+earlier[i].Text
	}
	return last, earlier
}

// showsAHolder is false for the refusal of a phone that was switched on before anybody had its IMSI.
func showsAHolder(l model.Event) bool { return l.Cause != session.CauseUnknownSubscriber.Name() }
