package replica

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryOverhead is what an entry costs in memory besides its data.
const entryOverhead = 160

func raftEntry(e Entry) *pb.Entry {
	at := e.Position
	if e.Voters != 0 {
		return &pb.Entry{Index: &at.Index, Term: &at.Term, Type: votersEntry.Enum(), Data: []byte{byte(e.Voters)}}
	}
	return &pb.Entry{Index: &at.Index, Term: &at.Term, Data: e.Data}
}

// entryOf is the inverse of raftEntry.
func entryOf(e *pb.Entry) Entry {
	voters := votersIn(e)
	if voters != 0 {
		return Entry{Position: positionOf(e), Voters: voters}
	}
	return Entry{Position: positionOf(e), Data: e.GetData()}
}

func positionOf(e *pb.Entry) Position { return Position{e.GetIndex(), e.GetTerm()} }

func entryBytes(entries []*pb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData()) + entryOverhead
	}
	return n
}

// newer is Raft's order on the ends of logs.
func (p Position) newer(q Position) bool {
	return p.Term > q.Term || p.Term == q.Term && p.Index > q.Index
}

// memoryLog is the recent end of the log. It runs ahead of the disk, and is
// trimmed independently of it. Slices that it has handed out never change.
type memoryLog struct {
	base    Position // the entry before the first
	entries []*pb.Entry
	ends    []int // ends[i] is the running size in bytes up to index base.Index+i
}

func (l *memoryLog) reset(base Position) { *l = memoryLog{base: base, ends: []int{0}} }

func (l *memoryLog) last() Position { return l.at(l.base.Index + uint64(len(l.entries))) }

// at needs an index from the base to the last.
func (l *memoryLog) at(index uint64) Position {
	if index == l.base.Index {
		return l.base
	}
	return positionOf(l.entries[index-l.base.Index-1])
}

func (l *memoryLog) has(p Position) bool {
	return p.Index >= l.base.Index && p.Index <= l.last().Index && l.at(p.Index) == p
}

// bytesAfter returns the size of the entries after index.
func (l *memoryLog) bytesAfter(index uint64) int {
	return l.ends[len(l.entries)] - l.ends[index-l.base.Index]
}

// between returns entries after one index and up to another: as many as fit in
// limit bytes, and at least one if there is any.
func (l *memoryLog) between(after, upTo uint64, limit int) []*pb.Entry {
	lo, n := int(after-l.base.Index), int(upTo-after)
	n = sort.Search(n, func(i int) bool { return i > 0 && l.ends[lo+i+1]-l.ends[lo] > limit })
	return l.entries[lo : lo+n : lo+n]
}

// put replaces everything from the first of entries on.
func (l *memoryLog) put(entries []*pb.Entry) {
	if keep := int(entries[0].GetIndex() - l.base.Index - 1); keep < len(l.entries) {
		l.entries, l.ends = slices.Clip(l.entries[:keep]), l.ends[:keep+1]
	}
	l.entries = append(l.entries, entries...)
	for i := range entries {
		l.ends = append(l.ends, l.ends[len(l.ends)-1]+entryBytes(entries[i:i+1]))
	}
}

// tail returns the lowest index that has at most size bytes after it.
func (l *memoryLog) tail(size int) uint64 {
	return l.base.Index + uint64(sort.SearchInts(l.ends, l.ends[len(l.entries)]-size))
}

// trim forgets the entries up to index.
func (l *memoryLog) trim(index uint64) {
	n := index - l.base.Index
	l.base, l.entries, l.ends = l.at(index), slices.Clone(l.entries[n:]), slices.Clone(l.ends[n:])
}

// raftStorage shows a replica's memoryLog to Raft.
type raftStorage struct{ *Replica }

func (r *Replica) raftSnapshot(at Position) *pb.Snapshot {
	members := new(pb.ConfState)
	for i := range r.peers {
		if r.voters().Has(i) {
			members.Voters = append(members.Voters, raftID(i))
		} else {
			members.Learners = append(members.Learners, raftID(i))
		}
	}
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: pb.EnsureConfState(members)}}
}

// InitialState implements raft.Storage. The commit index is not kept on disk:
// a restarted replica learns it from a leader.
func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.commit)}
	return hard, s.raftSnapshot(s.log.base).GetMetadata().GetConfState(), nil
}

// Entries implements raft.Storage.
func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	return s.log.between(lo-1, hi-1, int(min(maxSize, 1<<30))), nil
}

// Term implements raft.Storage.
func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

// LastIndex implements raft.Storage.
func (s raftStorage) LastIndex() (uint64, error) { return s.log.last().Index, nil }

// FirstIndex implements raft.Storage.
func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

// Snapshot implements raft.Storage. It only says where the log begins: a
// follower that lacks that entry pulls a fresh snapshot by itself.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.raftSnapshot(s.log.base), nil }
