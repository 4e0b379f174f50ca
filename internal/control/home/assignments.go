package home

import (
	"cmp"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// assignments is a home's register of addresses, which begins at level 4.
type assignments struct {
	assignment.Register
	// The sessions from before that are entered a few subscribers at a time, up to listed, until all have been.
	listed Row
	whole  bool
	// beganUnixMs is when the register did. Those sessions are known to have had their addresses from then on.
	beganUnixMs int64
}

// listedAtOnce is how many subscribers one log entry looks at for that.
const listedAtOnce = 256

// Assignments returns the register.
func (s *State) Assignments() *assignment.Register { return &s.assignments.Register }

// register records a session's hold on its address.
func (s *State) register(kind assignment.Kind, l *live, at session.CoreID) {
	if !s.AtLevel(level.V4) {
		return
	}
	a, unixMs := &s.assignments, s.books.unixMs
	switch {
	case kind == assignment.Held:
		unixMs = cmp.Or(a.beganUnixMs, unixMs)
	case kind == assignment.Released && !a.whole && l.row >= a.listed:
		s.register(assignment.Held, l, at)
	}
	s.registerAt(kind, l, at, unixMs)
}

func (s *State) registerAt(kind assignment.Kind, l *live, at session.CoreID, unixMs int64) {
	s.assignments.Add(&assignment.Record{
		Kind: kind, Address: l.address, IMSI: s.subscribers.at(l.row).imsi, Session: l.id, UnixMs: unixMs, Core: at, Cell: l.whereabouts.Cell,
	}, s.minute)
}

// RegisterEmergency records a use of the emergency service, which a serving shard has saved.
func (s *State) RegisterEmergency(from session.ShardID, u *session.Usage) {
	r := assignment.Record{Kind: assignment.Emergency, Address: u.Address, IMSI: u.IMSI, Session: u.Session, UnixMs: u.SavedUnixMs, Core: from.Core(), Cell: session.Cell(u.Units)}
	s.assignments.Add(&r, s.minute)
	if s.history != nil {
		s.history.Record(event.Event{Kind: event.Emergency, IMSI: r.IMSI, UnixMs: r.UnixMs, Core: r.Core, Cell: r.Cell})
	}
}

// TendAssignments follows each log entry, and does a bounded part of the register's chores.
func (s *State) TendAssignments() {
	if !s.AtLevel(level.V4) {
		return
	}
	a := &s.assignments
	a.beganUnixMs = cmp.Or(a.beganUnixMs, s.books.unixMs)
	for stop := a.listed + listedAtOnce; !a.whole && a.listed < stop; a.listed++ {
		a.whole = int(a.listed) >= s.subscribers.rows
		if a.whole {
			break
		}
		if l := s.sessions.Get(s.subscribers.at(a.listed).latest); l != nil {
			s.register(assignment.Held, l, l.owner.Core())
		}
	}
	a.Expire(s.minute, func(id session.ID) bool { return s.sessions.Get(id) != nil })
}

// CodeAssignments writes or reads the register, but for its pages.
func (s *State) CodeAssignments(c *wire.Codec) {
	s.assignments.Code(c)
	wire.Int(c, &s.assignments.listed)
	c.Bool(&s.assignments.whole)
	wire.Int(c, &s.assignments.beganUnixMs)
}

// LoadAssignments applies a part of a backup. Its records are kept as if they were new.
func (s *State) LoadAssignments(r *admin.LoadAssignments) error {
	if !s.desk.closed {
		return errRestored
	}
	return assignment.Each(r.Records, func(record *assignment.Record) { s.assignments.Add(record, s.minute) })
}
