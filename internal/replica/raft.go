package replica

import (
	"fmt"
	"io"
	"log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/mono"
)

const (
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
	// followerPatience is how long the memory log waits for a silent follower.
	followerPatience = 2 * time.Second
)

// raftID turns a replica's index into Raft's identifier, where zero means none.
func raftID(index int) uint64 { return uint64(index + 1) }

func indexOf(id uint64) int { return int(id) - 1 }

// batchBytes bounds the entries in one message, unless it has only one.
func (r *Replica) batchBytes() int { return min(r.cfg.LogBytes/16+1, 1<<20) }

func (r *Replica) startRaft(now mono.Time) {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        raftID(r.cfg.Index),
		Storage:                   raftStorage{r},
		Applied:                   r.commit,
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckTicks,
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             uint64(r.batchBytes()),
		MaxCommittedSizePerReady:  math.MaxUint64,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		r.err = fmt.Errorf("start Raft: %w", err)
		return
	}
	r.node, r.recovery, r.download = node, nil, nil
	r.pair.doubt.upTo = r.log.last().Index
	if r.cfg.Incarnation > 0 {
		r.lease.shadowedUntil = now.Add(ForwardLease + driftMargin)
	}
	r.awaitLeader(now, -1)
	if r.eager() {
		r.election.campaignAt = now
	}
}

// plausible rejects the messages on which Raft would panic.
func (r *Replica) plausible(m *pb.Message) bool {
	if m.GetTerm() == 0 || m.GetTerm() > math.MaxInt64 || len(m.GetEntries()) > 0 && m.GetType() != pb.MsgApp {
		return false
	}
	past := m.GetTerm() < r.state.Term
	switch m.GetType() {
	case pb.MsgHeartbeat:
		return len(m.GetContext()) == 0 && (past || m.GetCommit() <= r.log.last().Index)
	case pb.MsgHeartbeatResp:
		return len(m.GetContext()) == 0
	case pb.MsgAppResp:
		// A rejection names the append that it answers, which may be from a leader's previous life.
		return past || m.GetIndex() <= r.log.last().Index || m.GetReject() && r.role != raft.StateLeader
	case pb.MsgApp:
		n := len(m.GetEntries())
		return (m.GetIndex() == 0 || m.GetLogTerm() > 0) && (n == 0 || m.GetEntries()[n-1].GetTerm() <= m.GetTerm())
	case pb.MsgSnap, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return true
	}
	return false
}

func (r *Replica) receiveRaft(now mono.Time, from int, m *pb.Message) {
	if m == nil {
		return
	}
	r.collect(now)
	if !r.plausible(m) {
		r.counts.malformed++
		return
	}
	m.From, m.To = new(raftID(from)), new(raftID(r.cfg.Index))
	if m.GetType() == pb.MsgAppResp {
		r.peers[from].appendedAfter = Position{}
	}
	if m.GetType() == pb.MsgSnap {
		at := Position{m.GetIndex(), m.GetLogTerm()}
		if at.Index > r.commit && !r.log.has(at) {
			if from == r.leader && r.download == nil {
				r.beginDownload(now, from)
			}
			return
		}
		m.Snapshot = r.raftSnapshot(at) // Raft will only acknowledge it
	}
	r.step(now, m)
	r.collect(now)
	switch {
	case m.GetTerm() != r.state.Term:
	case from == r.leader:
		r.awaitLeader(now, from)
	case m.GetType() == pb.MsgAppResp && !m.GetReject():
		r.peers[from].need(now, m.GetIndex(), followerPatience)
	}
}

func (r *Replica) step(now mono.Time, m *pb.Message) {
	if m.GetType() == pb.MsgVoteResp && now.Sub(r.election.candidateSince) > candidacyLimit {
		r.counts.stale++
		return
	}
	r.skipCommitted(m)
	if err := r.node.Step(m); err != nil {
		r.err = fmt.Errorf("step Raft with %v: %w", m.GetType(), err)
	}
}

// skipCommitted trims an append to start at the commit index, since Raft ignores one that
// starts below it. A new leader repeats its first append, ever longer, until that is
// acknowledged. So a follower with a slow disk would apply nothing while it still forwards.
func (r *Replica) skipCommitted(m *pb.Message) {
	if m.GetType() != pb.MsgApp || m.GetIndex() >= r.commit || r.commit-m.GetIndex() > uint64(len(m.Entries)) {
		return
	}
	n := r.commit - m.GetIndex()
	last := m.Entries[n-1]
	m.Index, m.LogTerm, m.Entries = last.Index, last.Term, m.Entries[n:]
}

// collect takes everything that Raft has ready.
//
// Raft is told at once that entries are stored and applied, since they are in
// the memory log and Flush applies them from there. What matters for safety is
// that votes and acknowledgements, a leader's own included, wait for the disk.
// So a replica whose disk is slow still applies what a quorum has committed.
func (r *Replica) collect(now mono.Time) {
	for r.node.HasReady() {
		rd := r.node.Ready()
		r.writer.proposed = 0
		was, role, leader := r.state, r.role, r.leader
		if rd.SoftState != nil {
			r.role, r.leader = rd.RaftState, indexOf(rd.Lead)
		}
		if rd.HardState != nil {
			r.state.Term, r.state.Vote, r.commit = rd.GetTerm(), rd.GetVote(), rd.GetCommit()
		}
		if rd.Snapshot != nil {
			r.install()
		}
		if len(rd.Entries) > 0 || r.state != was {
			r.persist(now, rd.Entries)
		}
		r.noteChanges(now, was, role, leader)
		r.noteAppended(now, rd.Entries)
		for _, m := range rd.Messages {
			r.route(now, m)
		}
	}
}

func (r *Replica) route(now mono.Time, m *pb.Message) {
	switch {
	case raft.IsLocalMsgTarget(m.GetTo()):
		for _, reply := range m.GetResponses() {
			if raft.IsLocalMsgTarget(reply.GetFrom()) {
				r.step(now, reply)
			} else {
				r.hold(now, reply)
			}
		}
	case m.GetTo() == raftID(r.cfg.Index):
		r.step(now, m)
	case m.GetType() == pb.MsgAppResp && !m.GetReject() && r.pair.bound() && indexOf(m.GetTo()) == r.pair.partner:
		r.acknowledge(Position{m.GetIndex(), m.GetTerm()})
	case m.GetType() == pb.MsgSnap:
		// Raft need not track the download: it repeats this notice with every
		// heartbeat until the follower acknowledges the position.
		at := m.GetSnapshot().GetMetadata()
		m.Index, m.LogTerm = at.Index, at.Term
		r.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
		fallthrough
	default:
		r.outbox = append(r.outbox, m)
	}
}

// spareRepeat empties a long append that repeats the last. Raft repeats one with every heartbeat until it is answered,
// which would swamp a thin link. The answer to an empty one has Raft send the entries, if they are still needed.
func (p *peer) spareRepeat(m *pb.Message) {
	const longRepeatBytes = 8 << 10
	if len(m.Entries) == 0 {
		return
	}
	after := Position{m.GetIndex(), m.GetTerm()}
	if after == p.appendedAfter && entryBytes(m.Entries) > longRepeatBytes {
		m.Entries = nil
	}
	p.appendedAfter = after
}

func (r *Replica) sendOutbox(now mono.Time) {
	for _, m := range r.outbox {
		r.peers[indexOf(m.GetTo())].spareRepeat(m)
		r.sendPulse(now, indexOf(m.GetTo()), m)
	}
	clear(r.outbox)
	r.outbox = r.outbox[:0]
	if r.role == raft.StateFollower && r.leader >= 0 && (r.lease.prompt || r.lease.reported != r.applied.Index) {
		r.sendPulse(now, r.leader, nil)
	}
	for i := range r.peers {
		if r.role == raft.StateLeader && r.lease.prompt && i != r.cfg.Index {
			r.sendPulse(now, i, nil)
		}
	}
	r.lease.prompt = false
	if r.role == raft.StateLeader && r.pair.bound() && r.pair.doubt.told != r.writer.durable {
		r.pair.doubt.told = r.writer.durable
		r.sendPulse(now, r.pair.partner, nil)
	}
}
