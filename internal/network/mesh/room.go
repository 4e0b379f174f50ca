package mesh

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

const (
	// passesUnit is the whole, in a report's figure of the voice that a link passes.
	passesUnit = 1 << 10
	// shortQueue takes that figure's place for a queue that is under longQueue and loses little. Busy hosts have such queues, and they harm no call.
	shortQueue = math.MaxUint16
	longQueue  = 40 * time.Millisecond
)

// room is what a node says at the end of a report. One that has room for everything says nothing.
type room struct {
	level  uint8  // of its own overload, or of its throttle
	passes uint16 // table.passes on its way to the peer, in passesUnit; from level 4
}

const roomSize = 3

func (m *Mesh) roomFor(now mono.Time, p *peer) room {
	r := room{level: max(m.level, p.table.callsShedBelow(now))}
	if m.chart.topology.AtLevel(level.V4) {
		r.passes = p.table.passes(now)
	}
	return r
}

func (r room) append(report []byte) []byte {
	switch {
	case r.passes != 0:
		return binary.BigEndian.AppendUint16(append(report, r.level), r.passes)
	case r.level != 0:
		return append(report, r.level)
	}
	return report
}

// takeRoom notes the room with which a report ends, and returns the rest.
func (p *peer) takeRoom(s stamp, report []byte) []byte {
	var said room
	switch end := len(report) / entrySize * entrySize; len(report) - end {
	case 1:
		said, report = room{level: report[end]}, report[:end]
	case roomSize:
		said, report = room{report[end], binary.BigEndian.Uint16(report[end+1:])}, report[:end]
	}
	if s == p.latest.stamp {
		p.room, p.table.peerSheds = said, said.level > 0
	}
	return report
}

// passes returns the share of the first legs of voice that the primary has room for, in passesUnit, if its queue is long. Otherwise it is shortQueue, or zero for none.
func (t *table) passes(now mono.Time) uint16 {
	h, r := t.throttle, t.primary
	switch {
	case h == nil || !h.overflow.mayQueue(now):
		return 0
	case r.delay.queued() < longQueue && r.loss.atLeast() <= heavyLoss:
		return shortQueue
	case h.overflow.passes == 0: // it has yet to be measured
		return passesUnit
	}
	return uint16(max(h.overflow.passes*passesUnit, 1))
}

// Passes reports whether the link between this node and another has a queue, either way.
// If that is long, share is the part of their calls that the worse way has room for, and is otherwise zero.
func (m *Mesh) Passes(now mono.Time, id session.NodeID) (share float64, queued bool) {
	p := m.peer(id)
	if p == nil || !p.up {
		return 0, false
	}
	there, back := p.table.passes(now), p.room.passes
	if worse := min(cmp.Or(there, shortQueue), cmp.Or(back, shortQueue)); worse != shortQueue {
		share = float64(worse) / passesUnit
	}
	return share, there != 0 || back != 0
}

// DatagramsSent returns how many this node has sent.
func (m *Mesh) DatagramsSent() uint64 { return m.count[datagramsSent] }
