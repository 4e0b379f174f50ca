package servingpath

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// When its leader misses an edge, a replica reports that edge's sessions for their histories. Only it knows which were in a call.
// That is no word of a drop, since a call may end at any time: a history lists one only if another has witnessed it.
// It leaves those calls to an edge that is soon back with its records, since only that knows when it stopped.

const (
	// Reports go unservedAtOnce in each unservedEvery, so that they never crowd out the phones' signals.
	unservedAtOnce = 32
	unservedEvery  = 10 * time.Millisecond
	// A shorter outage is only in the histories of the calls that it drops.
	shortestOutage = time.Second
)

// lostEdges is the outages that have been reported as lasting, and the reports that wait for their turn.
type lostEdges struct {
	open    []session.Endpoint
	reports []unserved
	dueAt   mono.Time
}

type unserved struct {
	id   session.ID
	from mono.Time
	radio.Trouble
}

// edgeSilent believes the leader's word unless it has heard one of the edge's phones since: the leader may only be behind.
func (p *Path) edgeSilent(m *peer.EdgeSilent) {
	lost, from := &p.lostEdges, p.now().Add(-m.Ago)
	wasOpen := slices.Contains(lost.open, m.Radio)
	lost.open = slices.DeleteFunc(lost.open, func(edge session.Endpoint) bool { return edge == m.Radio })
	if !m.Lasting && !m.Stopped && !wasOpen {
		return
	}
	reports := lost.reports
	for b := range p.bearers.Values() {
		if b.Radio != m.Radio || b.Phase != session.Serving {
			continue
		}
		if m.Lasting && b.heardAt > from.Add(session.DropsAfter) {
			return
		}
		report := func(symptom session.Symptom, since mono.Time, lasting bool) {
			t := radio.Trouble{Symptom: symptom, Length: max(m.Length-since.Sub(from), 0), Lasting: lasting, Core: p.links.Self.Core(), Cell: b.Cell}
			reports = append(reports, unserved{b.ID, since, t})
		}
		if !wasOpen && (m.Lasting || m.Afresh) && b.traffic != nil && min(b.traffic.voiceAt, b.heardAt) > from.Add(-inCall) {
			since := from
			if m.Lasting || b.heardAt < from.Add(m.Length) { // the leader may have missed the edge while its calls went on
				since = max(from, b.heardAt)
			}
			report(session.SymptomEdgeDown, since, true)
		}
		if m.Length >= shortestOutage && p.first(b) {
			report(session.SymptomUnserved, from, m.Lasting)
		}
	}
	lost.reports = reports
	if m.Lasting {
		lost.open = append(lost.open, m.Radio)
	}
}

// reportUnserved returns when to call it again.
func (p *Path) reportUnserved() mono.Time {
	lost := &p.lostEdges
	if len(lost.reports) == 0 {
		lost.reports = nil
		return mono.Never
	}
	if p.now() >= lost.dueAt {
		some := lost.reports[:min(len(lost.reports), unservedAtOnce)]
		for _, r := range some {
			r.Ago = p.now().Sub(r.from)
			p.control.Troubled(r.id, &r.Trouble)
		}
		lost.reports, lost.dueAt = lost.reports[len(some):], p.now().Add(unservedEvery)
	}
	return lost.dueAt
}
