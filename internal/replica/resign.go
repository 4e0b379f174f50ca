package replica

import (
	"go.etcd.io/raft/v3"

	"baton/internal/base/mono"
)

// Resign has a leader that is about to stop pass the leadership on, which takes a round trip where an election takes
// most of a second. It reports whether a follower has been asked to lead. Call Flush afterwards.
func (r *Replica) Resign(now mono.Time) bool {
	if r.role != raft.StateLeader {
		return false
	}
	r.transferLeadership(now, r.promptFollowers(now), "this node is stopping")
	return r.node.BasicStatus().LeadTransferee != raft.None
}
