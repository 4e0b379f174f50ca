package host

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
)

// A turn's packets may leave until expiresAfter from its beginning. Later ones could follow a rescue of their UEs by another edge,
// and no call could use them. The turns of a full edge take a third of that, with their wait for its mirror.
const expiresAfter = 250 * time.Millisecond

// openN3 precedes the Edge's Retain.
func (l *loop) openN3() {
	l.n3Queues = n3Queues{socket: l.addresses.N3, isOwn: l.ownsN3}
	if tape := l.addresses.N3Tape; tape != nil {
		tape.Resume(l.Member.Replica())
		l.n3Queues.socket = tape
	} else {
		l.edge.MissedN3()
	}
}

// catchUpOnN3 gives the Edge all that must precede the answers which it has just read.
func (l *loop) catchUpOnN3(now mono.Time) {
	if count := l.n3.PriorityOverflows(); count != l.n3Overflows {
		l.n3Overflows = count
		l.edge.N3Overflowed()
	}
	if expired := l.courier.Expired(); len(expired) > 0 {
		l.edge.TakeBackExpired(now, expired)
		l.frame.TakenBack += len(expired)
	}
	if tape := l.addresses.N3Tape; tape != nil {
		tape.Overheard(now, func(t gtpu.Trace) { l.edge.Overheard(now, t) })
	}
}

// n3Queues reads N3's two queues as one, in the order of arrival. The second only keeps room for gtpu.Evidence. Neither may overtake the
// other, since a run that also has uplink goes there whole, and since an end marker follows the last forwarded packet.
type n3Queues struct {
	socket interface {
		udp.PriorityQueue
		Read(notBefore, until mono.Time) []udp.Datagram
		Backlog() bool
		ReadAt() mono.Time
		PriorityReadAt() mono.Time
	}
	isOwn  func() bool // false if the socket may be a successor's by now
	held   []arrival   // copies of the second's, while earlier ones may wait in the first
	merged []udp.Datagram
	readAt mono.Time
}

type arrival struct {
	udp.Datagram
	at mono.Time
}

// Read never waits.
func (q *n3Queues) Read(_, _ mono.Time) []udp.Datagram {
	upTo := mono.Now() // by when all of the first queue's will have been read
	first := q.socket.Read(0, 0)
	if len(first) > 0 {
		q.readAt = q.socket.ReadAt()
		if last := q.readAt.Add(-first[len(first)-1].Waited); q.socket.Backlog() || last > upTo {
			upTo = last
		}
	} else {
		q.readAt = upTo
	}
	if q.hold(upTo); len(q.held) == 0 {
		return first
	}
	q.merged = q.merged[:0]
	for _, d := range first {
		q.release(q.readAt.Add(-d.Waited))
		q.merged = append(q.merged, d)
	}
	q.release(upTo)
	return q.merged
}

// hold reads the second queue until it has all that had come by some time. A pause strikes most often as a system call returns.
func (q *n3Queues) hold(upTo mono.Time) {
	for more := true; more && (len(q.held) == 0 || q.held[len(q.held)-1].at <= upTo) && q.isOwn(); {
		batch := q.socket.ReadPriority()
		for _, d := range batch {
			d.Data = slices.Clone(d.Data)
			q.held = append(q.held, arrival{d, q.socket.PriorityReadAt().Add(-d.Waited)})
		}
		more = len(batch) >= fullBatch
	}
}

func (q *n3Queues) release(upTo mono.Time) {
	for ; len(q.held) > 0 && q.held[0].at <= upTo; q.held = q.held[1:] {
		d := q.held[0]
		d.Waited = max(q.readAt.Sub(d.at), 0)
		q.merged = append(q.merged, d.Datagram)
	}
}

// rest returns all that is held, out of its turn. The last batch stays valid.
func (q *n3Queues) rest() []udp.Datagram {
	q.merged = nil
	q.release(mono.Never)
	return q.merged
}

// ReadAt is a udp.Conn's.
func (q *n3Queues) ReadAt() mono.Time { return q.readAt }

// Backlog is a udp.Conn's.
func (q *n3Queues) Backlog() bool { return q.socket.Backlog() || len(q.held) > 0 }
