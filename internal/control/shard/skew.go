package shard

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/serving"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A leader asks each home for its time, and keeps that against its own monotonic clock. At the head of each log entry it logs
// any difference, so the entry's usage is dated by the home's clock even if this shard's has just stepped: see serving.SetSkew.

const (
	askTimeEvery = 10 * time.Second
	// An answer that takes longer than timePatience says too little, and the question is put again.
	timePatience = 1500 * time.Millisecond
	// Dates that are within skewToleranceMs of a home's are left as they are.
	skewToleranceMs = 2000
	// A shard's clocks have not stepped since its last entry if they are at most runOnMs past that. One that carries traffic logs every second, but for an election.
	runOnMs = 10_000
)

// askTime asks a home's leader for its agreed time.
type askTime struct {
	term    uint64
	askedAt mono.Time // on the clock of that term's leader
}

func (m *askTime) Code(c *wire.Codec) {
	wire.Int(c, &m.term)
	wire.Int(c, &m.askedAt)
}

// homeTime answers an askTime.
type homeTime struct {
	askTime
	unixMs int64
}

func (m *homeTime) Code(c *wire.Codec) {
	m.askTime.Code(c)
	wire.Int(c, &m.unixMs)
}

// homeClock is what a leader knows of one home's time.
type homeClock struct {
	askAt  mono.Time
	readAt mono.Time // when it read unixMs; zero until it has an answer, or has had to guess
	unixMs int64
}

func (l *lead) askTimes() {
	s := l.s
	for _, home := range s.cfg.Topology.Homes {
		clock := l.clocks[home]
		if s.now < clock.askAt || home == s.cfg.Self.Shard() || s.level() < level.V5 || !s.leases.Recent(s.now, home) {
			continue
		}
		clock.askAt = s.now.Add(timePatience)
		l.setClock(home, clock)
		s.post.ToLeader(home, &askTime{l.term, s.now})
	}
}

func (l *lead) setClock(home session.ShardID, clock homeClock) {
	if l.clocks == nil {
		l.clocks = map[session.ShardID]homeClock{}
	}
	l.clocks[home] = clock
}

func (l *lead) takeTime(home session.ShardID, m *homeTime) {
	_, asked := l.clocks[home]
	took := l.s.now.Sub(m.askedAt)
	if asked && m.term == l.term && took >= 0 && took <= timePatience {
		l.clocks[home] = homeClock{askAt: l.s.now.Add(askTimeEvery), readAt: m.askedAt.Add(took / 2), unixMs: m.unixMs}
	}
}

// logSkews follows the opening of an entry.
func (l *lead) logSkews() {
	s, agreedUnixMs := l.s, l.s.agreedUnixMs()
	own := s.machine.logged
	own.follow(agreedUnixMs)
	for _, home := range s.cfg.Topology.Homes {
		clock := l.clocks[home]
		aheadMs, differs := s.machine.serving.Skew(home)
		if clock.readAt == 0 && !differs {
			continue
		}
		if clock.readAt == 0 { // an earlier leader's skew holds only for the clocks that it was measured on
			clock.readAt, clock.unixMs = s.now, agreedUnixMs
			if sinceMs := agreedUnixMs - s.machine.agreedUnixMs; sinceMs >= -skewToleranceMs && sinceMs <= runOnMs {
				clock.unixMs += aheadMs
			}
			l.setClock(home, clock)
		}
		homeUnixMs := clock.unixMs + s.now.Sub(clock.readAt).Milliseconds()
		near := func(unixMs int64) bool { return max(unixMs-homeUnixMs, homeUnixMs-unixMs) <= skewToleranceMs }
		agrees := near(own.unixMs) && near(agreedUnixMs)
		if differs && !near(agreedUnixMs+aheadMs) || !differs && !agrees {
			l.add(&serving.SetSkew{Home: home, AheadMs: homeUnixMs - agreedUnixMs, Agrees: agrees}, false)
		}
	}
}
