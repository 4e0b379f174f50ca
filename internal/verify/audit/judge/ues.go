package judge

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	// unbilledByEdge is how much of a UE's downlink an edge takes with it when it loses its memory.
	unbilledByEdge = 600 * time.Millisecond
	// unbilledByTakeover is how much its successor takes off the bill, since it cannot know whether that has left.
	unbilledByTakeover = 5 * time.Millisecond
	// edgeAwaited is how long a UE that turns up at another edge waits for a dead one, before it is told to register afresh.
	edgeAwaited = 3 * time.Second
	// copiedWithin is how long after its announcement the target edge of a move has a copy of each UE.
	copiedWithin = 2 * time.Second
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
			c.hold(AssociationLasts, true, e, "")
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
			excused := asked || e.Registered && c.mayBeSpent(l, e.At) || l.denied(span{born - outageLimit, e.At}) || c.outlivedItsEdge(l, born, span{served - overtaken, e.At})
			c.hold(SessionSurvives, excused, e, "its session ended unasked: %s", e.Text)
			attached = false
		case record.Bill:
			c.hold(SameSession, held[e.Address], e, "a bill gives it the address %v, which it never had", e.Address)
		}
	}
}

// associationLost allows that only when both members of the edge have lost their memory.
func (c *court) associationLost(e *record.Event) {
	forgotten := func(f Fault) bool {
		return f.Kind == EdgeLost && f.Core == e.Core && f.mended().meets(span{e.At, e.At})
	}
	c.hold(AssociationLasts, slices.ContainsFunc(c.faults, forgotten), e, "the gNB at core %d lost its association", e.Core)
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
	return l.during(s, func(change *record.Event) bool { return change.NoVoice && change.NoData })
}

// during reports whether a change of some sort may have been the subscriber's latest at some time of s.
func (l *life) during(s span, is func(change *record.Event) bool) bool {
	changes := l.of(record.Change)
	for i, e := range changes {
		if is(e) && e.Since <= s.until && (i+1 == len(changes) || changes[i+1].At >= s.from) {
			return true
		}
	}
	return false
}

// mayBeSpent reports whether a prepaid UE may have had too little credit for a full-size packet each way at some time.
// A top-up takes a while to reach its core, and the credit for lost packets to come back.
func (c *court) mayBeSpent(l *life, at time.Duration) bool {
	left := l.Bytes
	for _, e := range l.of(record.Change, record.Uplink, record.Downlink, record.Untaken, record.Lost) {
		switch settled := e.At < at-outageLimit; {
		case cmp.Or(e.Since, e.At) > at:
		case e.Kind == record.Change && settled:
			left += e.Bytes
		case e.Kind == record.Lost && !settled:
			left -= int64(e.Units) * session.MTU
		case e.Kind != record.Change && e.Kind != record.Lost:
			left -= e.Bytes
		}
	}
	return l.Bytes > 0 && left-c.mostHeld(l, at) < 2*session.MTU
}

// outlivedItsEdge reports whether a UE's context was out of reach during s, with no rescue due: its edge lost its memory,
// or stayed dead or cut off while the UE moved to another. born is when its session began.
func (c *court) outlivedItsEdge(l *life, born time.Duration, s span) bool {
	return slices.ContainsFunc(c.faults, func(f Fault) bool {
		gone := f.Kind == EdgeLost || (f.Kind == EdgeDown || f.Kind == Cut) && f.until-f.from > edgeAwaited && !c.stays(l, span{f.from - overlap, f.until})
		return gone && f.meets(s) && c.covered(l, f.Core, span{s.from - overlap, f.until}) && !c.rescueDue(l, f, span{born, s.until})
	})
}

// rescueDue reports whether a session ended at the target of a move that had been announced before its edge failed.
func (c *court) rescueDue(l *life, f Fault, lasted span) bool {
	covers := slices.DeleteFunc(slices.Clone(c.covers[l.Cell]), func(e *record.Event) bool { return e.At > lasted.until })
	if len(covers) < 2 {
		return false
	}
	source, move := covers[len(covers)-2], covers[len(covers)-1]
	copied := max(move.Since, lasted.from) + copiedWithin
	return source.Core == f.Core && move.Announced == move.Core && copied < f.from && !slices.ContainsFunc(c.faults, func(other Fault) bool {
		return other != f && other.stops(l) && other.mended().meets(span{move.Since, lasted.until})
	})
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
		if c.covered(l, f.Core, span{silent.from - overlap, f.until}) {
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

// ueThatTook returns the standard UE that took a run, or nil.
func (c *court) ueThatTook(run *record.Event) *life {
	receiver := c.lives[run.Phone]
	if run.Kind == record.Uplink || run.Text == string(record.Uplink) {
		if run.Partner == run.Phone {
			return nil
		}
		receiver = c.lives[run.Partner]
	}
	if !receiver.Standard {
		return nil
	}
	return receiver
}

// lostWithEdge returns the bytes of a run that an edge had just sent to a UE when it lost its memory.
func (c *court) lostWithEdge(run *record.Event) (bytes int64) {
	receiver := c.ueThatTook(run)
	for _, f := range c.faults {
		if receiver != nil && f.Kind == EdgeLost && c.carries(f, receiver) {
			bytes += within(run, span{f.from - unbilledByEdge, f.from + noteError})
		}
	}
	return bytes
}

// lostInTakeovers returns the bytes of some runs that successors may take off the bill.
// A takeover's silence splits a run, so each counts once for a UE's voice and once for its data.
func (c *court) lostInTakeovers(runs ...*record.Event) (bytes int64) {
	type flow struct {
		to    *life
		voice bool
	}
	for _, f := range c.faults {
		if f.Kind != Takeover && f.Kind != EdgeDown {
			continue
		}
		most := map[flow]int64{}
		for _, run := range runs {
			this := flow{c.ueThatTook(run), run.Voice}
			if this.to != nil && (span{run.Since, run.At}).meets(span{f.from - noteError, f.from + noteError}) && c.carries(f, this.to) {
				most[this] = max(most[this], wholePackets(run, unbilledByTakeover))
			}
		}
		for _, allowed := range most {
			bytes += allowed
		}
	}
	return bytes
}

// wholePackets returns the most bytes that a run has in a short time, rounded up to a packet.
func wholePackets(run *record.Event, d time.Duration) int64 {
	largest := int64(session.MTU)
	if run.Voice {
		largest = run.Bytes / int64(max(run.Units, 1))
	}
	packets := 1 + int64(run.Units)*int64(d)/int64(run.At-run.Since+frameEvery)
	return min(packets*largest, run.Bytes)
}

// ueReachable checks that a steady UE's data, idle or not, was never lost for longer than outageLimit on end.
// A packet whose own loss a fault allows says nothing of the time before that fault, or after it.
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
				s := span{min(since, e.Since), e.At}
				excused := c.mute(s, l)
				if direction == record.Uplink {
					excused = append(excused, c.unaware(l)...)
				}
				if longest(span{e.Since, e.At + 1}, excused) <= 0 {
					continue
				}
				since = s.from
				c.hold(NotStranded, longest(s, excused) <= outageLimit, e, "all its %s data has been lost for %v", direction, e.At-since)
			}
		}
	}
}
