package check

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

const (
	// refuseAfter is how long into a cut-off a core may still attach phones and start handovers.
	refuseAfter = 2 * time.Second
	// A cut-off core must acknowledge a record within patience, or lossyPatience where datagrams are lost.
	patience      = 2 * time.Second
	lossyPatience = 5 * time.Second
	// farewell is how long before a cover ends a phone may give up a core that cannot hand it over.
	farewell = 2 * time.Second
)

// judgeCutOff judges cut_off. The silences are those of the phone's call.
func (l *life) judgeCutOff(silences []period) {
	l.judgeRefusals()
	l.judgeExpiry()
	l.judgeAcknowledgements()
	if l.partner != nil && len(silences) > 0 {
		l.judgeOnBoardCall(silences)
	}
}

// judgeRefusals judges every attach and handover that a cut-off core made or turned down.
func (l *life) judgeRefusals() {
	promise := &l.out.Promises.CutOff
	judge := func(core session.CoreID, at mono.Time, did string) {
		if cut, ok := l.reach(core).cutOff.at(at); ok {
			promise.Checked++
			if at > cut.From.Add(refuseAfter+l.transit(core)) {
				l.fail(promise, at, "%s %s, %v after it was cut off from %s", l.world.name(core), did, at.Sub(cut.From), l.world.name(l.Home))
			}
		}
	}
	for _, t := range l.tenures {
		if t.began.Kind == history.Attached {
			judge(t.core, t.From, "attached it")
		} else if t.began.Resumed {
			judge(t.core, t.From, "resumed its session")
		}
	}
	for _, t := range l.transfers {
		if t.released != nil {
			judge(t.source(), t.released.At, "handed it over")
		}
	}
	for e := range l.each(history.Left) {
		if e.Renounced {
			judge(e.Target, e.At, "offered it a grant")
		}
	}
	for e := range l.each(history.Refused) {
		// A refusal before the phone has a key does not say who sent it.
		for core, covered := range l.covers {
			if (e.Node == 0 || e.Node.Core() == core) && covered.has(e.At) && l.reach(core).cutOff.has(e.At) {
				promise.Checked++
				break
			}
		}
	}
}

// throughAnEdge is how long a core's last packet may take through an edge's turn and its mirror's commit.
const throughAnEdge = 30 * time.Millisecond

// judgeExpiry judges every cut-off of one of the phone's owners that outlasted the lease.
func (l *life) judgeExpiry() {
	promise := &l.out.Promises.CutOff
	var judged []session.CoreID
	for _, o := range l.owners {
		if slices.Contains(judged, o.core) {
			continue
		}
		judged = append(judged, o.core)
		for _, cut := range l.reach(o.core).cutOff {
			lease := slices.Max(l.world.leases(period{cut.From, cut.From}))
			expired := period{cut.From.Add(lease + l.transit(o.core)), cut.Until}
			if l.standard() {
				expired.From = expired.From.Add(throughAnEdge)
			}
			if len(l.ownedBy(o.core).overlapping(expired)) == 0 {
				continue
			}
			promise.Checked++
			i := slices.IndexFunc(l.answers, func(a answer) bool { return a.core == o.core && (expired.has(a.first) || expired.has(a.last)) })
			if i >= 0 {
				at := min(l.answers[i].last, expired.Until)
				l.fail(promise, at, "%s still served it %v after it was cut off from %s; the lease is %v",
					l.world.name(o.core), at.Sub(cut.From), l.world.name(l.Home), lease)
			}
		}
	}
}

func (l *life) ownedBy(core session.CoreID) periods {
	var found []period
	for _, o := range l.owners {
		if o.core == core {
			found = append(found, o.period)
		}
	}
	return unite(found)
}

// owedBy returns when a core had to serve the phone, cut off or not.
func (l *life) owedBy(core session.CoreID) periods {
	covered := l.covers[core].prolonged(-farewell)
	return l.ownedBy(core).and(covered).and(l.entitled).and(l.reach(core).bound).within(period{dawn, l.world.finish})
}

// judgeAcknowledgements judges every record that was submitted to a cut-off core within its lease.
func (l *life) judgeAcknowledgements() {
	promise, limit := &l.out.Promises.CutOff, patience
	if l.world.lossy {
		limit = lossyPatience
	}
	for _, o := range l.owners {
		cuts := l.reach(o.core).cutOff.within(o.period)
		if len(cuts) == 0 {
			continue
		}
		owed := l.owedBy(o.core)
		for e := range l.each(history.Submit) {
			wait := period{e.At, e.At.Add(limit + 2*l.transit(o.core))}
			if !cuts.has(e.At) || !owed.spans(wait) {
				continue
			}
			promise.Checked++
			if !slices.ContainsFunc(l.events, func(s *history.Event) bool {
				return s.Kind == history.Saved && s.Record == e.Record && s.At <= wait.Until
			}) {
				l.fail(promise, e.At, "%s, cut off but within its lease, did not acknowledge a record in %v", l.world.name(o.core), limit)
			}
		}
	}
}

// judgeOnBoardCall judges a local call in each cut-off of a core that held both its phones.
func (l *life) judgeOnBoardCall(silences []period) {
	promise := &l.out.Promises.CutOff
	for _, o := range l.owners {
		cuts := unite(l.reach(o.core).cutOff, l.partner.reach(o.core).cutOff).within(o.period)
		if len(cuts) == 0 {
			continue
		}
		for _, owed := range cuts.and(l.owedBy(o.core)).and(l.partner.owedBy(o.core)) {
			promise.Checked++
			i := slices.IndexFunc(silences, func(s period) bool { return min(s.Until, owed.Until).Sub(max(s.From, owed.From)) > history.DropSilence })
			if i >= 0 {
				l.fail(promise, silences[i].From, "%s, cut off but within its lease, left its on-board call silent for %v", l.world.name(o.core), silences[i].length())
			}
		}
	}
}
