package mesh

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// Votes, leases and bars are messages, and must not wait in a busy node's socket behind its calls. So their segments share no datagram
// with frames. A datagram with no frame has udp.Priority, and the receiver reads those first.
//
// Reports must not show that. They count a route's datagrams by number, so all that a message has overtaken would seem lost, and the
// sender would shed calls for it. They would also hide the queue, by which calls leave a replica that is behind. So what such a datagram
// carries is taken at once, and its arrival is reported only when the ordinary queue has been read up to it.
const (
	// classes is how many kinds of datagram may overtake each other by any amount: each mark, with priority and without.
	classes   = 2 * marks
	classMask = udp.MarkMask | udp.Priority
	// An arrival is reported ahead of its turn once its route has maxOvertakers, or it has waited overtakesFor. A later report would prove nothing.
	maxOvertakers = 4096
	overtakesFor  = maxRoundTrip / 3
	// behindFor is how long a peer is sent messages after a report has shown that it is only behind with its ordinary queue.
	behindFor = time.Second
)

// class is the bits of a datagram's second byte that say how it is queued.
type class byte

func classOf(datagram []byte) class { return class(datagram[1] & classMask) }

func (c class) index() int     { return int(c / udp.Priority) }
func (c class) mark() udp.Mark { return udp.Mark(c & udp.MarkMask) }

// classFor returns the class of a bundle that leaves with that mark.
func (m *Mesh) classFor(b *bundle, mark udp.Mark) class {
	if b.frames == 0 {
		return withPriority(mark)
	}
	return class(mark)
}

// withPriority is also for a welcome: a node that has just started has a backlog, and no message passes that until it has keys.
func withPriority(mark udp.Mark) class { return class(mark) | udp.Priority }

// head is what a report needs to know of a datagram.
type head struct {
	flags     byte
	stamp     stamp
	number    uint16
	arrivedAt mono.Time
}

// ReceivePriority is Receive for a datagram that was read ahead of the ordinary queue. Its caller must also call ReadUpTo.
func (m *Mesh) ReceivePriority(now mono.Time, d udp.Datagram) {
	m.overtaking = true
	m.receive(now, d)
	m.overtaking = false
}

// ReadUpTo says that Receive has been given all of the ordinary queue that had arrived by then.
// While some arrivals wait for that, Flush asks for another turn at once.
func (m *Mesh) ReadUpTo(now, then mono.Time) {
	then = max(then, now.Add(-overtakesFor))
	waiting := m.overtakers[:0]
	for _, p := range m.overtakers {
		p.overtakes = false
		if m.peer(p.id) != p { // it has been forgotten
			continue
		}
		for route := range p.arrivals {
			q := &p.arrivals[route].overtakers
			for q.len > 0 && q.at(0).arrivedAt <= then {
				m.noteArrival(now, p, q.pop())
			}
			p.overtakes = p.overtakes || q.len > 0
		}
		if p.overtakes {
			waiting = append(waiting, p)
		}
	}
	clear(m.overtakers[len(waiting):])
	m.overtakers = waiting
}

// noteInOrder has a datagram reported after all that came before it by the same route.
func (m *Mesh) noteInOrder(now mono.Time, p *peer, h head) {
	q := &p.arrivals[h.flags>>routeShift].overtakers
	if !m.overtaking {
		for q.len > 0 && int16(q.at(0).number-h.number) < 0 {
			m.noteArrival(now, p, q.pop())
		}
		m.noteArrival(now, p, h)
		return
	}
	if q.len == maxOvertakers {
		m.noteArrival(now, p, q.pop())
	}
	q.push(h)
	if !p.overtakes {
		p.overtakes, m.overtakers = true, append(m.overtakers, p)
	}
}

// behind reports whether a report has lately shown that datagrams wait long for the peer.
func (t *table) behind(now mono.Time) bool { return within(now, t.behindAt, behindFor) }

// messageRoute returns the route for messages, or nil if the peer is lost. One that is far behind with its ordinary
// queue is lost to frames, since all its reports are late. But the route that they speak of works, and messages pass that queue.
func (t *table) messageRoute(now mono.Time) *route {
	switch {
	case t.up():
		return t.first()
	case t.behind(now) && t.behindBy.since <= t.behindAt:
		return t.behindBy
	}
	return nil
}
