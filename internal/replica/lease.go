package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/mono"
)

// A forwarding lease ends no later than ForwardLease after the earlier of two
// moments: when its holder asked, and when the leader sent what a quorum last
// acknowledged. Any later leader was elected after that second moment, so
// ForwardLease after its election every earlier lease has ended.
const (
	// driftMargin is added when one replica judges another's lease. It covers
	// clocks whose rates differ by 3%.
	driftMargin = 100 * time.Millisecond
	// maxWaitingLeases bounds the leases that wait for entries to be applied.
	// The newest replaces the one before it.
	maxWaitingLeases = 8
)

// permit lets a replica that has applied index forward until a time.
type permit struct {
	index uint64
	until mono.Time
}

// lease is this replica's side of the protocol.
type lease struct {
	until    mono.Time
	waiting  []permit
	echo     stamp  // the leader's latest, to acknowledge
	reported uint64 // the applied index that the leader was last told
	prompt   bool   // a pulse is due at once: from a leader to every follower, or back
	// shadowedUntil is when every lease of an earlier incarnation has ended.
	shadowedUntil mono.Time

	quorumAt stamp // as leader: when it sent what a quorum has acknowledged
	settled  uint64
}

// follower is a leader's record of one follower in the current term.
type follower struct {
	heardAt mono.Time
	asked   stamp // the request that has yet to be granted, or zero
	askedAt mono.Time
	acked   stamp
	applied uint64
	diskLag time.Duration
	// recovering means that it has restarted, and its new life has yet to follow.
	recovering bool
	shadowed   bool
	// steadySince is since when it has kept up at every heartbeat, or zero.
	steadySince mono.Time
	// sounderSince is since when its machine has also been plainly sounder than the leader's, or zero.
	sounderSince mono.Time
	// permits cover every lease that the follower may hold, oldest first.
	permits []permit
}

// restarted forgets all but the permits, which the new life may hold too.
func (f *follower) restarted() {
	*f = follower{heardAt: f.heardAt, permits: f.permits, recovering: true}
}

// permit records a lease. Those that end within one heartbeat share a record
// with the lower index and the later end, which bounds the list.
func (f *follower) permit(p permit) {
	const bucket = mono.Time(heartbeat)
	if n := len(f.permits); n > 0 && p.until/bucket <= f.permits[n-1].until/bucket {
		f.permits[n-1].until = max(f.permits[n-1].until, p.until)
		return
	}
	f.permits = append(f.permits, p)
}

func (r *Replica) stamp(now mono.Time) stamp { return stamp(now-r.started) + 1 }

func (r *Replica) timeOf(s stamp) mono.Time { return r.started + mono.Time(s) - 1 }

func (r *Replica) beginLeading(now mono.Time) {
	r.lease.quorumAt = 0
	for i := range r.peers {
		r.peers[i].follower = follower{heardAt: now, permits: []permit{{0, now.Add(ForwardLease + driftMargin)}}}
	}
}

// grantsLeases does not ask how old the last quorum is. A lease is shorter by that age, which is all that safety needs,
// and a limit would let a queue on the links end every replica's lease.
func (r *Replica) grantsLeases() bool { return r.leading() && r.lease.quorumAt != 0 }

func (r *Replica) hasQuorum(now mono.Time) bool {
	return r.grantsLeases() && now.Sub(r.timeOf(r.lease.quorumAt)) <= QuorumWindow
}

// able reports whether this replica could acknowledge entries in its term.
func (r *Replica) able(now mono.Time) bool {
	return r.writer.durableState.Term == r.state.Term && r.writer.stall(now) <= diskDead
}

// sendPulse sends the state of the lease protocol, with m if it is not nil.
func (r *Replica) sendPulse(now mono.Time, to int, m *pb.Message) {
	p := pulse{term: r.state.Term, raft: m, shadowed: now < r.lease.shadowedUntil, incarnations: r.state.Incarnations}
	switch f := &r.peers[to].follower; {
	case r.role == raft.StateLeader:
		p.sent, p.unrest, p.prompt = r.stamp(now), r.election.succession.unrest, r.lease.prompt && m == nil
		if r.writer.durable.Term == r.state.Term {
			p.synced = r.writer.durable.Index
		}
		// The bulk lane may be slow, so only a heartbeat uses the request up.
		if f.asked != 0 && r.grantsLeases() {
			quorumAt := r.timeOf(r.lease.quorumAt)
			p.echo, p.index, p.lag = f.asked, r.commit, now.Sub(quorumAt)
			f.permit(permit{r.commit, min(f.askedAt, quorumAt).Add(ForwardLease + driftMargin)})
			if m.GetType() == pb.MsgHeartbeat {
				f.asked = 0
			}
		}
	case to == r.leader:
		p.sent, p.index, p.lag = r.stamp(now), r.applied.Index, r.writer.lag(now)
		if r.able(now) {
			p.echo = r.lease.echo
		}
		r.lease.reported = r.applied.Index
	}
	r.send(to, m != nil && m.GetType() == pb.MsgApp, &p, entryBytes(m.GetEntries()))
}

func (r *Replica) receivePulse(now mono.Time, from int, p *pulse) {
	if p.term != r.state.Term || p.sent == 0 || p.echo > r.stamp(now) {
		return
	}
	switch f := &r.peers[from].follower; {
	case r.role == raft.StateLeader:
		r.election.succession.heard(r.peers[from].life)
		f.heardAt, f.diskLag, f.recovering, f.shadowed = now, p.lag, false, p.shadowed
		f.acked, f.applied = max(f.acked, p.echo), max(f.applied, p.index)
		if p.sent > f.asked {
			f.asked, f.askedAt = p.sent, now
		}
	case from == r.leader:
		r.election.succession = succession{unrest: p.unrest, last: r.peers[from].life}
		r.lease.echo, r.lease.prompt = max(r.lease.echo, p.sent), r.lease.prompt || p.prompt
		r.noteSynced(from, Position{p.synced, p.term})
		if p.echo != 0 {
			r.lease.offer(permit{p.index, r.timeOf(p.echo).Add(ForwardLease - p.lag)})
		}
	}
}

func (l *lease) offer(p permit) {
	l.waiting = append(l.waiting[:min(len(l.waiting), maxWaitingLeases-1)], p)
}

// updateLease starts the leases whose entries are applied and, on a leader,
// works out the quorum and the settled index.
func (r *Replica) updateLease(now mono.Time) {
	l := &r.lease
	if r.leading() {
		r.updateQuorum(now)
		r.updateSettled(now)
		if r.grantsLeases() {
			l.offer(permit{r.commit, r.timeOf(l.quorumAt).Add(ForwardLease)})
		}
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(p permit) bool {
		if p.index <= r.applied.Index {
			l.until = max(l.until, p.until)
		}
		return p.until <= max(l.until, now)
	})
}

func (r *Replica) updateQuorum(now mono.Time) {
	if r.election.headway.stuck() {
		return
	}
	var room [MaxCount]stamp
	acks := room[:r.cfg.Count]
	for i := range acks {
		if r.voters().Has(i) {
			acks[i] = r.peers[i].follower.acked
		}
	}
	if r.able(now) {
		acks[r.cfg.Index] = r.stamp(now)
	}
	slices.Sort(acks)
	r.lease.quorumAt = max(r.lease.quorumAt, acks[len(acks)-r.quorum()])
}

// updateSettled finds the least that any replica may have applied while it
// forwards. One that holds no lease must first apply the commit index.
func (r *Replica) updateSettled(now mono.Time) {
	settled := r.applied.Index
	for i := range r.peers {
		f := &r.peers[i].follower
		for len(f.permits) > 0 && f.permits[0].until <= now {
			f.permits = f.permits[1:]
		}
		switch own := i == r.cfg.Index; {
		case len(f.permits) == 0:
		case f.shadowed, own && now < r.lease.shadowedUntil:
			settled = min(settled, f.permits[0].index)
		case !own:
			settled = min(settled, max(f.applied, f.permits[0].index))
		}
	}
	if r.pair.bound() { // the partner gives itself leases
		settled = min(settled, r.peers[r.pair.partner].follower.applied)
	}
	r.lease.settled = max(r.lease.settled, settled)
}
