package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
)

const (
	// A replica is full when its packet loop has worked for fullPercent of a loadWindow.
	// The rest is for a dead sibling's calls, which add half as many again.
	fullPercent = 60
	loadWindow  = 100 * time.Millisecond
	// With fewer voice frames than leastFrames in a window, it is busy with something that refusing calls would not cure.
	leastFrames = 20_000
	// Calls are let in no faster than the load can be measured.
	admitEvery = 500 * time.Microsecond
	admitBurst = time.Second
	// callPause is the silence after which voice is a new call.
	callPause = 5 * time.Second
)

// admission refuses new calls at a replica that is full, so that the calls which it has do not all suffer.
type admission struct {
	since  mono.Time // when this window began
	worked time.Duration
	frames int
	full   bool // in the last window
	starts flow.Rate
}

// Worked notes how long a turn of the packet loop took.
func (p *Path) Worked(turn time.Duration) {
	a := &p.admission
	a.worked += turn
	window := p.now().Sub(a.since)
	if window >= loadWindow {
		a.full = a.frames >= leastFrames && a.worked >= window/100*fullPercent
		a.since, a.worked, a.frames = p.now(), 0, 0
	}
}

// admits reports whether to carry a voice frame. A call that comes from another core or replica is not a new one.
func (p *Path) admits(b *bearer) bool {
	a, t := &p.admission, b.traffic
	begun := p.within(callPause, max(t.voiceAt, t.calledAt)) || b.Source != 0 && p.within(callPause, b.wokeAt)
	if begun || !a.full && a.starts.Allows(p.now(), admitEvery, admitBurst) {
		a.frames++
		return true
	}
	p.counts.Add(stats.Full)
	return false
}
