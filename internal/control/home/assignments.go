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

// assignments is a home's register of who had which address when, which begins at level 4.
//
// Invariant: a session's release follows a record that it had the address.
type assignments struct {
	*env
	subscribers *subscribers
	sessions    *sessions

	assignment.Register
	// The sessions from before that are entered a few subscribers at a time, up to listed, until all have been.
	listed Row
	whole  bool
	// beganUnixMs is when the register did. Those sessions are known to have had their addresses from then on.
	beganUnixMs int64
}

// listedAtOnce is how many subscribers one log entry looks at, for sessions from before the register.
const listedAtOnce = 256

// register records a session's hold on its address.
func (a *assignments) register(kind assignment.Kind, l *liveSession, at session.CoreID) {
	if !a.AtLevel(level.V4) {
		return
	}
	unixMs := a.unixMs
	switch {
	case kind == assignment.Held:
		unixMs = cmp.Or(a.beganUnixMs, unixMs)
	case kind == assignment.Released && !a.whole && l.row >= a.listed:
		a.register(assignment.Held, l, at)
	}
	a.registerAt(kind, l, at, unixMs)
}

func (a *assignments) registerAt(kind assignment.Kind, l *liveSession, at session.CoreID, unixMs int64) {
	a.add(assignment.Record{
		Kind: kind, Address: l.address, IMSI: a.subscribers.at(l.row).imsi, Session: l.id, UnixMs: unixMs, Core: at, Cell: l.whereabouts.Cell,
		Epoch: l.earliestEpoch(),
	})
}

func (a *assignments) add(r assignment.Record) {
	if !a.AtLevel(level.V6) {
		r.Epoch = 0
	}
	a.Add(&r, a.minute)
}

// earliestEpoch returns the first that the home remembers. The last may be that of a parking, issued after the IMSI was given out again.
func (l *liveSession) earliestEpoch() session.Epoch {
	for _, t := range l.recent {
		if t.Epoch != 0 {
			return t.Epoch
		}
	}
	return l.epoch
}

// registerEmergency records a use of the emergency service, which a serving shard has saved.
func (a *assignments) registerEmergency(from session.ShardID, u *session.Usage) {
	r := assignment.Record{
		Kind: assignment.Emergency, Address: u.Address, IMSI: u.IMSI, Session: u.Session, UnixMs: u.SavedUnixMs, Core: from.Core(), Cell: session.Cell(u.Units),
		Epoch: u.Epoch,
	}
	a.add(r)
	if a.history != nil {
		a.history.Record(event.Event{Kind: event.Emergency, IMSI: r.IMSI, UnixMs: r.UnixMs, Core: r.Core, Cell: r.Cell})
	}
}

// Tend follows each log entry, and does a bounded part of the register's chores.
func (a *assignments) Tend() {
	if !a.AtLevel(level.V4) {
		return
	}
	a.beganUnixMs = cmp.Or(a.beganUnixMs, a.unixMs)
	for stop := a.listed + listedAtOnce; !a.whole && a.listed < stop; a.listed++ {
		a.whole = int(a.listed) >= a.subscribers.rows
		if a.whole {
			break
		}
		if l := a.sessions.Get(a.subscribers.at(a.listed).latest); l != nil {
			a.register(assignment.Held, l, l.owner.Core())
		}
	}
	a.Expire(a.minute, func(id session.ID) bool { return a.sessions.Get(id) != nil })
}

// CodeAll writes or reads the register, but for its pages.
func (a *assignments) CodeAll(c *wire.Codec) {
	a.Code(c)
	wire.Int(c, &a.listed)
	c.Bool(&a.whole)
	wire.Int(c, &a.beganUnixMs)
}

// Load applies a part of a backup. Its records are kept as if they were new.
func (a *assignments) Load(r *admin.LoadAssignments) error {
	if !a.closed {
		return errRestored
	}
	return assignment.Each(r.Records, func(record *assignment.Record) { a.add(*record) })
}
