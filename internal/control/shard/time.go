package shard

import (
	"fmt"
	"time"

	"baton/internal/base/wire"
	"baton/internal/control/calendar"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A shard has two dates, and neither is one machine's word.
//
//   - The agreed time is a majority's: see package calendar. A leader goes by it, and writes it at the head of each log entry.
//     It falls when a majority's clocks are set right, so it serves where a time that is stuck ahead would do harm: to
//     drop past coverage windows, and to measure the age of a loss or a restore.
//   - The logged time is the highest agreed time in the log, and every command is dated by it. It stands still rather than fall,
//     for up to longestStand. Past that it is taken for a mistake, or one start with wrong clocks could spoil a year's dates.
//
// Below level.V4 both are the leader's own clock.

const (
	tellTimeEvery = time.Second
	longestStand  = time.Hour
)

// clockReading tells a sibling a replica's own time.
type clockReading struct {
	unixMs int64
	asks   bool // the sender lacks a majority's readings, and wants the receiver's at once
}

func (m *clockReading) Code(c *wire.Codec) {
	wire.Int(c, &m.unixMs)
	c.Bool(&m.asks)
}

// clockHearsay precedes a clockReading. It is the last reading of a third replica, which may be dead.
type clockHearsay struct {
	replica int
	unixMs  int64
}

func (m *clockHearsay) Code(c *wire.Codec) {
	wire.Int(c, &m.replica)
	wire.Int(c, &m.unixMs)
}

// keepTime reads the wall clock, which nothing else in a shard does after New, and tells the siblings.
func (s *Shard) keepTime() {
	s.calendar.Observe(s.now, s.cfg.UnixMs())
	lacking := !s.calendar.HasMajority()
	due := s.now >= s.tellTimeAt || lacking && s.status.Leader >= 0
	if !due {
		return
	}
	s.tellTimeAt = s.now.Add(tellTimeEvery)
	for _, sibling := range s.cfg.Topology.Siblings(s.cfg.Self) {
		s.tellOfOtherClocks(sibling)
		s.post.ToNode(sibling, &clockReading{s.calendar.Own(s.now), lacking})
	}
}

func (s *Shard) tellOfOtherClocks(to session.NodeID) {
	for _, other := range s.cfg.Topology.Siblings(s.cfg.Self) {
		if unixMs, known := s.calendar.Sibling(s.now, other.Replica()); known && other != to {
			s.post.ToNode(to, &clockHearsay{other.Replica(), unixMs})
		}
	}
}

func (s *Shard) hearOfTime(m *clockHearsay) {
	if m.replica != s.cfg.Self.Replica() && 0 <= m.replica && m.replica < s.cfg.Topology.Replicas(s.cfg.Self.Shard()) {
		s.calendar.HearOf(s.now, m.replica, m.unixMs)
	}
}

func (s *Shard) hearTime(replica int, m *clockReading) {
	s.calendar.Hear(s.now, replica, m.unixMs)
	if m.asks {
		s.tellOfOtherClocks(s.cfg.Self.Shard().Node(replica))
		s.post.enclose(destination{node: s.cfg.Self.Shard().Node(replica)}, &clockReading{unixMs: s.calendar.Own(s.now)})
	}
}

// mayLogAt reports whether this replica knows the time well enough to write entries of a level.
func (s *Shard) mayLogAt(l level.Level) bool { return l < level.V4 || s.calendar.HasMajority() }

// agreedUnixMs returns the agreed time.
func (s *Shard) agreedUnixMs() int64 {
	s.calendar.SetLogged(s.machine.logged.unixMs)
	return s.calendar.Agreed(s.now)
}

// readTime reads the time at the head of a log entry, and returns the date of its commands.
func (m *machine) readTime(c *wire.Codec) (unixMs int64) {
	wire.Int(c, &m.agreedUnixMs)
	m.serving.BeginEntry(m.agreedUnixMs)
	if m.level < level.V4 {
		return m.agreedUnixMs
	}
	m.logged.follow(m.agreedUnixMs)
	return m.logged.unixMs
}

// loggedTime is replicated state.
type loggedTime struct {
	unixMs int64
	// standsFromUnixMs is the lowest agreed time since unixMs last followed one.
	standsFromUnixMs int64
}

func (t *loggedTime) follow(agreedUnixMs int64) {
	t.standsFromUnixMs = min(t.standsFromUnixMs, agreedUnixMs)
	if agreedUnixMs >= t.unixMs || agreedUnixMs-t.standsFromUnixMs >= longestStand.Milliseconds() {
		*t = loggedTime{agreedUnixMs, agreedUnixMs}
	}
}

func (t *loggedTime) code(c *wire.Codec) {
	wire.Int(c, &t.unixMs)
	wire.Int(c, &t.standsFromUnixMs)
}

func (s *Shard) warnOfClocks(st *admin.NodeStatus) {
	if off := s.calendar.Error(s.now); off.Abs() > calendar.Tolerance {
		text := fmt.Sprintf("its wall clock is %v from the time that its shard goes by: check this machine's time service", off.Round(time.Second))
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.ClockOff, Text: text})
	}
	if logged := s.machine.logged.unixMs; s.lead != nil && logged > s.agreedUnixMs()+calendar.Tolerance.Milliseconds() {
		text := fmt.Sprintf("most of its clocks have been set back, so it dates usage %s for up to an hour", time.UnixMilli(logged).UTC().Format(time.RFC3339))
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.TimeStands, Text: text})
	}
}

// count answers admin.CountOperations.
func (l *lead) count() admin.OperationCount {
	return admin.OperationCount{Count: l.s.machine.answers.count(), UnixMs: l.s.agreedUnixMs(), Clock: admin.LeaderTime{Term: l.term, At: l.s.now}}
}

// isLate reports whether a request's deadline, in this leader's term, has passed.
func (l *lead) isLate(once *admin.Once) bool {
	return once.Deadline.Term != 0 && l.s.now > once.Deadline.At
}
