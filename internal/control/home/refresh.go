package home

import (
	"slices"

	"baton/internal/base/wire"
)

// When a plan changes, every session on it must be fed its new profile. Chores do that, in a walk that goes round the subscribers.
// The walk goes on for one lap from the latest change, so changes that follow each other closely share the updates.

// walked is a place in that walk: the lap in its upper half, and the row in its lower.
type walked uint64

const lap walked = 1 << 32

func (w walked) row() Row { return Row(w % lap) }

// refresh is the state of the walk.
type refresh struct {
	next  walked
	end   walked   // the greatest of until
	until []walked // by plan: before which place its sessions lack an update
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

func (r *refresh) wants(sub *subscriber) bool {
	return sub.inSession && int(sub.plan) < len(r.until) && r.next < r.until[sub.plan]
}

// refreshProfiles takes the walk one quota further.
func (s *State) refreshProfiles() {
	r := &s.desk.refresh
	for left := s.quota(); left.Any() && r.active(); {
		if int(r.next.row()) >= s.subscribers.rows {
			r.next += lap - r.next%lap
			continue
		}
		if sub := s.subscribers.at(r.next.row()); r.wants(sub) {
			left.Change()
			s.feedProfile(sub)
		} else {
			left.Look()
		}
		r.next++
	}
}

func (r *refresh) code(c *wire.Codec) {
	wire.Int(c, &r.next)
	wire.Int(c, &r.end)
	wire.Ints(c, &r.until)
}
