package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// Joined returns the events of a kind that lasts, with those of one core that touch made one. They come by time.
func Joined(events []event.Event, kind event.Kind) (joined []event.Event) {
	events = slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return e.Kind != kind })
	slices.SortStableFunc(events, func(a, b event.Event) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	latest := map[session.CoreID]int{}
	for _, e := range events {
		i, has := latest[e.Core]
		switch goesOn := has && outlastsElection(&joined[i], &e); {
		case kind == event.Outage && e.LengthMs == 0 && !goesOn:
		case !has || e.UnixMs > joined[i].EndUnixMs()+slackMs && !goesOn:
			latest[e.Core] = len(joined)
			joined = append(joined, e)
		case e.EndUnixMs() > joined[i].EndUnixMs():
			joined[i].LengthMs, joined[i].Lasting = uint32(e.EndUnixMs()-joined[i].UnixMs), e.Lasting
		}
	}
	return joined
}

// outlastsElection reports whether an outage that one leader left open is that which the next has found.
func outlastsElection(left, found *event.Event) bool {
	const election = 5 * time.Second
	return left.Lasting && found.Other == found.Core && found.UnixMs <= left.EndUnixMs()+(event.OutageAgain+election).Milliseconds()
}

// outageLines describes the times within a span for which a subscriber stayed at a core that its home did not hear.
func outageLines(t *federation.Topology, events []event.Event, within event.Span, servedBy session.CoreID) []model.Event {
	lines := []model.Event{}
	moves := slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return e.Kind != event.Moved && e.Kind != event.Ended })
	if len(moves) > 0 { // the first says where it was until then
		servedBy = moves[0].Other
	}
	for _, o := range Joined(events, event.Outage) {
		for ; len(moves) > 0 && moves[0].UnixMs <= o.UnixMs; moves = moves[1:] {
			servedBy = moves[0].Core
		}
		from, until, lasting := max(o.UnixMs, within.From), o.EndUnixMs(), o.Lasting
		left := slices.IndexFunc(moves, func(e event.Event) bool { return e.Core != 0 || e.Kind == event.Ended }) // a parked session has no service either
		if left >= 0 && moves[left].UnixMs < until {
			until, lasting = moves[left].UnixMs, false
		}
		if o.Core != servedBy || from >= min(until, within.Until) {
			continue
		}
		l := outageLine(t, &o, from, until, lasting)
		l.Cause, l.Text = string(CoreDown), cmp.Or(l.Core, "Its core")+" was down or cut off from the ground"+l.Text
		lines = append(lines, l)
	}
	return lines
}

// edgeOutageLines describes the times within a span for which a subscriber's core did not hear its edge.
func edgeOutageLines(t *federation.Topology, events []event.Event, within event.Span) (lines []model.Event) {
	own := evidence{own: slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool { return e.Kind != event.Moved })}
	for _, o := range Joined(events, event.EdgeOutage) {
		if from := max(o.UnixMs, within.From); from < min(o.EndUnixMs(), within.Until) && !own.hadLeft(&o) {
			l := outageLine(t, &o, from, o.EndUnixMs(), o.Lasting)
			l.Cause, l.Text = string(EdgeDown), "Its edge was down or cut off from "+cmp.Or(l.Core, "its core")+l.Text
			lines = append(lines, l)
		}
	}
	return lines
}

// addTo has the line of an edge's outage name a call that it left with no witness, and reports whether one does.
func (d *Drop) addTo(outages []model.Event) bool {
	i := slices.IndexFunc(outages, func(l model.Event) bool {
		from := l.At.UnixMilli()
		return from-slackMs <= d.UnixMs && d.UnixMs <= from+int64(l.LengthMs)
	})
	if i < 0 || !d.Unwitnessed || d.Cause != EdgeDown {
		return false
	}
	outages[i].Text += ". Nobody saw what became of a call"
	return true
}

// outageLine has only the end of its Text.
func outageLine(t *federation.Topology, o *event.Event, fromUnixMs, untilUnixMs int64, lasting bool) model.Event {
	l := model.Event{At: Time(fromUnixMs), Kind: "outage", Core: nameOf(t, o.Core), LengthMs: uint32(untilUnixMs - fromUnixMs), Lasting: lasting}
	l.Text = fmt.Sprint(", for ", (time.Duration(l.LengthMs) * time.Millisecond).Round(100*time.Millisecond))
	if lasting {
		l.Text += " or more"
	}
	return l
}
