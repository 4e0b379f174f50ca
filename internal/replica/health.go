package replica

import (
	"go.etcd.io/raft/v3"

	"baton/internal/base/mono"
)

// Ailing returns the replicas whose disks are stuck, and those that are too far behind to forward.
// A leader knows this of its followers. Any other replica knows only of its own disk.
func (r *Replica) Ailing(now mono.Time) (stuck, behind Voters) {
	if r.writer.stall(now) > diskDead {
		stuck = 1 << r.cfg.Index
	}
	for i := range r.peers {
		switch f := &r.peers[i].follower; {
		case r.role != raft.StateLeader, i == r.cfg.Index:
		case f.diskLag > diskDead && now.Sub(r.timeOf(f.acked)) > QuorumWindow:
			stuck |= 1 << i
		case f.recovering, now.Sub(f.heardAt) > ForwardLease, len(f.permits) > 0 && f.applied < f.permits[0].index:
			behind |= 1 << i
		}
	}
	return stuck, behind
}
