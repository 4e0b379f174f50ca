package serving

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Every replica keeps each home's time against its own monotonic clock, for the day that it leads: see skew.go.
//
// The time travels with the lease. Until a replica has it, the question goes beside each request for a lease, to the home or to a
// sibling. From level 6 a lease counts only once the answer has come too. So every replica that can serve knows the time.

const (
	// AskTimeEvery is how often a replica that has a home's time asks again.
	AskTimeEvery = 10 * time.Second
	// An answer that takes longer than timePatience only bounds the time.
	timePatience = 1500 * time.Millisecond
)

// AskTime asks a home's leader, or a sibling, for that home's agreed time.
type AskTime struct {
	Home    session.ShardID
	Boot    uint64
	AskedAt mono.Time
}

// Code implements wire.Coder.
func (m *AskTime) Code(c *wire.Codec) {
	wire.Int(c, &m.Home)
	wire.Int(c, &m.Boot)
	wire.Int(c, &m.AskedAt)
}

// HomeTime answers an AskTime.
type HomeTime struct {
	AskTime
	UnixMs int64
}

// Code implements wire.Coder.
func (m *HomeTime) Code(c *wire.Codec) {
	m.AskTime.Code(c)
	wire.Int(c, &m.UnixMs)
}

// HomeClock is one reading of a home's time. The zero value is none.
type HomeClock struct {
	ReadAt mono.Time
	UnixMs int64
}

// At returns what the clock reads at another moment.
func (c HomeClock) At(now mono.Time) int64 { return c.UnixMs + now.Sub(c.ReadAt).Milliseconds() }

// Clock returns this replica's reading of a home's time, if it has one.
func (ls *Leases) Clock(home session.ShardID) (HomeClock, bool) {
	l := ls.byHome[home]
	if l == nil {
		return HomeClock{}, false
	}
	return l.clock, l.clock.ReadAt != 0
}

// askTime goes with each round of requests for a lease.
func (ls *Leases) askTime(now mono.Time, l *lease) {
	lacks := l.clock.ReadAt == 0
	due := now.Sub(l.clock.ReadAt) >= AskTimeEvery && ls.Recent(now, l.home)
	if !lacks && !due {
		return
	}
	question := &AskTime{l.home, ls.boot, now}
	switch {
	case !ls.renewals.relies(now):
		ls.post.ToLeader(l.home, question)
	case !lacks:
		ls.post.ToNode(ls.renewals.leader, question)
	}
	if lacks {
		for _, sibling := range ls.siblings {
			ls.post.ToNode(sibling, question)
		}
	}
}

// ShareTime answers a sibling's question, if this replica can.
func (ls *Leases) ShareTime(now mono.Time, sibling session.NodeID, m *AskTime) {
	if clock, known := ls.Clock(m.Home); known {
		ls.post.ToNode(sibling, &HomeTime{*m, clock.At(now)})
	}
}

// RequireTime has no lease count without its home's time, but that from the replica's own shard.
func (ls *Leases) RequireTime(own session.ShardID) { ls.own = own }

func (ls *Leases) awaitsTime(l *lease) bool {
	return ls.own != 0 && l.home != ls.own && l.clock.ReadAt == 0
}

// TakeTime takes an answer. One that was slow corrects the last reading, or else the shard's own time, only as far as it proves that wrong.
func (ls *Leases) TakeTime(now mono.Time, m *HomeTime, ownUnixMs int64) {
	l, took := ls.byHome[m.Home], now.Sub(m.AskedAt)
	if l == nil || m.Boot != ls.boot || took < 0 {
		return
	}
	if l.clock.ReadAt != 0 {
		ownUnixMs = l.clock.At(now)
	}
	l.clock = HomeClock{m.AskedAt.Add(took / 2), m.UnixMs}
	if took > timePatience {
		l.clock = HomeClock{now, min(max(ownUnixMs, m.UnixMs), m.UnixMs+took.Milliseconds())}
	}
	ls.Fed(m.Home)
}
