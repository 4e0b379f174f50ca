package judge

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	silenceLimit = 300 * time.Millisecond
	frameEvery   = 20 * time.Millisecond
	// cutTakes is how long it may take to lay or lift the rules of a cut.
	cutTakes = 500 * time.Millisecond
	// recentWord is how long after its last word from the home a core may still attach and release.
	recentWord = 1500 * time.Millisecond
	// leaseMargin is how much of a lease may have gone when a cut begins.
	leaseMargin = 3 * time.Second
	saveLimit   = 2 * time.Second
	// dialLimit is how long after its attach a call may take to begin.
	dialLimit = time.Second
	// resumeLimit is how long a phone may take to find a core that has come with no overlap.
	resumeLimit = time.Second
	// attachLimit allows for a phone's own pauses between tries.
	attachLimit = 10 * time.Second
)

// cutOff judges what a core did to the phone while it had no way to the homes.
func (c *court) cutOff(l *life) {
	for _, f := range c.faults {
		if f.Kind != Cut {
			continue
		}
		from, until := f.from+cutTakes, f.until-cutTakes
		var place, waiting *record.Event
		for _, e := range l.events {
			inside := e.Node.Core() == f.Core && e.At > from+recentWord && e.At < until
			switch e.Kind {
			case record.Attached, record.Arrived, record.Left, record.Ended, record.Refused:
				if inside {
					guessed := e.Kind == record.Attached || e.Resumed || e.Kind == record.Left && e.Next != 0
					c.hold(CutOffRefuses, !guessed, e, "%s by node %v, %v into the cut", e.Kind, e.Node, e.At-f.from)
				}
				if e.Kind != record.Refused {
					place = e
				}
			case record.Downlink, record.Saved:
				if inside {
					c.hold(CutOffStops, e.At <= from+c.Lease, e, "%s by node %v, %v into the cut", e.Kind, e.Node, e.At-f.from)
				}
			case record.Submit:
				if e.At > from && e.At < min(f.from+c.Lease-leaseMargin, until)-saveLimit && waiting == nil &&
					place != nil && place.Kind != record.Left && place.Node.Core() == f.Core && c.stays(l, span{f.from - mending, e.At + saveLimit}) {
					waiting = e
				}
			}
		}
		if waiting != nil && l.steady() {
			saved := slices.ContainsFunc(l.of(record.Saved), func(e *record.Event) bool { return e.Record == waiting.Record && e.At-waiting.At <= saveLimit })
			c.hold(CutOffServes, saved, waiting, "record %d was not saved in time, though the lease had not ended", waiting.Record)
		}
	}
}

// onBoard checks that a cut-off core carried a call between two of its phones, until its lease ended or either had to move.
func (c *court) onBoard(l *life) {
	if l.Partner == l.Phone || !c.steadyCall(l) || len(l.attaches) == 0 || len(c.lives[l.Partner].attaches) == 0 {
		return
	}
	for _, f := range c.faults {
		s, together := span{f.from, min(f.from+c.Lease-leaseMargin, f.until)}, f.Kind == Cut
		for _, end := range []*life{l, c.lives[l.Partner]} {
			settled := span{f.from - overlap, f.from}
			together = together && c.covered(end, f.Core, settled) && c.stays(end, settled) && end.attaches[0].At < settled.from
			for _, e := range c.covers[end.Cell] {
				if e.At >= f.from {
					s.until = min(s.until, e.At)
				}
			}
		}
		if !together || !c.alone(f) {
			continue
		}
		var heard []span
		for _, run := range l.of(record.Downlink) {
			if run.Voice && run.Partner == l.Partner {
				heard = append(heard, span{run.Since, run.At + frameEvery})
			}
		}
		silence := longest(s, heard)
		c.hold(CutOffCarries, silence <= silenceLimit, l.Event, "its call with phone %d was silent for %v, in the cut at %v", l.Partner, silence, f.from)
	}
}

// stays reports whether no new core came over the phone during s.
func (c *court) stays(l *life, s span) bool {
	return !slices.ContainsFunc(c.covers[l.Cell], func(e *record.Event) bool { return e.At > s.from && e.At < s.until })
}

// steady reports whether the phone attached once, and was entitled to everything ever after.
func (l *life) steady() bool {
	return l.Bytes == 0 && len(l.of(record.Attach, record.Detach, record.Change)) == 1
}

// steadyCall reports whether the phone and its partner should have heard each other all the time.
func (c *court) steadyCall(l *life) bool { return l.Call && l.steady() && c.lives[l.Partner].steady() }

// mute returns the times at which the phone and its partner may be unable to exchange packets during s.
func (c *court) mute(s span, l *life) (excused []span) {
	for _, end := range []*life{l, c.lives[l.Partner]} {
		excused = append(excused, c.unserved(s, end)...)
		for _, e := range c.covers[end.Cell] {
			if e.Abrupt { // the phone had no core, through nobody's fault
				excused = append(excused, span{e.At - frameEvery, e.At + resumeLimit})
			}
		}
	}
	return excused
}

// losses counts the packets that steady phones lost. No promise bounds them.
func (c *court) losses(l *life) {
	if !l.steady() || !c.lives[l.Partner].steady() || len(l.attaches) == 0 {
		return
	}
	for _, run := range l.of(record.Lost) {
		s := span{run.Since, run.At + 1}
		switch {
		case run.Since < l.attaches[0].At+time.Second || longest(s, c.mute(s, l)) <= 0:
		case run.Voice:
			c.Figures["voice frames lost with no excuse"] += int64(run.Units)
		default:
			c.Figures["data packets lost with no excuse"] += int64(run.Units)
		}
	}
}

// calls measures every silence of a steady call, at its listeners, from when both have attached.
func (c *court) calls(l *life) {
	partner := c.lives[l.Partner]
	if !c.steadyCall(l) || len(l.attaches) == 0 || len(partner.attaches) == 0 {
		return
	}
	for _, kind := range []record.Kind{record.Uplink, record.Downlink} {
		heard := max(l.attaches[0].At, partner.attaches[0].At) + dialLimit
		for _, run := range append(l.of(kind), &record.Event{Phone: l.Phone, Voice: true, Since: c.rollCall, At: c.rollCall}) {
			if !run.Voice {
				continue
			}
			s := span{heard + frameEvery, run.Since}
			silence := longest(s, c.mute(s, l))
			c.most("longest unexcused silence, ms", silence.Milliseconds())
			c.hold(CallsSurvive, silence <= silenceLimit, run, "%s silent from %.3f s for %v", kind, s.from.Seconds(), s.until-s.from)
			c.silenceInCommand(run, s, silence)
			heard = run.At
		}
	}
}

// unanswerable returns the times at which the home that the SIM names was down. If the subscriber
// had been deleted when s began, any home counts: only all of them together can say that nobody has it.
func (c *court) unanswerable(s span, l *life) (excused []span) {
	deleted := false
	for _, e := range l.of(record.Change) {
		if e.Since <= s.from {
			deleted = e.Text == record.Delete
		}
	}
	for _, f := range c.faults {
		if f.stopsCore() && (f.Core == l.Core || deleted && c.homes[f.Core]) {
			excused = append(excused, f.mended())
		}
	}
	return excused
}

// attaches checks that each attach succeeds, is given up, or is refused for a reason that lies with the operator.
func (c *court) attaches(l *life) {
	var asked *record.Event
	for _, e := range l.of(record.Attach, record.Detach, record.Attached, record.Refused, record.End) {
		denied := e.Cause == session.CauseBarred || e.Cause == session.CauseUnknownSubscriber || e.Cause == session.CausePoolExhausted
		if e.Kind == record.Refused {
			if c.Figures["refusals: "+e.Cause.String()]++; !denied {
				continue
			}
		}
		if asked != nil {
			s := span{asked.At, e.At}
			c.hold(AttachesEnd, longest(s, append(c.unreachable(s, l, mending), c.unanswerable(s, l)...)) <= attachLimit, asked, "it waited %v to attach", e.At-asked.At)
		}
		if asked = nil; e.Kind == record.Attach {
			asked = e
		}
	}
}
