package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"baton/internal/base/mono"
)

// Heartbeats are small and need no disk, so they go on where entries do not: a leader may have every answer and commit
// nothing. It therefore watches how much of its log a quorum has stored. Once that has stood still for too long the leader
// is *stuck*. It then counts no quorum, so leases end, and it gives way if the others could go on without it.
const (
	headwayPatience = diskDead
	// patiencePerByte lets entries cross a link of 1 Mbit/s. It doubles with each needless change of leader, so a thinner one carries them in the end.
	patiencePerByte = 8 * time.Microsecond
	// standBack is how long a leader that has given way does not campaign. Its log is the longest, so it would win.
	standBack = 3 * time.Second
)

// headway is a leader's watch on its log.
type headway struct {
	stored uint64
	// still is how long entries have waited with no change in stored. It counts heartbeats, so a pause adds nothing.
	still    time.Duration
	patience time.Duration
}

func (h *headway) stuck() bool { return h.still > h.patience }

// standstill is how long this replica has been unable to take its log further.
func (r *Replica) standstill(now mono.Time) time.Duration {
	return max(r.writer.stall(now), r.election.headway.still)
}

// storedByQuorum returns the last index that a quorum has on its disks.
func (r *Replica) storedByQuorum() uint64 {
	var room [MaxCount]uint64
	stored := room[:r.cfg.Count]
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.voters().Has(indexOf(id)) {
			stored[indexOf(id)] = progress.Match
		}
	})
	slices.Sort(stored)
	return stored[len(stored)-r.quorum()]
}

// watchHeadway is called at each of a leader's heartbeats.
func (r *Replica) watchHeadway(now mono.Time) {
	h, stored := &r.election.headway, r.storedByQuorum()
	if stored != h.stored || stored == r.log.last().Index {
		*h = headway{stored: stored}
		return
	}
	if h.still == 0 {
		first := min(r.log.bytesAfter(max(stored, r.commit)), MaxEntry)
		h.patience = headwayPatience + time.Duration(first)*patiencePerByte<<r.election.succession.unrest
	}
	h.still += heartbeat
	if h.stuck() && r.promptFollowers(now).count() >= r.quorum() {
		r.giveWay(now)
	}
}

// giveWay steps down. Raft has no call for that, but does it after two checks of its quorum with no answer between them.
func (r *Replica) giveWay(now mono.Time) {
	r.cfg.Log.Warn("giving up the leadership, since entries do not reach the followers")
	r.counts.gaveWay++
	for r.node.BasicStatus().RaftState == raft.StateLeader {
		r.node.Tick()
	}
	r.collect(now)
	r.election.campaignAt = now.Add(standBack)
}
