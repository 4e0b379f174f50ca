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
	// Gone: phones hear nothing of a core, since it is dead or paused or has lost its radios.
	Gone FaultKind = "gone"
	// Down: a core cannot work in some other way. It lacks a majority or processor time, or other cores cannot reach it.
	Down FaultKind = "down"
	// Crash: one node of a core lost its memory.
	Crash FaultKind = "crash"
	// Blackout: a majority of a core's nodes lost their memory at once.
	Blackout FaultKind = "blackout"
	// Stall: a node's datagrams to the phones were held up, so that they were heard later than they were sent.
	Stall FaultKind = "stall"
	// Hurt: any other fault of a minority of a core's nodes.
	Hurt FaultKind = "hurt"
	// Takeover: the active member of a core's edge is dead, paused or cut off. That excuses no silence.
	Takeover FaultKind = "takeover"
	// EdgeDown: both members are dead or paused. That excuses only standard UEs.
	EdgeDown FaultKind = "edge_down"
	// EdgeLost: the same, and its shared memory is gone too.
	EdgeLost FaultKind = "edge_lost"
)

// The operator's commands are noted like faults, and excuse nothing.
const (
	// Reshape: `baton apply` changed the core, and exited 0 in the end.
	Reshape FaultKind = "reshape"
	// Upgrade: `baton upgrade` took the core to another release, or finalised one.
	Upgrade       FaultKind = "upgrade"
	ReshapeFailed FaultKind = "reshape_failed"
	UpgradeFailed FaultKind = "upgrade_failed"
)

var faultKinds = []FaultKind{Cut, Gone, Down, Crash, Blackout, Stall, Hurt, Takeover, EdgeDown, EdgeLost, Reshape, Upgrade, ReshapeFailed, UpgradeFailed}

const (
	// noteError is how far a fault's noted times may be from the true ones.
	noteError = 100 * time.Millisecond
	// overlap is how long two cores cover a cell that moves.
	overlap = 2500 * time.Millisecond
	// lastCall is when, before a core's cover ends, its phones leave it whatever the next is like.
	lastCall = time.Second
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
		if err != nil || h.Cores[core] == 0 || until < from || !slices.Contains(faultKinds, kind) {
			return nil, fmt.Errorf("%q is not one of %v, a core's name, and two Unix times", line, faultKinds)
		}
		faults = append(faults, Fault{kind, h.Cores[core], span{since(from), since(until)}})
	}
	return faults, nil
}

func (f Fault) stopsCore() bool { return f.Kind == Cut || f.Kind == Gone || f.Kind == Down }

// stops is stopsCore for one phone. A standard UE needs the core's edge too.
func (f Fault) stops(l *life) bool {
	return f.stopsCore() || l.Standard && (f.Kind == EdgeDown || f.Kind == EdgeLost)
}

// mended is the fault and the time that service may take to return.
func (f Fault) mended() span { return span{f.from - noteError, f.until + mending} }

// unreachable returns the times during s at which the phone's own home, or a core that
// lately covered it, was cut off or down, and a grace after each. It may then be unable to attach, move or hear of a change.
func (c *court) unreachable(s span, l *life, grace time.Duration) (excused []span) {
	for _, f := range c.faults {
		if f.stops(l) && (l.homedAt(f.Core, s) || c.covered(l, f.Core, span{s.from - mending, s.until})) {
			excused = append(excused, span{f.from - noteError, f.until + grace})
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
		case !f.stops(l):
		case f.Kind == Gone && !l.Standard && f.Core != l.Core && !l.anchoredAt(f.Core, s) && c.alone(f):
			excused = append(excused, c.coveredOnlyBy(f, l)...)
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

// alone reports whether every other core worked during a fault.
func (c *court) alone(f Fault) bool {
	return !slices.ContainsFunc(c.faults, func(other Fault) bool {
		return other.Core != f.Core && other.stopsCore() && other.mended().meets(f.span)
	})
}

func (s span) meets(other span) bool { return s.from <= other.until && other.from <= s.until }

// coveredOnlyBy returns the times at which a core that had gone left the phone with no other, and the time to mend that.
// A phone that another core covers must go there, or stay there.
func (c *court) coveredOnlyBy(f Fault, l *life) (excused []span) {
	covers, x := c.covers[l.Cell], f.mended()
	for i, e := range covers {
		only := span{e.At, x.until}
		if i > 0 && !e.Abrupt {
			only.from += overlap - lastCall
		}
		if i+1 < len(covers) {
			only.until = covers[i+1].At
		}
		if e.Core == f.Core && only.meets(x) {
			excused = append(excused, span{max(only.from, x.from), min(only.until+mending, x.until)})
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

// mostInASecond returns how much of any one second the spans cover. They are in the order of their ends, and may overlap.
func mostInASecond(spans []span) (most time.Duration) {
	for i, last := range spans {
		var covered time.Duration
		edge := last.until
		for ; i >= 0 && spans[i].until > last.until-time.Second; i-- {
			from := max(spans[i].from, last.until-time.Second)
			covered += max(min(spans[i].until, edge)-from, 0)
			edge = min(edge, from)
		}
		most = max(most, covered)
	}
	return most
}
