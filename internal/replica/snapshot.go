package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
)

// A replica that needs a snapshot pulls it piece by piece, with a window of
// pieces outstanding, so a transfer never outruns the link or the receiver.
// The source takes a snapshot for the purpose, and keeps none otherwise.
const (
	pullWindow = 16
	// A piece is a quarter of a batch of entries. It is more, up to maxPieceBytes, if that would make over fewPieces.
	fewPieces     = 16 * pullWindow
	maxPieceBytes = 256 << 10
	// uploadPatience is how long a source keeps a snapshot, and the entries
	// after it, for a receiver that is silent or busy storing it.
	uploadPatience   = 30 * time.Second
	fragmentOverhead = 16
	// maxReserveBytes bounds the memory reserved on a peer's word.
	maxReserveBytes = 64 << 20
)

// upload is a snapshot on its way to one peer.
type upload struct {
	stream  uint64
	begun   bool
	asked   []uint64 // at most 2*pullWindow; the receiver repeats what is dropped
	askedAt mono.Time
	at      Position
	size    int     // of a piece
	pieces  [][]cut // nil once the stream has ended
}

func (u *upload) ask(p *pull) {
	if p.stream > u.stream {
		*u = upload{stream: p.stream}
	}
	if p.stream == u.stream && len(u.asked) < 2*pullWindow {
		u.asked = append(u.asked, p.seq)
	}
}

// cut is a fragment that has yet to be read.
type cut struct {
	of       *chunk.Chunk
	from, to int
}

// split cuts chunks into at least one piece of about size bytes, without reading them.
func split(chunks []*chunk.Chunk, size int) [][]cut {
	pieces, room := [][]cut{nil}, size
	for _, c := range chunks {
		for from, more := 0, true; more; more = from < c.Len() {
			if room <= 0 {
				pieces, room = append(pieces, nil), size
			}
			n := min(c.Len()-from, room)
			pieces[len(pieces)-1] = append(pieces[len(pieces)-1], cut{c, from, from + n})
			from, room = from+n, room-n-fragmentOverhead
		}
	}
	return pieces
}

func fragments(cuts []cut) (read []fragment, err error) {
	for _, c := range cuts {
		data, err := c.of.Bytes()
		if err != nil {
			return nil, err
		}
		read = append(read, fragment{data[c.from:c.to], uint64(len(data) - c.to)})
	}
	return read, nil
}

func (u *upload) needsSnapshot() bool { return len(u.asked) > 0 && !u.begun }

// begin gives the upload its snapshot.
func (u *upload) begin(s *Snapshot, batchBytes int) {
	total := 0
	for _, c := range s.Chunks {
		total += c.Len()
	}
	u.begun, u.at, u.size = true, s.Position, max(batchBytes/4, min(total/fewPieces, maxPieceBytes))+1
	u.pieces = split(s.Chunks, u.size)
}

func (r *Replica) sendPieces(now mono.Time, to int) {
	u := &r.peers[to].upload
	for _, seq := range u.asked {
		if seq >= uint64(len(u.pieces)) {
			u.pieces = nil
			break
		}
		read, err := fragments(u.pieces[seq])
		if err != nil {
			r.err = err
			return
		}
		u.askedAt = now
		r.peers[to].need(now, u.at.Index, uploadPatience)
		r.send(to, true, &piece{pull{u.stream, seq}, uint64(len(u.pieces)), u.at, read}, u.size+fragmentOverhead)
	}
	u.asked = u.asked[:0]
}

func (r *Replica) runUploads(now mono.Time) (next mono.Time) {
	next = mono.Never
	for i := range r.peers {
		u := &r.peers[i].upload
		if u.begun {
			r.sendPieces(now, i)
		} else {
			u.asked = slices.Compact(u.asked) // the receiver repeats itself while the snapshot is taken
		}
		if r.peers[i].nudge != 0 {
			r.answerNudge(now, i)
		}
		if expiry := u.askedAt.Add(uploadPatience); now >= expiry {
			u.pieces = nil
		} else if u.pieces != nil {
			next = min(next, expiry)
		}
	}
	return next
}

// download is a snapshot on its way here, first from a peer and then to the disk.
type download struct {
	Snapshot
	waiting
	from        int
	stream      uint64
	next, asked uint64 // pieces before next are in Chunks, and those before asked were pulled
	count       uint64
	early       [pullWindow]*piece
	open        []byte // of a chunk that is incomplete
	write       uint64 // set once it is complete
	durable     bool
}

func (r *Replica) beginDownload(now mono.Time, from int) {
	r.streams++
	r.download = &download{from: from, stream: r.streams, count: 1}
	r.download.progress(now)
	r.cfg.Log.Info("copying a snapshot", "from", from, "applied", r.applied.Index)
}

func (r *Replica) receivePiece(now mono.Time, from int, p *piece) {
	d := r.download
	if d == nil || from != d.from || p.stream != d.stream || p.seq < d.next || p.seq >= d.asked || p.seq >= p.count {
		return
	}
	if p.seq == 0 {
		d.Position, d.count = p.at, p.count
	}
	d.early[p.seq%pullWindow] = p
	d.progress(now)
	for slot := &d.early[d.next%pullWindow]; *slot != nil; slot = &d.early[d.next%pullWindow] {
		for _, f := range (*slot).fragments {
			d.add(f, r.writer.disk)
		}
		*slot = nil
		d.next++
	}
	if d.next == d.count {
		r.send(from, false, &pull{d.stream, d.count}, 0)
		d.write = r.writer.write(Write{Snapshot: &Snapshot{d.Position, d.Chunks}})
	}
}

func (d *download) add(f fragment, disk Disk) {
	if d.open == nil {
		d.open = slices.Grow([]byte{}, len(f.data)+int(min(f.rest, maxReserveBytes)))
	}
	d.open = append(d.open, f.data...)
	if f.rest == 0 {
		whole := chunk.Of(d.open)
		d.Chunks, d.open = append(d.Chunks, whole), nil
		disk.Shelve(whole)
	}
}

func (r *Replica) runDownload(now mono.Time) (next mono.Time) {
	d := r.download
	switch {
	case d == nil:
	case r.role == raft.StateLeader, d.write == 0 && d.hopeless(now):
		r.download = nil
		if r.recovery != nil {
			r.beginRound(now)
		}
	case d.write == 0:
		from, end := d.asked, min(d.next+pullWindow, d.count)
		if d.due {
			from = d.next
		}
		if from < end {
			r.pullMissing(from, end)
			r.asked(now, &d.waiting)
		}
		d.asked = end
		return r.await(now, &d.waiting, d.from)
	case d.durable && r.recovery != nil:
		r.adoptSnapshot(now)
		r.download = nil
	case d.durable && r.leader >= 0:
		// A snapshot holds only committed entries, so it serves under any leader.
		r.step(now, &pb.Message{
			Type: pb.MsgSnap.Enum(), From: new(raftID(r.leader)), To: new(raftID(r.cfg.Index)),
			Term: new(r.state.Term), Snapshot: r.raftSnapshot(d.Position),
		})
		r.collect(now)
		r.download = nil
	}
	return mono.Never
}

func (r *Replica) pullMissing(from, to uint64) {
	d := r.download
	for seq := from; seq < to; seq++ {
		if d.early[seq%pullWindow] == nil {
			r.send(d.from, false, &pull{d.stream, seq}, 0)
		}
	}
}

// install makes the durable download the base of the log. The caller persists that.
func (r *Replica) install() {
	s := r.download.Snapshot
	if r.log.has(s.Position) {
		r.log.trim(s.Index)
	} else {
		r.log.reset(s.Position)
	}
	r.state.Base = s.Position
	r.restore(s)
	r.counts.snapshotsInstalled++
}
