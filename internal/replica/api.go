// Package replica keeps one shard's log the same on a few machines. It owns
// Raft, the recovery of a restarted node, forwarding leases and snapshots, and
// knows nothing of what the entries mean.
//
// A Replica is a pure state machine for one goroutine: it uses no clock, socket
// or goroutine, and acts only through its Machine, Network and Disk. None of
// those may call back into it.
package replica

import (
	"io"
	"log/slog"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
)

// Limits and times that callers rely on.
const (
	// MaxCount is the most replicas that a shard may have.
	MaxCount = 7
	// MaxEntry is the longest entry, in bytes.
	MaxEntry = 2 << 20
	// ForwardLease is the longest that a replica forwards without word from a leader.
	ForwardLease = 3 * time.Second
	// QuorumWindow is how old the evidence behind Status.Quorum may be.
	QuorumWindow = 500 * time.Millisecond
	// PairLease is how long one of the last two voters forwards without the other, and can vouch
	// for it after a restart. It is also how long it must wait to go on with a third that returns.
	PairLease = 20 * time.Second
)

// Machine is the replicated state. It is called only from New and Flush.
type Machine interface {
	// Apply carries out a committed entry. Indexes rise, with gaps. The
	// Machine may keep entry but must not change it.
	Apply(index uint64, entry []byte)
	// Snapshot returns the whole state in chunks that never change afterwards. It calls pause after every
	// few milliseconds of work. The caller of Flush goes on meanwhile, and nothing is applied or restored.
	Snapshot(pause func()) []*chunk.Chunk
	// Restore replaces the whole state with chunks that Snapshot returned on
	// some replica. The Machine may keep them.
	Restore(chunks []*chunk.Chunk) error
}

// Network carries messages to the other replicas. It may lose, delay, reorder
// and repeat them, but must not forge or change them.
type Network interface {
	// Send takes ownership of msg, which is at most 4 MiB long. Messages that
	// are not bulk must not wait behind those that are.
	Send(to int, bulk bool, msg []byte)
}

// Disk stores writes in the background. The driver reports each one that is
// durable to Replica.Written.
type Disk interface {
	// Write queues w and returns at once. Log writes become durable in order,
	// each whole or not at all, so reporting one stands for all before it.
	// Snapshot writes are independent of log writes, and each is reported.
	Write(w Write)
	// Shelve lets the disk take a chunk out of memory, in its own time. It returns at once, and makes nothing durable.
	// Those of a snapshot that comes from the disk or from a peer have been shelved already.
	Shelve(c *chunk.Chunk)
}

// Position names a log entry.
type Position struct{ Index, Term uint64 }

// Entry is one record of the log. Data is empty in a leader's first entry.
type Entry struct {
	Position
	Data []byte
	// Voters is set in an entry that changes them. It has no Data.
	Voters Voters
}

// State is what a disk holds besides entries and snapshots.
type State struct {
	Term uint64   // zero only on a disk that has never been part of a shard
	Vote uint64   // Raft's identifier of the replica voted for in Term, or zero
	Base Position // the snapshot that the log starts from, or zero
	Last uint64   // the log is the entries after Base.Index, up to this index
	// Incarnations has the highest known of each peer, and the last in which this replica has recovered.
	Incarnations Incarnations
	// Refilling means that the disk was empty in a shard that had run, and has yet to copy a whole log.
	Refilling bool
}

// Snapshot is a Machine's state after the entry at Position.
type Snapshot struct {
	Position
	Chunks []*chunk.Chunk
}

// Write is a snapshot write if Snapshot is set, and otherwise a log write.
// Nothing that it refers to changes afterwards.
type Write struct {
	ID uint64
	// State replaces the disk's state. Its Base names a snapshot that is
	// already durable; earlier snapshots and entries may then be deleted.
	State State
	// Entries replace any with the same indexes.
	Entries []Entry
	// Snapshot is kept for a later State to name.
	Snapshot *Snapshot
}

// Saved is what a disk held at start-up. The zero value is an empty disk.
type Saved struct {
	State   State
	Chunks  []*chunk.Chunk // the snapshot at State.Base
	Entries []Entry        // those after State.Base, up to State.Last
}

// Config places a replica in its shard.
type Config struct {
	Index, Count int
	// Incarnation must be higher than that of any other process which may still run as this replica.
	Incarnation uint32
	// FirstStart allows an empty disk to found the shard, once every peer has answered. It has
	// no effect on a disk that holds state, or where a peer remembers this replica.
	FirstStart bool
	// AcceptLoss lets an empty disk recover though most are empty. What only those had held is lost.
	AcceptLoss bool
	// KnownNew has a first start go ahead on a majority. It is off because an operator cannot be sure that the shard is new. The
	// simulation is, and turns it on: its scripted runs all begin with that founding. See journal/bug-137-first-start-outruns-a-peer.md.
	KnownNew bool
	// Rand must not yield the same bytes in two lives of a replica.
	Rand io.Reader
	// Steal returns how much of its time a replica's machine loses, as far as is known. It may be nil.
	Steal func(index int) mono.Steal
	// Log may be nil.
	Log *slog.Logger
	// LogBytes is the least size of log that causes a snapshot, and the most that is
	// kept in memory for replicas that lag. Zero means 16 MiB.
	LogBytes int
}

// Status is a replica's view of its shard at one moment.
type Status struct {
	// Leader is the index of the leader, or -1 if none is known.
	Leader int
	Term   uint64
	// Leading means that this replica leads and has applied every entry of
	// earlier terms. While it holds in one Term, no accepted proposal is lost.
	Leading bool
	// Quorum means Leading, and that a quorum with working disks has
	// acknowledged, in this term, something sent within QuorumWindow.
	Quorum bool
	// ConfirmedAt is a time at which no later leader had been elected, or zero unless Leading.
	// Quorum does not show that of the present, since leadership can be passed on at once.
	ConfirmedAt mono.Time
	// ForwardUntil is when this replica must stop acting on its Machine's state.
	ForwardUntil mono.Time
	// Applied is the index of the last entry that the Machine reflects.
	Applied uint64
	// Settled is an index that every replica has applied, or must apply before
	// it forwards again. It never falls, and rises only while Leading.
	Settled uint64
	// Voters are the replicas that this one counts: all, unless one has been voted out.
	Voters Voters
	// Paired means that one has been, and that nothing can commit without this replica.
	Paired bool
	// Suspect means that this replica has started and not yet recovered.
	Suspect bool
	// Stalled says what this replica is waiting for. It is empty when all is well.
	Stalled string
}
