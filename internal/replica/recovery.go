package replica

import (
	"cmp"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"baton/internal/base/mono"
)

const (
	queryRetry = 100 * time.Millisecond
	// fetchWindow is how many batches of entries a suspect copies in a round trip.
	fetchWindow = 8
	// voteExpiry is when no candidate can still count a vote from this
	// replica's previous life. Only then may it recover without hearing from all.
	voteExpiry = candidacyLimit + 2*driftMargin
	// A replica that accepts a loss goes on to the next multiple of termsPerLoss, beyond any term that only the lost disks knew.
	// The other empty ones cannot recover without adopting that, so every later leader has it.
	termsPerLoss = 1_000_000_000
)

// Losses returns a number that is higher for a term after an accepted loss than for any before it.
func Losses(term uint64) uint64 { return term / termsPerLoss }

// recovery is the state of a suspect, which may have lost any part of its disk.
//
// It asks its peers for their terms and logs, adopts the highest term with the
// vote spent, copies the most up-to-date log, and waits for its disk. A peer
// answers only after it has stopped listening to the previous life, so the
// answers cover all that the previous life promised. In particular the copy
// reaches a surviving leader's match index for this replica, which makes that
// index true again before Raft sees a message.
type recovery struct {
	round    uint64 // a nonce
	mature   bool   // the round began after voteExpiry
	answers  [MaxCount]*answer
	vouchers Voters // a partner that has answered, which knows all that the previous life promised
	retryAt  mono.Time
	reason   string

	// These are set once the answers suffice.
	decided bool
	source  int
	target  Position // the end of the log to adopt
	after   Position // an entry of this log that the source may share
	waiting
}

func (r *Replica) beginRound(now mono.Time) {
	r.recovery = &recovery{round: r.nonce(), mature: now.Sub(r.started) >= voteExpiry, retryAt: now, reason: "recovering"}
	r.download = nil
}

func (r *Replica) answerQuery(now mono.Time, from int, q *query) {
	if r.writer.durableState.Incarnations[from] != r.state.Incarnations[from] {
		return
	}
	r.send(from, false, &answer{
		round: q.round, term: r.state.Term, last: r.log.last(),
		suspect: r.recovery != nil, leading: r.role == raft.StateLeader, refilling: r.state.Refilling,
		founding: r.founder && r.peers[from].lives == 1, pledge: r.pledgeOf(now, from),
		owing: r.owes(now, from, q.newcomer), newcomer: r.newcomer(), incarnations: r.state.Incarnations,
	}, 0)
}

func (r *Replica) receiveAnswer(now mono.Time, from int, a *answer) {
	v := r.recovery
	if v == nil || a.round != v.round {
		return
	}
	r.learnIncarnations(now, &a.incarnations)
	p := &r.peers[from]
	p.answered = cmp.Or(p.answered, a.round)
	v.answers[from], a.again = a, p.answered != a.round
	if a.pledge != (Position{}) && r.cfg.Count == pairedCount {
		v.vouchers |= 1 << from
		r.inherit(now, a.pledge, from)
	}
}

// recover takes the next step of recovery, and starts Raft after the last.
func (r *Replica) recover(now mono.Time) (next mono.Time) {
	if !r.recovery.decided && !r.decide(now) {
		return r.sendQueries(now)
	}
	v := r.recovery
	switch {
	case r.commit >= v.target.Index || r.log.has(v.target):
		if r.state.Refilling {
			r.state.Refilling = false
			r.persist(now, nil)
		}
		if len(r.writer.queue) == 0 {
			r.cfg.Log.Info("replica recovered", "term", r.state.Term, "last", r.state.Last, "took", now.Sub(r.started))
			r.startRaft(now)
		}
		return mono.Never
	case r.download != nil || r.writer.full():
		v.progress(now)
		return v.nudgeAt
	case v.hopeless(now):
		r.beginRound(now)
		return now
	case v.due:
		r.send(v.source, false, &fetch{v.round, v.after, v.target}, 0)
		r.asked(now, &v.waiting)
	}
	return r.await(now, &v.waiting, v.source)
}

func (r *Replica) sendQueries(now mono.Time) (next mono.Time) {
	if !r.recovery.mature && now.Sub(r.started) >= voteExpiry {
		r.cfg.Log.Warn("replica is stalled", "reason", r.recovery.reason)
		r.beginRound(now)
	}
	v := r.recovery
	if now < v.retryAt {
		return v.retryAt
	}
	var missing []int
	for i := range r.peers {
		if i == r.cfg.Index {
			continue
		}
		if v.answers[i] == nil {
			missing = append(missing, i)
		}
		r.send(i, false, &query{v.round, r.newcomer()}, 0)
	}
	switch term, last, source := r.best(); {
	case missing != nil:
		v.reason = fmt.Sprintf("recovering: waiting for replicas %v; start them with their disks, and empty only one whose disk is lost", missing)
	case term == 0:
		v.reason = "recovering: every replica's disk is empty; restore one. Make a first start only if the shard has never run: " +
			"otherwise retire a plane and add another, or restore a ground core from a backup"
	case r.mostlyEmpty(last) && !r.cfg.AcceptLoss:
		v.reason = fmt.Sprintf("recovering: most of the shard's disks are empty, and replica %d may lack what they had confirmed; "+
			"put one of them back, restore a backup, or start this node with --accept-loss", source)
	default:
		v.reason = fmt.Sprintf("recovering: a replica has been moved, and its old process may forward for up to %v more", PairLease)
	}
	v.retryAt = now.Add(queryRetry)
	if now.Sub(r.started) < queryRetry {
		v.retryAt = now.Add(eagerRetry)
	}
	return v.retryAt
}

// best returns the highest term and the most up-to-date log that this replica knows of, and who has that log.
func (r *Replica) best() (term uint64, last Position, source int) {
	term, last, source = r.state.Term, r.log.last(), r.cfg.Index
	for i, a := range r.recovery.answers {
		if a == nil {
			continue
		}
		term = max(term, a.term, a.last.Term)
		if a.last.newer(last) {
			last, source = a.last, i
		}
	}
	return term, last, source
}

// answering returns the peers whose answers pass a test.
func (v *recovery) answering(passes func(from int, a *answer) bool) (peers Voters) {
	for i, a := range v.answers {
		if a != nil && passes(i, a) {
			peers |= 1 << i
		}
	}
	return peers
}

// decide picks the term and log to adopt, if the answers allow it.
func (r *Replica) decide(now mono.Time) bool {
	v := r.recovery
	term, target, source := r.best()
	strangers := v.answering(func(_ int, a *answer) bool { return a.term == 0 || a.founding })
	usable := v.answering(func(from int, a *answer) bool { return !a.owing && !r.owes(now, from, a.newcomer) })
	counted := usable & v.answering(func(_ int, a *answer) bool { return a.again || !r.newcomer() })
	loses, wasEmpty := v.vouchers == 0 && r.mostlyEmpty(target), r.state.Term == 0
	switch {
	case r.founder && (strangers.count() == r.cfg.Count-1 || r.cfg.KnownNew && strangers.count()+1 >= r.quorum()):
		// There was no previous life, so there is nothing to make good. Any peer that is silent might remember one.
		r.state.Term, target = 1, Position{}
	case loses && !r.cfg.AcceptLoss:
		return false
	case term > 0 && (r.suffice(counted) || v.vouchers != 0):
		if !r.suffice(counted) {
			r.counts.vouchedFor++
		}
		if loses {
			term = (Losses(term) + 1) * termsPerLoss
		}
		r.founder, r.state.Term, r.state.Vote = false, term, raftID(r.cfg.Index)
	case term > 0 && r.suffice(usable):
		r.beginRound(now)
		return false
	default:
		return false
	}
	r.state.Incarnations[r.cfg.Index] = r.cfg.Incarnation
	r.state.Refilling = r.state.Refilling || wasEmpty && target.Index > 1
	r.persist(now, nil)
	v.decided, v.source, v.target, v.due = true, source, target, true
	v.progress(now)
	v.after = r.log.at(max(min(r.log.last().Index, target.Index), r.log.base.Index))
	v.reason = fmt.Sprintf("recovering: copying the log of replica %d", source)
	return true
}

// mostlyEmpty reports whether this disk is one of a quorum that are empty or still being refilled, in a shard that has run. The best log
// that is left may then lack committed entries. Entry 1 is a leader's own, and may be there before a quorum has anything. spec/skips.pml is the model.
// A disk that has a term is not empty, though no entry may have reached it yet.
func (r *Replica) mostlyEmpty(best Position) bool {
	refilling := r.recovery.answering(func(_ int, a *answer) bool { return a.refilling })
	empty := refilling | r.recovery.answering(func(_ int, a *answer) bool { return a.term == 0 })
	hasRun := best.Index > 1 || r.state.Refilling || refilling != 0
	return (r.state.Refilling || r.state.Term == 0) && empty.count()+1 >= r.quorum() && hasRun
}

// suffice reports whether those peers are all, or have a leader and a quorum of recovered replicas in its term.
// A higher term elsewhere, as on this replica's own disk, is that of a campaign which has not been won.
func (r *Replica) suffice(peers Voters) bool {
	v := r.recovery
	confirmed := func(_ int, leader *answer) bool {
		inTerm := v.answering(func(_ int, a *answer) bool { return !a.suspect && a.term == leader.term })
		return leader.leading && (inTerm&peers).count() >= r.quorum()
	}
	return peers.count() == r.cfg.Count-1 || v.mature && peers&v.answering(confirmed) != 0
}

func (r *Replica) answerFetch(now mono.Time, from int, f *fetch) {
	reply := fetched{round: f.round, after: f.after}
	switch {
	case f.target.Index >= r.log.base.Index && !r.log.has(f.target):
		reply.outcome = fetchGone
	case min(f.after.Index, f.target.Index) < r.log.base.Index:
		reply.outcome = fetchCompacted
	case !r.log.has(f.after) || f.after.Index >= f.target.Index:
		reply.outcome = fetchConflict
	default:
		r.peers[from].need(now, f.after.Index, copyPatience)
		for n := 1; ; n++ {
			reply.entries = r.log.between(reply.after.Index, f.target.Index, r.batchBytes())
			end := positionOf(reply.entries[len(reply.entries)-1])
			if n == fetchWindow || end == f.target {
				break
			}
			r.send(from, true, &fetched{f.round, reply.after, fetchMore, reply.entries}, entryBytes(reply.entries))
			reply.after = end
		}
	}
	r.send(from, true, &reply, entryBytes(reply.entries))
}

func (r *Replica) receiveFetched(now mono.Time, from int, f *fetched) {
	v := r.recovery
	if v == nil || !v.decided || f.round != v.round || from != v.source || f.after != v.after || r.download != nil {
		return
	}
	switch {
	case f.outcome <= fetchMore && len(f.entries) > 0:
		// Entries are cut only at a conflict: this disk may be a sound one that
		// others depend on, and the process may die at any point.
		entries := f.entries
		v.after = positionOf(entries[len(entries)-1])
		for len(entries) > 0 && r.log.has(positionOf(entries[0])) {
			entries = entries[1:]
		}
		if len(entries) > 0 {
			r.persist(now, entries)
		}
	case f.outcome == fetchConflict && v.after.Index > r.log.base.Index:
		for term := v.after.Term; v.after.Term == term && v.after.Index > r.log.base.Index; {
			v.after = r.log.at(v.after.Index - 1)
		}
	case f.outcome == fetchConflict:
		v.reason = fmt.Sprintf("recovering: this disk and that of replica %d hold different histories; empty the wrong one", from)
		return
	case f.outcome == fetchCompacted:
		r.beginDownload(now, from)
	default:
		r.beginRound(now)
		return
	}
	v.progress(now)
	v.due = f.outcome != fetchMore
}

// adoptSnapshot is a suspect's use of a download.
func (r *Replica) adoptSnapshot(now mono.Time) {
	at := r.download.Position
	if at.Index <= r.applied.Index {
		return
	}
	if at.Term > r.state.Term {
		r.state.Term, r.state.Vote = at.Term, raftID(r.cfg.Index)
	}
	r.install()
	r.persist(now, nil)
	r.recovery.after, r.recovery.due = at, true
}
