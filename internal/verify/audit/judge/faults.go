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
	// Crash: some node of a core lost its memory, and so the bytes that it had not saved.
	Crash FaultKind = "crash"
	// Hurt: any other fault of a minority of a core's nodes.
	Hurt FaultKind = "hurt"
)

const (
	// noteError is how far a fault's noted times may be from the true ones.
	noteError = time.Second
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
		if err != nil || h.Cores[core] == 0 || until < from || !slices.Contains([]FaultKind{Cut, Down, Crash, Hurt}, kind) {
			return nil, fmt.Errorf("%q is not: cut, down, crash or hurt, a core's name, and two Unix times", line)
		}
		faults = append(faults, Fault{kind, h.Cores[core], span{since(from), since(until)}})
	}
	return faults, nil
}

// excuses returns the times at which these phones may go without service during s: while
// a core that lately covered them, or any home or anchor, was cut off or down.
func (c *court) excuses(s span, phones ...*life) (excused []span) {
	for _, f := range c.faults {
		if (f.Kind == Cut || f.Kind == Down) && (slices.Contains(c.Grounds, f.Core) ||
			slices.ContainsFunc(phones, func(l *life) bool { return c.covered(l, f.Core, span{s.from - mending, s.until}) })) {
			excused = append(excused, span{f.from - noteError, f.until + mending})
		}
	}
	return excused
}

// covered reports whether a core came over the phone's cell during s, or was the last to before it.
func (c *court) covered(l *life, core session.CoreID, s span) bool {
	for _, e := range slices.Backward(c.covers[l.Cell]) {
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
