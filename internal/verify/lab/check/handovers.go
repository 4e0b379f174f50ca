package check

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// limbo is how long a phone in mid-handover may go unserved by a working core that ought to serve it.
const limbo = 5 * time.Second

// isOnlyLate tells a wait that missed its deadline, and ended, from one that might never have.
func (l *life) isOnlyLate(wait period) bool {
	const longest = 15 * time.Second
	return wait.length() <= longest && wait.Until < l.world.finish
}

// judgeMoves counts the moves that the phone had to make, and how they ended.
func (l *life) judgeMoves() {
	for move := range l.each(history.Move) {
		l.out.noteMove(move, l.world)
		stay, ok := l.stayOn(move.Core, period{move.At, max(move.Until, move.At+1)})
		if !ok {
			continue
		}
		t := l.transferFrom(stay)
		committed := t != nil && t.completed()
		done := committed && l.shown(t, move)
		if t != nil && t.forced || !done && (move.Until > l.world.end || l.covers[move.Core].has(move.Until.Add(farewell))) {
			continue // another move accounts for it, or the old core's cover never ended
		}
		right, entitled := l.entitled.at(max(move.At, stay.From))
		served := l.servedAfter(stay)
		if !entitled || right.Until < min(served, move.Until) {
			continue
		}
		if committed && !done && right.Until < move.Until.Add(history.ProbedWithin) {
			continue // it lost its right before it could be paged
		}
		served = min(served, right.Until)
		f := l.figures()
		f.Handovers.Due++
		f.Storms[move.Move] = max(f.Storms[move.Move], served.Sub(move.At))
		if done {
			f.Handovers.Completed++
			if t.arrived.Resumed {
				f.Handovers.Resumed++
			}
		}
		if t != nil {
			t.forced = true
		} else {
			// The phone never noticed, or its session ended: it stopped using the core when the cover did, at the latest.
			l.transfers = append(l.transfers, transfer{period: period{min(stay.Until, move.Until), served}, from: stay.began, forced: true})
		}
	}
}

// stayOn returns the phone's tenure of a core that it still had to get away from
// during the window: the first that ended in a handover, or else the last.
func (l *life) stayOn(core session.CoreID, window period) (found tenure, ok bool) {
	for _, t := range l.tenures {
		if t.core == core && t.From < window.Until && l.servedAfter(t) > window.From {
			found, ok = t, true
			if out := l.transferFrom(t); out != nil && out.completed() && !out.forced {
				break
			}
		}
	}
	return found, ok
}

// servedAfter returns when the next tenure began, or else when the record ended.
func (l *life) servedAfter(t tenure) mono.Time {
	if i := slices.IndexFunc(l.tenures, func(u tenure) bool { return u.began == t.began }); i+1 < len(l.tenures) {
		return l.tenures[i+1].From
	}
	return l.world.finish
}

func (l *life) transferFrom(t tenure) *transfer {
	if i := slices.IndexFunc(l.transfers, func(u transfer) bool { return u.from == t.began }); i >= 0 {
		return &l.transfers[i]
	}
	return nil
}

// seenServed returns when packets show that a standard UE had service during a transfer. Its arrival is only an edge's note, which can
// come late or never. A packet under the epoch that it was released for ends the wait, and any other shows only its own moment.
func (l *life) seenServed(t *transfer) periods {
	var seen []period
	for _, e := range l.events {
		if !l.standard() || e.Kind != history.Down && e.Kind != history.Served || e.At < t.From {
			continue
		}
		first := e.At
		if e.Kind == history.Down {
			first = e.Since
		}
		switch {
		case t.ticket == nil:
			seen = append(seen, period{first, first + 1}, period{e.At, e.At + 1})
		case e.Epoch >= t.ticket.NextEpoch:
			seen = append(seen, period{first, forever})
		}
	}
	return unite(seen)
}

// judgeHandovers measures interruptions and judges atomic_handover.
func (l *life) judgeHandovers() {
	promise := &l.out.Promises.AtomicHandover
	for i := range l.transfers {
		t := &l.transfers[i]
		right, entitled := l.entitled.at(t.From)
		if !t.isHandover() || t.arrived == nil && !entitled {
			continue
		}
		wait := t.period
		if t.arrived == nil {
			wait.Until = min(wait.Until, right.Until)
		}
		l.figures().Interruption.Add(wait.length())
		step := l.out.step(t.From)
		step.Handovers++
		if t.arrived != nil && t.arrived.Resumed {
			step.Resumed++
		}

		promise.Checked++
		stuck := l.owned(t.period, func(r *reach) periods { return r.bound }).and(l.entitled).and(l.seenServed(t).not()).longest()
		switch from := l.world.name(t.source()); {
		case t.ticket != nil && t.arrived != nil && t.arrived.Epoch < t.ticket.NextEpoch:
			l.fail(promise, t.Until, "%s released it for epoch %d, but it was then served under %d", from, t.ticket.NextEpoch, t.arrived.Epoch)
		case t.lost && entitled && right.Until >= t.Until && t.length() < session.AddressLifetime:
			l.fail(promise, t.From, "its session was lost on leaving %s", from)
		case stuck.length() > limbo:
			if l.isOnlyLate(stuck) {
				promise.Late++
			}
			l.fail(promise, stuck.From, "after it left %s, nobody served it for %v although its owner was working and covered it", from, stuck.length())
		}
	}
}
