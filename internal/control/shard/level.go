package shard

import (
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// A shard's level is the highest format in its log. Its leader raises it by writing an entry of the next format,
// so every replica changes its rules at the same index, whatever its own copy of the federation file says.

// setLevel tells each state machine which rules to follow. It converts nothing.
func (m *machine) setLevel(l level.Level) {
	m.level = l
	m.serving.SetLevel(l)
	m.anchor.SetLevel(l)
	m.ledger.SetLevel(level.At(l))
	if m.home != nil {
		m.home.SetLevel(l)
	}
}

// raiseLevel runs before the commands of each log entry. Whatever state a level keeps in another form is converted
// here, once. A new shard starts at the oldest level too, so a conversion must also suit empty state.
func (m *machine) raiseLevel(to level.Level) {
	if to <= m.level {
		return
	}
	from := m.level
	m.setLevel(to)
	if m.home != nil && from < level.V5 && to >= level.V5 {
		m.home.ConvertCredit()
		m.home.Addresses.WakeResting()
	}
	if m.home != nil && from < level.V6 && to >= level.V6 {
		m.texts.AwaitOldCores(m.home.ReckonAtLevel6())
	}
	m.serving.ConvertPlan()
}

// level returns the highest level that this replica knows every node and gateway to understand.
func (s *Shard) level() level.Level {
	known := max(s.machine.level, s.cfg.Topology.LevelInForce())
	if s.lead != nil {
		return max(known, s.lead.level)
	}
	return known
}

// raiseLevel has the leader write entries of a higher level from now on, and logs one at once.
func (l *lead) raiseLevel(to level.Level) {
	if to <= l.level || !l.s.mayLogAt(to) {
		return
	}
	if len(l.entry) > 0 {
		l.seal()
	}
	l.level = to
	l.open()
	l.dueAt = l.s.now
}

// reaches reports whether the log can take what a peer has sent at some level, and raises the log's level if it must.
// A ground core that sends it has seen the upgrade finalised. A plane's word is not enough, since a stolen one could
// then stop the replicas that still run the previous release: its batch waits until this node has the file.
func (l *lead) reaches(needed level.Level, from session.ShardID) bool {
	if l.s.cfg.Topology.Is(from.Core(), federation.Ground) {
		l.raiseLevel(needed)
	}
	l.raiseLevel(l.s.level())
	return l.level >= needed
}

// levelOf returns the level that brought a member of a union.
func levelOf(u *wire.Union, member wire.Coder) level.Level { return level.Level(u.FormatOf(member)) }
