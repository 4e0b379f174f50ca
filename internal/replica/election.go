package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"baton/internal/base/mono"
)

const (
	heartbeat = 100 * time.Millisecond
	// quorumCheckTicks is the number of heartbeats in which a leader must hear
	// from a quorum, or finish a transfer of leadership.
	quorumCheckTicks = 7
	// loyalty is how long after a leader's last word a follower refuses to vote.
	loyalty = 500 * time.Millisecond
	// The replicas after a silent leader campaign in turn, so that votes are not split.
	electionTimeout = 600 * time.Millisecond
	electionStagger = 250 * time.Millisecond
	// candidacyLimit is how long a candidate counts votes. Recovery relies on it.
	candidacyLimit = 4 * time.Second
	// A replica that is woken this late first listens for pauseGrace: the
	// silence may have been its own, or the whole machine's.
	lateWake   = 100 * time.Millisecond
	pauseGrace = 300 * time.Millisecond
	// eagerRetry paces a starting replica's first queries and campaigns.
	eagerRetry = 20 * time.Millisecond
	// unreachableAfter is when a leader stops streaming entries to a silent follower.
	unreachableAfter = time.Second
)

// election holds the timers. Raft's own election timeout uses crypto/rand, so
// only a leader is ever ticked, and campaigns are started from here.
type election struct {
	heardAt, campaignAt mono.Time
	candidateSince      mono.Time
	tickAt, transferAt  mono.Time
	wakeAt              mono.Time // what Flush last returned
	failures            int       // terms begun since a leader was heard
	graced              bool
	preferred           Voters
	succession          succession
	headway             headway  // zero unless it leads
	distance            distance // likewise
}

// eager reports whether this replica need not wait for a leader to fall silent.
func (r *Replica) eager() bool {
	return r.cfg.Count == 1 || r.founder && r.cfg.Index == 0 && r.state.Term <= 1
}

// awaitLeader starts the wait for the next word from leader, or from anyone if it is -1.
func (r *Replica) awaitLeader(now mono.Time, leader int) {
	turn := min((r.cfg.Index-leader-1+r.cfg.Count)%r.cfg.Count, 2)
	e := &r.election
	e.heardAt, e.failures, e.graced = now, 0, false
	e.campaignAt = now.Add(e.succession.unrest.electionTimeout() + time.Duration(turn)*electionStagger + r.jitter(electionStagger/10))
}

// awaitOutcome gives an election time to finish, and more if earlier ones failed.
func (r *Replica) awaitOutcome(now mono.Time) {
	wait := electionTimeout << min(max(r.election.failures-1, 0), 2)
	r.election.campaignAt = now.Add(wait + r.jitter(wait/2))
}

func (r *Replica) jitter(limit time.Duration) time.Duration {
	return time.Duration(r.rand.Int64N(int64(limit)))
}

// noteChanges reacts to a change from the given state, role and leader.
func (r *Replica) noteChanges(now mono.Time, was State, role raft.StateType, leader int) {
	if r.state.Term != was.Term {
		r.election.failures++
		r.lease.echo, r.lease.reported = 0, 0
		if r.role == raft.StateCandidate {
			r.election.candidateSince = now
		}
	}
	voted := r.state.Vote != raft.None && (r.state.Term != was.Term || r.state.Vote != was.Vote)
	if voted || role == raft.StateLeader && r.role != role {
		r.awaitOutcome(now)
	}
	if r.role == raft.StateLeader && role != r.role {
		r.election.failures, r.election.tickAt = 0, now.Add(heartbeat)
		r.beginLeading(now)
		r.succeed(now)
	}
	if role == raft.StateLeader && r.role != role {
		r.election.succession.last, r.election.headway, r.election.distance = r.life, headway{}, distance{}
	}
	if r.leader >= 0 && (r.leader != leader || r.state.Term != was.Term) {
		r.counts.leaderChanges++
		r.cfg.Log.Info("shard has a leader", "leader", r.leader, "term", r.state.Term)
	}
}

func (r *Replica) runTimers(now mono.Time) (next mono.Time) {
	e := &r.election
	if r.role == raft.StateLeader {
		if now >= e.tickAt {
			r.tick(now)
		}
		return e.tickAt
	}
	if now.Sub(e.wakeAt) > lateWake && !e.graced && !r.eager() {
		e.graced, e.campaignAt = true, max(e.campaignAt, now.Add(pauseGrace))
	}
	var err error
	switch {
	case now >= e.campaignAt:
		r.awaitOutcome(now)
		if r.eager() && r.cfg.Count > 1 && now.Sub(r.started) < time.Second {
			e.campaignAt = now.Add(eagerRetry)
		}
		if r.writer.stall(now) <= diskStall {
			r.counts.campaigns++
			err = r.node.Campaign()
			break
		}
		fallthrough
	case r.leader >= 0 && now >= e.heardAt.Add(loyalty):
		err = r.node.ForgetLeader()
	}
	if err != nil {
		r.err = err
	}
	r.collect(now)
	if r.leader >= 0 {
		return max(now, min(e.campaignAt, e.heardAt.Add(loyalty)))
	}
	return e.campaignAt
}

func (r *Replica) tick(now mono.Time) {
	r.election.tickAt = now.Add(heartbeat)
	for i := range r.peers {
		if i != r.cfg.Index && now.Sub(r.peers[i].follower.heardAt) > unreachableAfter {
			r.node.ReportUnreachable(raftID(i))
		}
	}
	r.election.succession.calm(now)
	r.reviewVoters(now)
	if now >= r.election.transferAt {
		r.placeLeader(now)
	}
	r.node.Tick()
	r.collect(now)
	if r.role == raft.StateLeader {
		r.watchHeadway(now)
	}
	if r.role == raft.StateLeader {
		r.watchDistance(now)
	}
}
