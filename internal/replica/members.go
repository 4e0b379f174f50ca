package replica

import (
	"math/bits"

	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/mono"
)

// The leader of a shard of three votes a silent replica out, and takes it back once
// it has caught up, each by an entry in the log. Meanwhile that replica is a learner:
// it gets entries and leases, and counts for nothing. pair.go says what the other two gain.
//
// Only an entry that arrives from the leader of its term changes the voters. Those
// on a disk, or in a log that recovery has copied, may have been overruled since.

// Voters is a set of replicas, with one bit for each index.
type Voters uint8

// Has reports whether the replica with that index is in the set.
func (v Voters) Has(index int) bool { return v>>index&1 == 1 }

func (v Voters) count() int { return bits.OnesCount8(uint8(v)) }

const (
	// pairedCount is the size of shard that votes replicas out. A larger one recovers a
	// restarted replica without a dead one, through a leader that a majority confirms.
	pairedCount = 3
	allThree    = Voters(1<<pairedCount - 1)

	// votersEntry is the type of an entry whose one byte is a Voters. Raft takes a type that it
	// does not know for plain data. Its own changes of membership take effect too late: when applied.
	votersEntry pb.EntryType = 64
)

// without returns the two voters that are left when a replica is voted out.
func without(index int) Voters { return allThree &^ (1 << index) }

// missing returns the replica that a set of two lacks.
func (v Voters) missing() int { return bits.TrailingZeros8(uint8(^v)) }

// votersIn returns the voters that an entry names, or zero if it is for the Machine.
func votersIn(e *pb.Entry) Voters {
	if e.GetType() != votersEntry {
		return 0
	}
	return Voters(e.GetData()[0])
}

// voters returns the replicas whose votes and acknowledgements this one counts.
func (r *Replica) voters() Voters {
	if r.pair.bound() {
		return r.pair.voters
	}
	return 1<<r.cfg.Count - 1
}

// noteAppended takes the voters from entries that Raft has just appended.
func (r *Replica) noteAppended(now mono.Time, entries []*pb.Entry) {
	for _, e := range entries {
		voters := votersIn(e)
		if voters == 0 || e.GetTerm() != r.state.Term || r.cfg.Count != pairedCount {
			continue
		}
		r.logged = voters
		if voters.count() == 2 && voters.Has(r.cfg.Index) && voters.Has(r.leader) {
			r.bind(now, positionOf(e), voters)
			r.pair.pledgeFrom = now.Add(probeFor)
		} else {
			r.pair.leave(now)
		}
	}
}

// reviewVoters is a leader's check of who should vote.
func (r *Replica) reviewVoters(now mono.Time) {
	if r.cfg.Count != pairedCount || !r.leading() {
		return
	}
	for i := range r.peers {
		switch {
		case i == r.cfg.Index:
		case !r.logged.Has(i) && r.keepsUp(now, i):
			r.cfg.Log.Info("taking a replica back as a voter", "replica", i)
			r.proposeVoters(now, allThree)
		case !r.pair.bound() && now >= r.pair.pledgeFrom.Add(probeFor) && r.hasQuorum(now) && r.gone(now, i):
			r.proposeVoters(now, without(i))
		}
	}
}

// gone reports whether a follower has been silent for longer than its forwarding lease.
// Followers do not hear each other, so a new leader first gives it time to answer.
func (r *Replica) gone(now mono.Time, index int) bool {
	p := &r.peers[index]
	return now.Sub(p.pulsedAt) > ForwardLease+driftMargin && now.Sub(p.follower.heardAt) > unreachableAfter
}

// keepsUp reports whether a follower acknowledges promptly, and has applied enough to use a lease.
func (r *Replica) keepsUp(now mono.Time, index int) bool {
	f := &r.peers[index].follower
	return f.acked != 0 && now.Sub(r.timeOf(f.acked)) <= QuorumWindow && f.diskLag < diskStall/2 &&
		len(f.permits) > 0 && f.applied >= max(f.permits[0].index, r.pair.entry.Index, 1)
}

func (r *Replica) proposeVoters(now mono.Time, voters Voters) {
	entry := &pb.Entry{Type: votersEntry.Enum(), Data: []byte{byte(voters)}}
	// Raft refuses during a transfer of leadership, and the next review tries again.
	if r.node.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(raftID(r.cfg.Index)), Entries: []*pb.Entry{entry}}) == nil {
		r.counts.voterChanges++
		r.collect(now)
	}
}

// setStanding makes a replica a voter or a learner in this replica's Raft.
func (r *Replica) setStanding(index int, change pb.ConfChangeType) {
	if r.node != nil {
		r.node.ApplyConfChange(&pb.ConfChange{Type: &change, NodeId: new(raftID(index))})
	}
}
