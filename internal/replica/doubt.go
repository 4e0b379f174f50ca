package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/mono"
)

// A follower whose leader dies is left with entries that it has acknowledged and
// that may or may not have committed. It must not forward for long without them, and
// cannot learn the answer until a leader is elected, which in a pair takes both.
//
// So the follower of a pair acknowledges only what the leader says that it has synced too.
// Such an entry is on two disks of three, and the follower can commit it by itself.
// The two syncs run side by side, so this delays nothing.

// doubt is what one of a pair knows of the entries that only the other may have committed.
type doubt struct {
	upTo     uint64   // the partner can have committed nothing later
	stored   Position // the latest acknowledgement that Raft has made, with the term that it made it in
	sent     Position // the most of it that has been sent
	synced   Position // what a leading partner last said is on its disk
	syncedBy life
	told     Position // as leader: what the partner was last told is on this disk
}

// acknowledge sends as much of an acknowledgement as the partner has synced.
func (r *Replica) acknowledge(stored Position) {
	d := &r.pair.doubt
	if stored.newer(d.stored) {
		d.stored = stored
	}
	index := uint64(0)
	if d.synced.Term == stored.Term {
		index = min(stored.Index, d.synced.Index)
	}
	// Raft answers a short acknowledgement with the missing entries, so repeating one would never end.
	sent := Position{index, stored.Term}
	if index < stored.Index && (index == 0 || !sent.newer(d.sent)) {
		return
	}
	if sent.newer(d.sent) {
		d.sent = sent
	}
	d.upTo = max(d.upTo, index)
	r.outbox = append(r.outbox, &pb.Message{Type: pb.MsgAppResp.Enum(), To: new(raftID(r.pair.partner)), Term: &stored.Term, Index: &index})
}

// noteSynced takes the leader's word on its disk, and sends the acknowledgement that waited for it.
func (r *Replica) noteSynced(leader int, synced Position) {
	d := &r.pair.doubt
	if !r.pair.bound() || !synced.newer(d.synced) {
		return
	}
	waited := d.stored.newer(d.synced)
	d.synced, d.syncedBy = synced, r.peers[leader].life
	if waited {
		r.acknowledge(d.stored)
	}
}

// commitOrphans commits the entries in doubt once their leader has restarted. Until
// then that life may still run and forward, so it must be the first to know of a commit.
func (r *Replica) commitOrphans(now mono.Time) {
	d, partner := &r.pair.doubt, r.pair.partner
	if d.syncedBy == r.peers[partner].life || r.outlivesPartner(partner) || d.synced.Term != r.state.Term || d.stored.Term != r.state.Term {
		return
	}
	last := Position{min(d.synced.Index, d.stored.Index), r.state.Term}
	if last.Index <= r.commit || !r.log.has(last) {
		return
	}
	r.counts.orphansCommitted += last.Index - r.commit
	r.step(now, &pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(raftID(partner)), To: new(raftID(r.cfg.Index)), Term: &last.Term, Commit: &last.Index,
	})
	r.collect(now)
}
