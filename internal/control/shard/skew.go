package shard

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// At the head of each log entry a leader logs any difference between its shard's time and a home's, so the
// entry's usage is dated by the home's clock even if this shard's has just stepped: see serving.SetSkew.

const (
	// Dates that are within skewToleranceMs of a home's are left as they are.
	skewToleranceMs = 2000
	// A shard's clocks have not stepped since its last entry if they are at most runOnMs past that. One that carries traffic logs every second, but for an election.
	runOnMs = 10_000
	// awaitTimeFor is ample for a sibling's answer. Usage that needs no lease, as an emergency call's, may come from one that has none.
	awaitTimeFor = 2 * time.Second
)

// mayDate is false for usage whose home's time a new leader has yet to learn. The replica that has carried it has a lease, and so
// the time. It is asked for that at once, and repeats the usage.
func (l *lead) mayDate(command wire.Coder) bool {
	s := l.s
	if s.now.Sub(l.beganAt) >= awaitTimeFor || l.level < level.V6 {
		return true
	}
	lacksTime := func(r session.Reading) bool {
		home := s.machine.serving.HomeOf(r.ID)
		_, known := s.leases.Clock(home)
		return !known && home != s.cfg.Self.Shard()
	}
	switch c := command.(type) {
	case *serving.Submit:
		return !lacksTime(session.Reading{Ref: session.Ref{ID: c.Bill.Session}})
	case *serving.Readings:
		return !slices.ContainsFunc(c.Readings, lacksTime)
	case *serving.Drafts:
		return !slices.ContainsFunc(c.Readings, lacksTime)
	}
	return true
}

// guessClock stands in for the reading of a leader that has just started. An earlier leader's skew holds only for the clocks that it was measured on.
func (l *lead) guessClock(home session.ShardID, aheadMs int64) serving.HomeClock {
	if clock, guessed := l.guesses[home]; guessed {
		return clock
	}
	clock := serving.HomeClock{ReadAt: l.s.now, UnixMs: l.s.agreedUnixMs()}
	if sinceMs := clock.UnixMs - l.s.machine.agreedUnixMs; sinceMs >= -skewToleranceMs && sinceMs <= runOnMs {
		clock.UnixMs += aheadMs
	}
	if l.guesses == nil {
		l.guesses = map[session.ShardID]serving.HomeClock{}
	}
	l.guesses[home] = clock
	return clock
}

// logSkews follows the opening of an entry.
func (l *lead) logSkews() {
	s, agreedUnixMs := l.s, l.s.agreedUnixMs()
	own := s.machine.logged
	own.follow(agreedUnixMs)
	for _, home := range s.cfg.Topology.Homes {
		clock, known := s.leases.Clock(home)
		aheadMs, differs := s.machine.serving.Skew(home)
		if !known && !differs || home == s.cfg.Self.Shard() {
			continue
		}
		if !known {
			clock = l.guessClock(home, aheadMs)
		}
		homeUnixMs := clock.At(s.now)
		near := func(unixMs int64) bool { return max(unixMs-homeUnixMs, homeUnixMs-unixMs) <= skewToleranceMs }
		agrees := near(own.unixMs) && near(agreedUnixMs)
		if differs && !near(agreedUnixMs+aheadMs) || !differs && !agrees {
			l.add(&serving.SetSkew{Home: home, AheadMs: homeUnixMs - agreedUnixMs, Agrees: agrees}, false)
		}
	}
}
