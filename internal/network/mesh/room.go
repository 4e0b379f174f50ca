package mesh

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const (
	// A report gives a session.Passage in 16 bits: its queue, and the logarithm of its rate in this many steps to each doubling.
	stepsPerDoubling = 1 << 8
	rateBits         = 13
	// From level 5, this is added to the grade of a queue that drains.
	drainingGrades = session.FullQueue - session.FaintQueue
	// A feeder may lose 5% with no queue, and now and then seem to lose randomLoss. So less is no sign that a queue is full.
	randomLoss = 0.06
	// Busy hosts have queues under longQueue all the time.
	longQueue = 40 * time.Millisecond
)

// room is what a node says at the end of a report. One that has room for everything says nothing.
type room struct {
	level  uint8      // of its own overload, or of its throttle
	full   bool       // it takes no new call; from level 6
	passes uint16     // table.passes on its way to the peer; from level 4
	steal  mono.Steal // from level 6
}

const (
	roomSize = 4
	fullBit  = 0x80 // beside the level
)

// SetFull says whether this node is an anchor or a gateway that has no room for a new call. The mesh only tells the peers that send to it.
func (m *Mesh) SetFull(full bool) { m.full = full }

// Full reports whether a node that answers last said so.
func (m *Mesh) Full(id session.NodeID) bool {
	p := m.peer(id)
	return p != nil && p.up && p.room.full
}

func (m *Mesh) roomFor(now mono.Time, p *peer) room {
	r := room{level: max(m.level, p.table.callsShedBelow(now))}
	r.full, r.steal = m.full, m.steal
	passage := p.table.passes(now)
	if within(now, p.table.copiedAt, outdated) { // faint queues are common, and matter only to a peer that calls are moving to
		passage = cmp.Or(passage, p.table.faint(now))
	}
	r.passes = packPassage(passage)
	return r
}

func (r room) append(report []byte) []byte {
	first := r.level
	if r.full {
		first |= fullBit
	}
	if first != 0 || r.passes != 0 || r.steal != 0 {
		report = append(report, first)
	}
	if r.passes != 0 {
		report = binary.BigEndian.AppendUint16(report, r.passes)
	}
	if r.steal != 0 {
		report = append(report, uint8(r.steal))
	}
	return report
}

// takeRoom notes the room with which a report ends, and returns the rest.
func (p *peer) takeRoom(now mono.Time, s stamp, report []byte) []byte {
	var said room
	if size := len(report) % entrySize; size > 0 && size <= roomSize { // its size says which fields it has
		end := len(report) - size
		said.level = report[end]
		if size > 2 {
			said.passes = binary.BigEndian.Uint16(report[end+1:])
		}
		if size%2 == 0 {
			said.steal = mono.Steal(min(report[len(report)-1], 100))
		}
		report = report[:end]
	}
	said.level, said.full = said.level&^fullBit, said.level&fullBit != 0
	if s == p.latest.stamp {
		p.room, p.table.peerSheds = said, said.level > 0
	}
	if said.passes != 0 && passageOf(said.passes).Queue >= session.LongQueue { // calls load both ways alike
		p.table.primary.thinAt = now
	}
	return report
}

// passes returns the primary's session.Passage, which is zero if there is no queue.
func (t *table) passes(now mono.Time) session.Passage {
	h, r := t.throttle, t.primary
	if h == nil || !h.overflow.mayQueue(now) {
		return session.Passage{}
	}
	queue, queued, loss := session.ShortQueue, r.delay.queued(), r.loss.atLeast()
	switch {
	case loss > heavyLoss, queued >= longQueue && loss > randomLoss, queued > floodQueue:
		queue = session.FullQueue
	case queued >= longQueue:
		queue = session.LongQueue
	}
	rate := cmp.Or(h.overflow.delivers, h.bytesPerS*framesShare) // a measure takes a round trip through the queue
	return session.Passage{Queue: queue, Drains: h.overflow.keepsDraining(), BytesPerS: rate}
}

// faint is passes for a queue that may have begun to build up.
func (t *table) faint(now mono.Time) session.Passage {
	r := t.primary
	if r.delay.grown < faintQueue+r.delay.unrest() || !r.tripShowsQueue() || !within(now, r.framesAt, reportFor) {
		return session.Passage{}
	}
	return session.Passage{Queue: session.FaintQueue}
}

func packPassage(p session.Passage) uint16 {
	if p.Queue == session.NoQueue {
		return 0
	}
	if p.Drains {
		p.Queue += drainingGrades
	}
	return uint16(p.Queue)<<rateBits | uint16(min(math.Log2(1+p.BytesPerS)*stepsPerDoubling, 1<<rateBits-1))
}

func passageOf(passes uint16) session.Passage {
	p := session.Passage{Queue: session.Queue(passes >> rateBits), BytesPerS: math.Exp2(float64(passes%(1<<rateBits))/stepsPerDoubling) - 1}
	if p.Queue > session.FullQueue {
		p.Queue, p.Drains = p.Queue-drainingGrades, true
	}
	return p
}

// Passes returns what is known of the link between this node and another, each way. Nothing is, if a slow machine is at either end.
func (m *Mesh) Passes(now mono.Time, id session.NodeID) (there, back session.Passage) {
	p := m.peer(id)
	if p == nil || !p.up || m.endsAreSlow(p) {
		return there, back
	}
	return cmp.Or(p.table.passes(now), p.table.faint(now)), passageOf(p.room.passes)
}

// DatagramsSent returns how many this node has sent.
func (m *Mesh) DatagramsSent() uint64 { return m.count[datagramsSent] }
