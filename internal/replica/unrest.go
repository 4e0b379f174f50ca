package replica

import (
	"time"

	"baton/internal/base/mono"
)

// A change of leader costs the shard up to a second of its log. Where a disk keeps stalling or a machine is short of
// time, one change leads to the next: the leader is replaced, looks well again, and is given the leadership back.
// So a shard counts the changes that no death caused, and waits longer before each further one.
// The leader keeps the count and tells its followers, so that it outlives a term.
const (
	maxUnrest = 6
	// calmFor is how long one leader must last for the count to fall by one.
	calmFor = 2 * time.Minute
	// A dead leader must still be replaced well within a forwarding lease. So the
	// election timeout grows only after usualUnrest changes, and only to twice its length.
	usualUnrest = 2
)

// unrest is how many needless changes of leader a shard has had of late.
type unrest uint8

// stallPatience is how long a leader's disk may finish nothing before it passes the leadership on.
// The log goes on meanwhile, if a majority's disks work.
func (u unrest) stallPatience() time.Duration { return diskStall << min(u, 4) }

// steadyFor is how long a preferred replica must keep up before it is asked to lead.
func (u unrest) steadyFor() time.Duration { return firstSteadyFor << u }

func (u unrest) electionTimeout() time.Duration {
	return electionTimeout + electionTimeout/2*time.Duration(min(max(u, usualUnrest)-usualUnrest, 2))
}

// succession is what a replica remembers of its shard's leaders.
type succession struct {
	unrest unrest
	last   life      // of the latest leader, until its successor has heard from it
	calmAt mono.Time // as leader: when the count next falls
}

// succeed begins this replica's time as leader.
func (r *Replica) succeed(now mono.Time) {
	s := &r.election.succession
	s.calmAt = now.Add(calmFor)
	s.heard(r.life) // it may follow itself
}

// heard tells a leader that a life is still running.
func (s *succession) heard(l life) {
	if l == s.last {
		s.unrest, s.last = min(s.unrest+1, maxUnrest), 0
	}
}

func (s *succession) calm(now mono.Time) {
	if now >= s.calmAt {
		s.unrest, s.calmAt = max(s.unrest, 1)-1, now.Add(calmFor)
	}
}
