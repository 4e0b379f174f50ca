// Package memdisk is a replica.Disk in memory, for deterministic simulation.
// Its owner decides when writes become durable and when the power fails.
package memdisk

import (
	"maps"
	"slices"

	"baton/internal/base/chunk"
	"baton/internal/replica"
)

// Disk is a simulated disk. The zero value is empty.
type Disk struct {
	state     replica.State
	entries   []replica.Entry // those after state.Base, up to state.Last
	snapshots map[uint64][]*chunk.Chunk
	queued    []replica.Write
}

// Write queues w.
func (d *Disk) Write(w replica.Write) { d.queued = append(d.queued, w) }

// Shelve leaves the chunk where it is.
func (*Disk) Shelve(*chunk.Chunk) {}

// Pending returns the number of writes that are not yet durable.
func (d *Disk) Pending() int { return len(d.queued) }

// Sync makes every queued write durable, and returns the IDs to pass to Replica.Written.
func (d *Disk) Sync() []uint64 {
	return d.sync(func(replica.Write) bool { return true })
}

// SyncLog is Sync for log writes alone: snapshots stay queued.
func (d *Disk) SyncLog() []uint64 {
	return d.sync(func(w replica.Write) bool { return w.Snapshot == nil })
}

// Crash cuts the power: at most the first keep queued writes survive.
func (d *Disk) Crash(keep int) {
	d.queued = d.queued[:min(keep, len(d.queued))]
	d.Sync()
}

// Clone returns a copy of what is durable, to be used later as an old disk.
func (d *Disk) Clone() *Disk {
	return &Disk{state: d.state, entries: slices.Clone(d.entries), snapshots: maps.Clone(d.snapshots)}
}

// Saved returns what is durable. The caller may change the chunks.
func (d *Disk) Saved() replica.Saved {
	return replica.Saved{State: d.state, Entries: slices.Clone(d.entries), Chunks: copies(d.snapshots[d.state.Base.Index])}
}

func copies(chunks []*chunk.Chunk) (copied []*chunk.Chunk) {
	for _, c := range chunks {
		data, _ := c.Bytes() // it is in memory
		copied = append(copied, chunk.Of(slices.Clone(data)))
	}
	return copied
}

func (d *Disk) sync(chosen func(replica.Write) bool) (ids []uint64) {
	d.queued = slices.DeleteFunc(d.queued, func(w replica.Write) bool {
		if !chosen(w) {
			return false
		}
		if w.Snapshot != nil {
			d.storeSnapshot(w.Snapshot)
		} else {
			d.storeLog(w)
		}
		ids = append(ids, w.ID)
		return true
	})
	return ids
}

func (d *Disk) storeSnapshot(s *replica.Snapshot) {
	if d.snapshots == nil {
		d.snapshots = map[uint64][]*chunk.Chunk{}
	}
	d.snapshots[s.Index] = copies(s.Chunks)
}

func (d *Disk) storeLog(w replica.Write) {
	base := w.State.Base.Index
	if base != d.state.Base.Index {
		d.entries = d.entries[min(base-d.state.Base.Index, uint64(len(d.entries))):]
		maps.DeleteFunc(d.snapshots, func(index uint64, _ []*chunk.Chunk) bool { return index < base })
	}
	if len(w.Entries) > 0 {
		d.entries = append(d.entries[:w.Entries[0].Index-base-1], w.Entries...)
	}
	d.entries = d.entries[:w.State.Last-base]
	d.state = w.State
}
