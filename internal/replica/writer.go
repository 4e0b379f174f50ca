package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
)

const (
	// diskStall is how long a disk may finish nothing before its replica avoids leading.
	diskStall = time.Second
	// diskDead is how long before it stops counting towards Status.Quorum.
	diskDead = 3 * time.Second
	// maxUnwrittenBytes bounds the entries queued for the disk. Past it a leader
	// refuses proposals and a suspect stops fetching. A follower's queue is
	// bounded by what its leader keeps in flight.
	maxUnwrittenBytes = 64 << 20
	// maxHeld bounds the replies to peers that wait for one write. More are dropped.
	maxHeld = 1024
)

// writer tracks what the disk has yet to finish.
type writer struct {
	disk         Disk
	lastID       uint64
	queue        []logWrite
	bytes        int // in queue
	proposed     int // bytes that Raft has accepted and not yet handed over
	progressAt   mono.Time
	lastWait     time.Duration
	durableState State
	durable      Position // the end of the log, as of the last write that this life has finished

	snapshotID    uint64 // this replica's own snapshot being written, or zero
	snapshotAt    Position
	snapshotBytes int // the size of the latest snapshot
	tableBytes    int // and of its first chunk. The others are pages that never change.
	sinceSnapshot int // bytes of entries applied after it

	purge purge
}

type logWrite struct {
	id    uint64
	state State
	last  Position
	bytes int
	held  []*pb.Message
}

// stall returns how long the disk has had log writes and finished none.
func (w *writer) stall(now mono.Time) time.Duration {
	if len(w.queue) == 0 {
		return 0
	}
	return now.Sub(w.progressAt)
}

func (w *writer) lag(now mono.Time) time.Duration { return max(w.stall(now), w.lastWait) }

func (w *writer) full() bool { return w.bytes > maxUnwrittenBytes }

func (w *writer) write(write Write) uint64 {
	w.lastID++
	write.ID = w.lastID
	w.disk.Write(write)
	return write.ID
}

func (w *writer) snapshotted(chunks []*chunk.Chunk) {
	w.snapshotBytes, w.tableBytes, w.sinceSnapshot = 0, 0, 0
	if len(chunks) > 0 {
		w.tableBytes = chunks[0].Len()
	}
	for _, c := range chunks {
		w.snapshotBytes += c.Len()
	}
}

// persist puts entries in the log, and writes them with the current state.
func (r *Replica) persist(now mono.Time, entries []*pb.Entry) {
	if len(entries) > 0 {
		r.log.put(entries)
	}
	r.state.Last = r.log.last().Index
	write := Write{State: r.state, Entries: make([]Entry, len(entries))}
	for i, e := range entries {
		write.Entries[i] = entryOf(e)
	}
	w, size := &r.writer, entryBytes(entries)
	if len(w.queue) == 0 {
		w.progressAt = now
	}
	w.bytes += size
	w.queue = append(w.queue, logWrite{id: w.write(write), state: r.state, last: r.log.last(), bytes: size})
}

// hold delivers a vote or acknowledgement once all earlier log writes are durable.
func (r *Replica) hold(now mono.Time, m *pb.Message) {
	if len(r.writer.queue) == 0 {
		r.route(now, m)
		return
	}
	last := &r.writer.queue[len(r.writer.queue)-1]
	if len(last.held) >= maxHeld && m.GetTo() != raftID(r.cfg.Index) {
		r.counts.heldDropped++
		return
	}
	last.held = append(last.held, m)
}

// Written reports that the Write with this ID is durable. Call Flush afterwards.
func (r *Replica) Written(now mono.Time, id uint64) {
	w := &r.writer
	if id == w.snapshotID {
		w.snapshotID = 0
		if w.snapshotAt.Index > r.state.Base.Index {
			r.state.Base = w.snapshotAt
			r.persist(now, nil)
		}
		return
	}
	if r.download != nil && id == r.download.write {
		r.download.durable = true
		return
	}
	done := 1 + slices.IndexFunc(w.queue, func(l logWrite) bool { return l.id == id })
	if done == 0 {
		return // the snapshot of an abandoned download
	}
	w.lastWait, w.progressAt = w.stall(now), now
	for _, l := range w.queue[:done] {
		w.bytes, w.durableState, w.durable = w.bytes-l.bytes, l.state, l.last
		for _, m := range l.held {
			r.route(now, m)
		}
	}
	w.queue = slices.Delete(w.queue, 0, done)
	if r.node != nil {
		r.collect(now)
	}
}

// diskNeedsSnapshot reports whether the log on disk has outgrown its bound.
func (r *Replica) diskNeedsSnapshot() bool {
	w := &r.writer
	// Pages are only copied, which is far faster than applying a log of their size at the next start.
	limit := max(r.cfg.LogBytes, 2*w.tableBytes+(w.snapshotBytes-w.tableBytes)/4)
	limit += limit * r.cfg.Index / (2 * r.cfg.Count) // so that replicas take turns
	return (w.sinceSnapshot > limit || w.purge.due && w.sinceSnapshot > 0) && w.snapshotID == 0
}

func (w *writer) writeSnapshot(s *Snapshot) {
	w.snapshotted(s.Chunks)
	w.purge = purge{}
	w.snapshotID, w.snapshotAt = w.write(Write{Snapshot: s}), s.Position
}

// compact keeps the log in memory bounded.
func (r *Replica) compact(now mono.Time) {
	w := &r.writer
	// Entries are kept to spare a lagging replica a snapshot, which is worth little while that is small.
	kept := min(max(w.snapshotBytes/8, r.cfg.LogBytes/16), r.cfg.LogBytes)
	slack := kept / 4 // trimming copies, so it waits until it is worth it
	size := r.log.bytesAfter(r.log.base.Index)
	if size <= kept+slack {
		return
	}
	upTo := min(r.applied.Index, r.log.tail(kept))
	oldest := r.log.tail(max(16*r.cfg.LogBytes, w.snapshotBytes))
	for i := range r.peers {
		if p := &r.peers[i]; now < p.needsUntil && p.needs >= oldest {
			upTo = min(upTo, p.needs)
		}
	}
	if size-r.log.bytesAfter(upTo) >= slack {
		r.log.trim(upTo)
	}
}
