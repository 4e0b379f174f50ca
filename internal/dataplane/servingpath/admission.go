package servingpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
)

const (
	// A replica is full when its loop has fallen behind.
	fullFor    = time.Second
	loadWindow = 100 * time.Millisecond
	// With fewer voice frames than leastFrames in a window, it is busy with something that refusing calls would not cure.
	leastFrames = 20_000 / session.Slices
	// Calls are let in no faster than the load can be measured.
	admitEvery = 500 * time.Microsecond
	admitBurst = time.Second
	// callPause is the silence after which voice is a new call.
	callPause = 5 * time.Second
)

// admission refuses new calls at a replica that is full, so that the calls which it has do not all suffer.
type admission struct {
	since     mono.Time // when this window began
	frames    int
	behind    bool
	fullUntil mono.Time
	starts    flow.Rate
}

// Worked notes whether a turn began late.
func (p *Path) Worked(late bool) {
	a := &p.admission
	a.behind = a.behind || late
	window := p.now().Sub(a.since)
	if window < loadWindow {
		return
	}
	if a.frames >= leastFrames && a.behind {
		a.fullUntil = p.now().Add(fullFor)
	}
	a.since, a.frames, a.behind = p.now(), 0, false
}

// admits reports whether to carry a voice frame. A call that comes from another core or replica is not a new one.
func (p *Path) admits(b *bearer) bool {
	a, t := &p.admission, b.traffic
	begun := p.within(callPause, max(t.voiceAt, t.calledAt)) || b.Source != 0 && p.within(callPause, b.wokeAt)
	if begun || p.now() >= a.fullUntil && a.starts.Allows(p.now(), admitEvery, admitBurst) {
		a.frames++
		return true
	}
	p.counts.Add(stats.Full)
	return false
}
