package shard

import (
	"baton/internal/control/serving"
	"baton/internal/model/session"
)

// At the head of each log entry a leader logs any difference between its shard's time and a home's, so the
// entry's usage is dated by the home's clock even if this shard's has just stepped: see serving.SetSkew.

const (
	// Dates that are within skewToleranceMs of a home's are left as they are.
	skewToleranceMs = 2000
	// A shard's clocks have not stepped since its last entry if they are at most runOnMs past that. One that carries traffic logs every second, but for an election.
	runOnMs = 10_000
)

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
