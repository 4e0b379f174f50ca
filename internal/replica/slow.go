package replica

import (
	"time"

	"baton/internal/base/mono"
)

// A leader on a machine that loses a third of its time misses no heartbeat, and so is never replaced. But all that the shard does
// waits for it. So it passes the leadership to a follower whose machine is plainly sounder. Where all are about as slow there is none.

// slowPatience is how long a follower must have been the sounder. It doubles with each needless change of leader.
const slowPatience = time.Second

func (r *Replica) steal(index int) mono.Steal {
	if r.cfg.Steal == nil {
		return 0
	}
	return r.cfg.Steal(index)
}

// soundestFollower is called at each of a leader's heartbeats. It returns the follower that should lead in its place, if there is one.
// That is a preferred one if it can be.
func (r *Replica) soundestFollower(now mono.Time) (best Voters) {
	var least mono.Steal
	own, preferred := r.steal(r.cfg.Index), r.election.preferred
	for i := range r.peers {
		f, steal := &r.peers[i].follower, r.steal(i)
		switch {
		case f.steadySince == 0 || !own.FarAbove(steal):
			f.sounderSince = 0
		case f.sounderSince == 0:
			f.sounderSince = now
		case now.Sub(f.sounderSince) < slowPatience<<r.election.succession.unrest:
		case best == 0, preferred.Has(i) && best&preferred == 0, preferred.Has(i) == (best&preferred != 0) && steal < least:
			best, least = 1<<i, steal
		}
	}
	return best
}
