package home

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// When a plan changes, every session on it must be fed its new profile. Chores do that, in a walk that goes round the subscribers.
// The walk goes on for one lap from the latest change, so changes that follow each other closely share the updates.
// It only lists what each core is owed. Each list is fed as fast as its own core takes it, so a thin link holds up no other.

// walked is a place in that walk: the lap in its upper half, and the row in its lower.
type walked uint64

const lap walked = 1 << 32

func (w walked) row() Row { return Row(w % lap) }

// refresh is the walk that lists the profiles which cores are owed after a plan has changed.
type refresh struct {
	next  walked
	end   walked   // the greatest of until
	until []walked // by plan: before which place its sessions lack an update
	owed  []*owed  // in order of first use
}

// owed is the subscribers whose profiles a core is yet to be fed. Each is listed once.
type owed struct {
	core   session.ShardID
	rows   []Row // oldest first
	listed map[Row]bool
}

func (o *owed) add(row Row) {
	if o.listed == nil {
		o.listed = map[Row]bool{}
	}
	if !o.listed[row] {
		o.rows, o.listed[row] = append(o.rows, row), true
	}
}

func (o *owed) next() Row {
	row := o.rows[0]
	delete(o.listed, row)
	o.rows = o.rows[1:]
	if len(o.rows) == 0 {
		o.rows, o.listed = nil, nil
	}
	return row
}

func (r *refresh) owedTo(core session.ShardID) *owed {
	i := slices.IndexFunc(r.owed, func(o *owed) bool { return o.core == core })
	if i < 0 {
		i, r.owed = len(r.owed), append(r.owed, &owed{core: core})
	}
	return r.owed[i]
}

// backlog returns how many updates the cores are known to be owed.
func (r *refresh) backlog() (updates int) {
	for _, o := range r.owed {
		updates += len(o.rows)
	}
	return updates
}

// owesBesides reports whether any core but those is owed a profile.
func (r *refresh) owesBesides(full []session.ShardID) bool {
	return slices.ContainsFunc(r.owed, func(o *owed) bool { return len(o.rows) > 0 && !slices.Contains(full, o.core) })
}

func (r *refresh) active() bool { return r.next < r.end }

// planChanged has the walk go on for a lap from where it is.
func (r *refresh) planChanged(plan int) {
	if plan >= len(r.until) {
		r.until = slices.Grow(r.until, plan+1-len(r.until))[:plan+1]
	}
	r.end = r.next + lap
	r.until[plan] = r.end
}

func (r *refresh) wants(sub *subscriber) bool { return sub.inSession && r.isFor(sub) }

// isFor reports whether a subscriber's plan has changed within the last lap.
func (r *refresh) isFor(sub *subscriber) bool {
	return int(sub.plan) < len(r.until) && r.next < r.until[sub.plan]
}

// owes reports whether any core has yet to be fed a subscriber's profile.
func (r *refresh) owes(row Row, sub *subscriber) bool {
	return r.wants(sub) || slices.ContainsFunc(r.owed, func(o *owed) bool { return o.listed[row] })
}

// refreshProfiles takes the walk one quota further.
func (pr *profiles) refreshProfiles() {
	r := &pr.refresh
	for left := pr.quota(); left.Any() && r.active(); {
		if int(r.next.row()) >= pr.subscribers.rows {
			r.next += lap - r.next%lap
			continue
		}
		sub := pr.subscribers.at(r.next.row())
		if r.isFor(sub) && !sub.deleted && !sub.gone {
			pr.noteSlowed(sub)
		}
		if r.wants(sub) {
			left.Change()
			pr.oweProfile(r.next.row())
		} else {
			left.Look()
		}
		r.next++
	}
}

// oweProfile lists a subscriber for each core that has its profile.
func (pr *profiles) oweProfile(row Row) {
	for _, core := range pr.coresWithProfile(pr.subscribers.at(row)) {
		if core != 0 {
			pr.refresh.owedTo(core).add(row)
		}
	}
}

// feedOwed feeds a quota of profiles to the cores whose feeds are not full. A core that a session has left meanwhile needs none.
func (pr *profiles) feedOwed(full []session.ShardID) {
	left := pr.quota()
	for _, o := range pr.refresh.owed {
		if slices.Contains(full, o.core) {
			continue
		}
		for ; left.Any() && len(o.rows) > 0; left.Change() {
			sub := pr.subscribers.at(o.next())
			if cores := pr.coresWithProfile(sub); slices.Contains(cores[:], o.core) {
				pr.feedProfileTo(o.core, sub)
			}
		}
	}
}

func (r *refresh) code(c *wire.Codec) {
	wire.Int(c, &r.next)
	wire.Int(c, &r.end)
	wire.Ints(c, &r.until)
	wire.List(c, &r.owed, func(p **owed, c *wire.Codec) {
		if c.Reading() {
			*p = &owed{}
		}
		o, rows := *p, (*p).rows
		wire.Int(c, &o.core)
		wire.Ints(c, &rows)
		for i := 0; c.Reading() && i < len(rows); i++ {
			o.add(rows[i])
		}
	})
}
