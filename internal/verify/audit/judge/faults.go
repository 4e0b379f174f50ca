package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// FaultKind says what a fault excuses. A fault of a minority of a shard excuses no silence.
type FaultKind string

// The kinds of fault.
const (
	// Cut: a plane has no way to or from any ground core, and its phones still reach it.
	Cut FaultKind = "cut"
	// Down: a core lacks a majority, or phones or other cores cannot reach it.
	Down FaultKind = "down"
	// Crash: one node of a core lost its memory.
	Crash FaultKind = "crash"
	// Blackout: a majority of a core's nodes lost their memory at once.
	Blackout FaultKind = "blackout"
	// Stall: a node's datagrams to the phones were held up, so that they were heard later than they were sent.
	Stall FaultKind = "stall"
	// Hurt: any other fault of a minority of a core's nodes.
	Hurt FaultKind = "hurt"
)

const (
	// noteError is how far a fault's noted times may be from the true ones.
	noteError = 100 * time.Millisecond
	// overlap is how long two cores cover a cell that moves.
	overlap = 2500 * time.Millisecond
	// mending is how long service may take to return after a fault.
	mending = 5 * time.Second
)

// Fault is something that was done to the federation.
type Fault struct {
	Kind FaultKind
	Core session.CoreID
	span
}

type span struct{ from, until time.Duration }

// ParseFaults reads lines of "KIND CORE FROM UNTIL", with the times in Unix seconds.
func ParseFaults(h record.Header, text string) (faults []Fault, err error) {
	since := func(unix float64) time.Duration { return time.UnixMilli(int64(unix * 1000)).Sub(h.Start) }
	for line := range strings.Lines(text) {
		var kind FaultKind
		var core string
		var from, until float64
		_, err := fmt.Sscan(line, &kind, &core, &from, &until)
		if err != nil || h.Cores[core] == 0 || until < from || !slices.Contains([]FaultKind{Cut, Down, Crash, Blackout, Stall, Hurt}, kind) {
			return nil, fmt.Errorf("%q is not: cut, down, crash, blackout, stall or hurt, a core's name, and two Unix times", line)
		}
		faults = append(faults, Fault{kind, h.Cores[core], span{since(from), since(until)}})
	}
	return faults, nil
}

func (f Fault) stopsCore() bool { return f.Kind == Cut || f.Kind == Down }

// mended is the fault and the time that service may take to return.
func (f Fault) mended() span { return span{f.from - noteError, f.until + mending} }

// unreachable returns the times during s at which the phone's own home, or a core that
// lately covered it, was cut off or down. It may then be unable to attach, move or hear of a change.
func (c *court) unreachable(s span, l *life) (excused []span) {
	for _, f := range c.faults {
		if f.stopsCore() && (f.Core == l.Core || c.covered(l, f.Core, span{s.from - mending, s.until})) {
			excused = append(excused, f.mended())
		}
	}
	return excused
}

// unserved returns the times during s at which the phone may carry no packet. Its own anchor or a core
// that lately covered it was cut off or down. Or its home was, and it had to move, or its lease ran out.
func (c *court) unserved(s span, l *life) (excused []span) {
	for _, f := range c.faults {
		x := f.mended()
		switch {
		case !f.stopsCore():
		case l.anchoredAt(f.Core, s) || c.covered(l, f.Core, span{s.from - mending, s.until}):
			excused = append(excused, x)
		case f.Core == l.Core:
			stops := f.from + c.Lease - leaseMargin
			for _, move := range c.covers[l.Cell] {
				if move.At+overlap >= x.from {
					stops = min(stops, max(move.At, x.from))
				}
			}
			if stops < f.until+recentWord {
				excused = append(excused, span{stops, x.until})
			}
		}
	}
	return excused
}

// sentAt returns the earliest time at which a node may have sent the last record of a run.
func (c *court) sentAt(air *record.Event) time.Duration {
	for _, f := range c.faults {
		if f.Kind == Stall && f.Core == air.Node.Core() && f.from <= air.At && air.At <= f.until {
			return f.from
		}
	}
	return air.At
}

// carries reports whether the fault was of something that carried the phone's packets at the time.
func (c *court) carries(f Fault, l *life) bool {
	return l.anchoredAt(f.Core, f.span) || c.covered(l, f.Core, span{f.from - overlap - time.Second, f.until})
}

// anchoredAt reports whether the core was the anchor of one of the phone's sessions during s.
func (l *life) anchoredAt(core session.CoreID, s span) bool {
	return lastOrDuring(l.attaches, core, s)
}

// covered reports whether a core came over the phone's cell during s, or was the last to before it.
func (c *court) covered(l *life, core session.CoreID, s span) bool {
	return lastOrDuring(c.covers[l.Cell], core, s)
}

func lastOrDuring(events []*record.Event, core session.CoreID, s span) bool {
	for _, e := range slices.Backward(events) {
		if e.At <= s.until && e.Core == core {
			return true
		}
		if e.At <= s.from {
			break
		}
	}
	return false
}

// longest returns the longest stretch of s that no excuse covers.
func longest(s span, excused []span) (most time.Duration) {
	slices.SortFunc(excused, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, x := range excused {
		most = max(most, min(x.from, s.until)-s.from)
		s.from = max(s.from, x.until)
	}
	return max(most, s.until-s.from)
}
