package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/flaw"
	"baton/internal/base/mono"
)

const (
	defaultLogBytes = 16 << 20
	// applyBytes bounds the entries that one Flush applies.
	applyBytes = 256 << 10
	// maxBacklogBytes bounds the entries that are proposed and not yet applied.
	maxBacklogBytes = 32 << 20
)

// Replica is one member of a shard.
type Replica struct {
	cfg     Config
	machine Machine
	net     Network
	rand    *rand.Rand
	life    life
	started mono.Time
	founder bool   // this life is a first start on an empty disk, and has learnt of no earlier one
	peers   []peer // by index, with an unused one for this replica
	err     error

	state   State // as the disk will hold it once every write is durable
	log     memoryLog
	commit  uint64
	applied Position
	writer  writer

	// Exactly one of these is set: Raft starts when recovery ends.
	recovery *recovery
	node     *raft.RawNode

	role     raft.StateType
	leader   int
	outbox   []*pb.Message
	election election
	lease    lease
	logged   Voters // as the last change that this life has seen names them
	pair     pair
	download *download
	taking   *taking
	streams  uint64 // numbers its downloads and its nudges
	counts   counts
}

type counts struct {
	malformed, stale, refused, heldDropped            uint64
	campaigns, leaderChanges, transfers, gaveWay      uint64
	snapshotsTaken, snapshotsSent, snapshotsInstalled uint64
	voterChanges, vouchedFor, orphansCommitted        uint64
	slowLeaders                                       uint64
}

// New starts a replica, as a suspect, from what its disk held. It restores m
// if there is a snapshot.
func New(now mono.Time, cfg Config, saved Saved, m Machine, n Network, d Disk) (*Replica, error) {
	if cfg.Count < 1 || cfg.Count > MaxCount || cfg.Index < 0 || cfg.Index >= cfg.Count {
		return nil, fmt.Errorf("replica %d of %d: a shard has 1 to %d replicas, numbered from 0", cfg.Index, cfg.Count, MaxCount)
	}
	empty := saved.State.Term == 0
	if empty && cfg.Count == 1 && !cfg.FirstStart {
		return nil, errors.New("the disk is empty and the shard has no other replica to recover from: restore the disk, or make a first start")
	}
	if known := saved.State.Incarnations[cfg.Index]; known > cfg.Incarnation {
		return nil, superseded(cfg.Incarnation, known)
	}
	var seed [32]byte
	if _, err := io.ReadFull(cfg.Rand, seed[:]); err != nil {
		return nil, fmt.Errorf("seed the replica: %w", err)
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.LogBytes <= 0 {
		cfg.LogBytes = defaultLogBytes
	}
	r := &Replica{
		cfg: cfg, machine: m, net: n, rand: rand.New(rand.NewChaCha8(seed)),
		started: now, founder: empty && cfg.FirstStart, peers: make([]peer, cfg.Count),
		writer: writer{disk: d, durableState: saved.State}, leader: -1,
	}
	r.life, r.logged = life(r.nonce()), r.voters()
	for i := range r.peers {
		r.peers[i].nonce, r.peers[i].pulsedAt = r.nonce(), now
	}
	if err := r.load(saved); err != nil {
		return nil, err
	}
	r.beginRound(now)
	if flaw.On(flaw.Recovery) {
		r.startRaft(now)
	}
	return r, r.err
}

func (r *Replica) load(saved Saved) error {
	r.state = saved.State
	r.log.reset(r.state.Base)
	if r.state.Base.Index > 0 {
		r.restore(Snapshot{r.state.Base, saved.Chunks})
	}
	for _, e := range saved.Entries {
		if want := r.log.last().Index + 1; e.Index != want {
			return fmt.Errorf("the saved log has entry %d in place of %d", e.Index, want)
		}
		r.log.put([]*pb.Entry{raftEntry(e)})
	}
	if last := r.log.last().Index; last != r.state.Last {
		return fmt.Errorf("the saved log ends at entry %d in place of %d", last, r.state.Last)
	}
	return r.err
}

// Receive handles a message from another replica, and keeps msg. The clock
// must have been read after msg arrived. Call Flush afterwards.
func (r *Replica) Receive(now mono.Time, from int, msg []byte) {
	e, err := decode(msg)
	if from < 0 || from >= r.cfg.Count || from == r.cfg.Index {
		err = errors.New("the sender is not another replica of this shard")
	}
	if err != nil {
		r.counts.malformed++
		if r.counts.malformed&(r.counts.malformed-1) == 0 {
			r.cfg.Log.Warn("refused a replication message", "from", from, "error", err, "count", r.counts.malformed)
		}
		return
	}
	if h, ok := e.body.(*hello); ok {
		r.greet(now, from, e, h)
		return
	}
	if e.from != r.peers[from].life || e.to != r.life {
		r.counts.stale++
		r.sendHello(from, 0)
		return
	}
	switch b := e.body.(type) {
	case *pulse:
		r.learnIncarnations(now, &b.incarnations)
		if r.node != nil && (b.raft == nil || !r.shuns(from, b.raft)) {
			r.peers[from].pulsedAt = now
			r.receiveRaft(now, from, b.raft)
			r.receivePulse(now, from, b)
		}
	case *pledge:
		r.receivePledge(now, from, b)
	case *query:
		r.answerQuery(now, from, b)
	case *answer:
		r.receiveAnswer(now, from, b)
	case *fetch:
		r.answerFetch(now, from, b)
	case *fetched:
		r.receiveFetched(now, from, b)
	case *pull:
		r.peers[from].upload.ask(b)
	case *piece:
		r.receivePiece(now, from, b)
	case *nudge:
		r.peers[from].nudge = b.number
	case *nudged:
		r.receiveNudged(now, b)
	}
}

// Propose appends a copy of entry to the log. It refuses unless this replica is
// Leading, the entry has 1 to MaxEntry bytes, and the backlog has room. An
// accepted entry may still be lost if leadership is. Call Flush afterwards.
func (r *Replica) Propose(entry []byte) bool {
	if !r.leading() || len(entry) == 0 || len(entry) > MaxEntry ||
		r.log.bytesAfter(r.applied.Index)+r.writer.proposed > maxBacklogBytes || r.writer.full() ||
		r.node.Propose(entry) != nil {
		r.counts.refused++
		return false
	}
	r.writer.proposed += len(entry) + entryOverhead
	return true
}

// Confirm has a leader ask its followers at once whether it still leads, so that
// Status.ConfirmedAt reaches the present in a round trip. Call Flush afterwards.
func (r *Replica) Confirm() { r.lease.prompt = true }

// Flush runs timers, applies committed entries and sends messages. It returns
// when it next needs to be called if nothing else happens, which is now if
// work remains. After an error the replica must not be used.
func (r *Replica) Flush(now mono.Time) (next mono.Time, err error) {
	if r.node != nil {
		r.collect(now)
	}
	next = r.runDownload(now)
	if r.recovery != nil {
		next = min(next, r.recover(now))
	}
	next = min(next, r.runPair(now))
	if r.node != nil && r.err == nil {
		next = min(next, r.runTimers(now))
		r.apply()
		r.updateLease(now)
		r.sendOutbox(now)
	}
	next = min(next, r.runPurge(now))
	r.runSnapshot()
	if r.taking != nil {
		next = now
	}
	if r.node != nil && r.err == nil {
		r.compact(now)
		if r.applied.Index < r.commit {
			next = now
		}
	}
	next = min(next, r.runUploads(now))
	r.election.wakeAt = next
	return next, r.err
}

func (r *Replica) apply() {
	if r.taking != nil {
		return
	}
	for _, e := range r.log.between(r.applied.Index, r.commit, applyBytes) {
		r.applied = positionOf(e)
		r.writer.sinceSnapshot += len(e.GetData()) + entryOverhead
		if len(e.GetData()) > 0 && votersIn(e) == 0 {
			r.machine.Apply(r.applied.Index, e.GetData())
		}
	}
}

func (r *Replica) restore(s Snapshot) {
	r.abandonSnapshot()
	r.writer.snapshotted(s.Chunks)
	if err := r.machine.Restore(s.Chunks); err != nil {
		r.err = fmt.Errorf("restore the snapshot at entry %d: %w", s.Index, err)
	}
	r.applied, r.commit = s.Position, s.Index
}

func (r *Replica) quorum() int { return r.cfg.Count/2 + 1 }

// leading relies on a leader's first entry being committed after all earlier ones.
func (r *Replica) leading() bool {
	return r.role == raft.StateLeader && r.applied.Term == r.state.Term
}

var waitingForPartner = func() (reasons [pairedCount]string) {
	for i := range reasons {
		reasons[i] = fmt.Sprintf("waiting for replica %d, the only other voter; after %v of its silence the third may vote again", i, PairLease)
	}
	return reasons
}()

// Status is cheap, and does not allocate.
func (r *Replica) Status(now mono.Time) Status {
	s := Status{
		Leader: r.leader, Term: r.state.Term, Leading: r.leading(), Quorum: r.hasQuorum(now),
		ForwardUntil: r.lease.until, Applied: r.applied.Index, Settled: r.lease.settled, Suspect: r.recovery != nil,
		Voters: r.voters(), Paired: now < r.pair.heldUntil,
	}
	if r.grantsLeases() {
		s.ConfirmedAt = r.timeOf(r.lease.quorumAt)
	}
	switch {
	case r.writer.stall(now) > diskStall:
		s.Stalled = "waiting for this node's disk"
	case s.Suspect:
		s.Stalled = r.recovery.reason
	case s.Leader < 0 && r.pair.bound():
		s.Stalled = waitingForPartner[r.pair.partner]
	case s.Leader < 0:
		s.Stalled = "waiting for a majority of replicas to elect a leader"
	case r.download != nil:
		s.Stalled = "copying a snapshot from the leader"
	case r.election.headway.stuck():
		s.Stalled = "leading, and waiting for a majority of replicas to store its entries; check their disks, and that large datagrams reach them"
	case s.Leader == r.cfg.Index && !s.Quorum:
		s.Stalled = "leading, and waiting for a majority of replicas to answer"
	case now >= s.ForwardUntil:
		s.Stalled = "catching up, and waiting for a forwarding lease"
	}
	return s
}

// Counters adds this replica's counters to m.
func (r *Replica) Counters(m map[string]uint64) {
	m["replica_malformed_messages"] += r.counts.malformed
	m["replica_stale_messages"] += r.counts.stale
	m["replica_proposals_refused"] += r.counts.refused
	m["replica_replies_dropped"] += r.counts.heldDropped
	m["replica_campaigns"] += r.counts.campaigns
	m["replica_leader_changes"] += r.counts.leaderChanges
	m["replica_leadership_transfers"] += r.counts.transfers
	m["replica_leadership_given_up"] += r.counts.gaveWay
	m["replica_slow_leader_transfers"] += r.counts.slowLeaders
	m["replica_voter_changes"] += r.counts.voterChanges
	m["replica_recoveries_vouched"] += r.counts.vouchedFor
	m["replica_orphans_committed"] += r.counts.orphansCommitted
	m["replica_snapshots_taken"] += r.counts.snapshotsTaken
	m["replica_snapshots_sent"] += r.counts.snapshotsSent
	m["replica_snapshots_installed"] += r.counts.snapshotsInstalled
	m["replica_disk_writes"] += r.writer.lastID
}
