package driver

import (
	"slices"
	"time"

	"baton/internal/base/fair"
	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Anybody on the radio can send attaches, far faster than a feeder carries them. In the mesh they would wait ahead of handovers' messages,
// and fill the link ahead of calls. So they wait here, where their senders take turns, until the way to their node has room.
const (
	// mostRelays bounds those that wait. One sender gets a quarter of what is left of that.
	mostRelays = 1 << 16
	// relayEvery is how often one is sent to a node whose way has no room, so that other messages cannot keep all phones out.
	relayEvery = 20 * time.Millisecond
	// After staleRelay a phone has sent its message again.
	staleRelay = 2 * time.Second
)

// relays is the phones' clear messages that wait for room.
type relays struct {
	queues  []*relayQueue // none is empty between two turns
	byNode  map[session.NodeID]*relayQueue
	waiting int
}

type relayQueue struct {
	fair.Queue[relay]
	to     session.NodeID
	sentAt mono.Time
}

type relay struct {
	message []byte
	since   mono.Time
}

func (l *PacketLoop) queueRelay(m letter) {
	rs := &l.relays
	q := rs.byNode[m.node]
	if q == nil && l.mesh.HasRoom(l.now, m.node) {
		l.send(m)
		return
	}
	if q == nil {
		if rs.byNode == nil {
			rs.byNode = map[session.NodeID]*relayQueue{}
		}
		q = &relayQueue{to: m.node, sentAt: l.now}
		rs.byNode[m.node], rs.queues = q, append(rs.queues, q)
	}
	from := m.from.AddrPort()
	if q.Add(relay{m.message, l.now}, []uint64{uint64(session.AddressOf(from.Addr())), uint64(from.Port())}, mostRelays-rs.waiting+q.Len()) {
		rs.waiting++
	} else {
		l.shed++
	}
}

// sendRelays sends those that there is room for, and returns when to call it again. Room is made by what arrives, which begins a turn anyway.
func (l *PacketLoop) sendRelays() mono.Time {
	rs, next := &l.relays, mono.Never
	rs.queues = slices.DeleteFunc(rs.queues, func(q *relayQueue) bool {
		for left := lettersPerTurn/len(rs.queues) + 1; q.Len() > 0 && (l.now.Sub(q.sentAt) >= relayEvery || l.mesh.HasRoom(l.now, q.to)); left-- {
			if left == 0 {
				next = l.now
				break
			}
			rs.waiting--
			if r := q.Next(); l.now.Sub(r.since) >= staleRelay {
				l.shed++
			} else {
				q.sentAt = l.now
				l.send(letter{node: q.to, message: r.message})
			}
		}
		if q.Len() == 0 {
			delete(rs.byNode, q.to)
			return true
		}
		next = min(next, q.sentAt.Add(relayEvery))
		return false
	})
	return next
}
