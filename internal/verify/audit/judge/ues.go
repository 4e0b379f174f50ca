package judge

import (
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	// unbilledByEdge is how much of a UE's downlink an edge takes with it when it loses its memory.
	unbilledByEdge = 600 * time.Millisecond
	// edgeAwaited is how long a UE that turns up at another edge waits for a dead one, before it is told to register afresh.
	edgeAwaited = 3 * time.Second
	// pagedFor is how long a packet waits for an idle UE.
	pagedFor = 8 * time.Second
)

// sharedWithUEs lists the rules that hold for standard UEs too. Their cases are counted apart.
var sharedWithUEs = []Rule{
	OneCorePerEpoch, HomeAgrees, ReceiverFences, SameSession, RightPacket, SessionSurvives, NotStranded, NotOverbilled, NotUnderbilled,
	BitesInTime, BalanceAddsUp, CreditBinds, CreditLasts, ArrivesOnce, CallsSurvive, AttachesEnd, AllAnswer,
}

// ForUEs returns the name under which a rule counts the cases of standard UEs.
func (r Rule) ForUEs() Rule {
	if !slices.Contains(sharedWithUEs, r) {
		return r
	}
	_, aspect, _ := strings.Cut(string(r), "/")
	return Rule("standard_ue/" + aspect)
}

func forUEs(rules []Rule) (theirs []Rule) {
	for _, r := range rules {
		if r.ForUEs() != r {
			theirs = append(theirs, r.ForUEs())
		}
	}
	return theirs
}

func withUEs(rules ...Rule) []Rule { return append(rules, forUEs(rules)...) }

// ueSessions checks that a UE kept its session through each move, and that its bills name an address that it had.
func (c *court) ueSessions(l *life) {
	held := map[session.Address]bool{}
	for _, e := range l.attaches {
		held[e.Address] = true
	}
	var attached, asked bool
	var born, served time.Duration // when the session began, and when a packet last passed
	for _, e := range l.events {
		switch e.Kind {
		case record.Attach, record.Detach:
			asked = true
		case record.Attached:
			attached, asked, born, served = true, false, e.At, e.At
			c.hold(EdgesConform, true, e, "")
		case record.Uplink, record.Downlink:
			served = e.At
		case record.Moved:
			if attached {
				c.hold(SessionSurvives, true, e, "")
				c.hold(EdgesConform, true, e, "")
				c.Figures[moveFigure(e)]++
			}
		case record.Ended:
			excused := asked || l.Bytes > 0 && e.Registered || l.denied(span{born - outageLimit, e.At}) || c.outlivedItsEdge(l, span{served - overtaken, e.At})
			c.hold(SessionSurvives, excused, e, "its session ended unasked: %s", e.Text)
			attached = false
		case record.Bill:
			c.hold(SameSession, held[e.Address], e, "a bill gives it the address %v, which it never had", e.Address)
		}
	}
}

func moveFigure(e *record.Event) string {
	switch {
	case e.Abrupt:
		return "UEs' moves with a lost radio link"
	case e.Resumed:
		return "UEs' idle moves"
	}
	return "UEs' handovers"
}

// denied reports whether the operator forbade the subscriber all service at some time of s. A UE is then told that its session has ended.
func (l *life) denied(s span) bool {
	changes := l.of(record.Change)
	for i, e := range changes {
		if e.NoVoice && e.NoData && e.Since <= s.until && (i+1 == len(changes) || changes[i+1].At >= s.from) {
			return true
		}
	}
	return false
}

// deregisteredUntold reports whether a UE's session had been ended at some time by a bar or a deletion. One that is idle
// learns of that only when it next connects, and no packet of its may pass in between.
func (l *life) deregisteredUntold(attached *record.Event, at time.Duration) bool {
	if !l.Standard || !l.denied(span{attached.At, at}) {
		return false
	}
	for _, e := range l.of(record.Uplink, record.Downlink, record.Ended) {
		if e.At > at {
			return e.Kind == record.Ended
		}
	}
	return true
}

// outlivedItsEdge reports whether a UE's context was out of reach during s: its edge lost its memory, or stayed dead or cut off while the UE moved to another.
func (c *court) outlivedItsEdge(l *life, s span) bool {
	return slices.ContainsFunc(c.faults, func(f Fault) bool {
		gone := f.Kind == EdgeLost || (f.Kind == EdgeDown || f.Kind == Cut) && f.until-f.from > edgeAwaited && !c.stays(l, span{f.from - overlap, f.until})
		return gone && f.meets(s) && c.mayHaveContext(l, f.Core, span{s.from - overlap, f.until})
	})
}

// mayHaveContext reports whether a core's edge may have got a UE during s. An idle UE's context follows the plan, even one that is wrong.
func (c *court) mayHaveContext(l *life, core session.CoreID, s span) bool {
	return c.covered(l, core, s) || slices.ContainsFunc(c.covers[l.Cell], func(e *record.Event) bool { return e.Announced == core && s.meets(span{e.At, e.At}) })
}

func (c *court) lostItsEdge(l *life) bool {
	return l.Standard && len(c.unaware(l)) > 0
}

// unaware returns the times from the loss of a UE's context until its first packet after that edge was back, by which it learns of that.
func (c *court) unaware(l *life) (spans []span) {
	for _, f := range c.faults {
		if f.Kind != EdgeLost {
			continue
		}
		silent := l.silentAround(f)
		for _, e := range l.of(record.Lost) {
			if e.Text == string(record.Uplink) && e.At > f.until {
				silent.until = min(silent.until, max(e.Since, f.until))
			}
		}
		if c.mayHaveContext(l, f.Core, span{silent.from - overlap, f.until}) {
			spans = append(spans, span{f.from, silent.until})
		}
	}
	return spans
}

// silentAround returns the time from a UE's last word before a fault until its first after it.
func (l *life) silentAround(f Fault) span {
	silent := span{0, never - mending}
	for _, e := range l.of(record.Uplink, record.Attached) {
		if e.At > f.until {
			silent.until = min(silent.until, e.At)
		} else if e.At < f.from {
			silent.from = e.At
		}
	}
	return silent
}

// unpaged returns the times at which a packet for a UE may wait in vain, because the edge with its context fails before the last page.
// After that edge has lost its memory, nobody can page the UE until it next sends.
func (c *court) unpaged(l *life) (excused []span) {
	for _, f := range c.faults {
		silent := l.silentAround(f)
		if !f.stops(l) || !c.mayHaveContext(l, f.Core, span{silent.from - overlap, f.until}) {
			continue
		}
		if f.Kind != EdgeLost {
			silent.until = f.until
		}
		excused = append(excused, span{max(f.from-pagedFor, silent.from), silent.until + mending})
	}
	return excused
}

// lostWithEdge returns the bytes of a run that an edge had just sent to a UE when it lost its memory.
func (c *court) lostWithEdge(run *record.Event) (bytes int64) {
	receiver := c.lives[run.Phone]
	if run.Kind == record.Uplink || run.Text == string(record.Uplink) {
		if run.Partner == run.Phone {
			return 0
		}
		receiver = c.lives[run.Partner]
	}
	for _, f := range c.faults {
		if f.Kind == EdgeLost && receiver.Standard && c.carries(f, receiver) {
			bytes += within(run, span{f.from - unbilledByEdge, f.from + noteError})
		}
	}
	return bytes
}

// ueReachable checks that a steady UE's data, idle or not, was never lost for longer than outageLimit on end.
func (c *court) ueReachable(l *life) {
	if !l.steady() || l.Partner != l.Phone {
		return
	}
	for _, direction := range []record.Kind{record.Uplink, record.Downlink} {
		since := never
		for _, e := range l.of(direction, record.Lost) {
			switch {
			case e.Voice:
			case e.Kind == direction:
				since = never
				c.hold(NotStranded, true, e, "")
			case e.Text == string(direction):
				since = min(since, e.Since)
				s := span{since, e.At}
				excused := c.mute(s, l)
				if direction == record.Downlink {
					excused = append(excused, c.unpaged(l)...)
				} else {
					excused = append(excused, c.unaware(l)...)
				}
				c.hold(NotStranded, longest(s, excused) <= outageLimit, e, "all its %s data has been lost for %v", direction, e.At-since)
			}
		}
	}
}
