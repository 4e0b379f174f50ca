package shard

import (
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// fairQueue holds attaches, and gives their senders turns. A sender is a serving node, then an
// address that the node hears, then a port. An attach is taken only while each of those has
// fewer waiting than there is room left beside it, so no flood can keep another sender out.
type fairQueue struct {
	length  int
	relays  []*peer.Relay // of one port, oldest first
	senders map[uint64]*fairQueue
	turns   []uint64 // the senders that have something waiting, next first
}

func sendersOf(r *peer.Relay) []uint64 {
	from := r.Radio.AddrPort()
	return []uint64{uint64(r.Node), uint64(session.AddressOf(from.Addr())), uint64(from.Port())}
}

// add reports whether it took the attach into a queue that may hold limit.
func (q *fairQueue) add(r *peer.Relay, senders []uint64, limit int) bool {
	room := limit - q.length
	if room <= 0 {
		return false
	}
	if len(senders) == 0 {
		q.relays, q.length = append(q.relays, r), q.length+1
		return true
	}
	own := q.senders[senders[0]]
	if own == nil {
		own = &fairQueue{}
	}
	if !own.add(r, senders[1:], room) {
		return false
	}
	if own.length == 1 {
		if q.senders == nil {
			q.senders = map[uint64]*fairQueue{}
		}
		q.senders[senders[0]], q.turns = own, append(q.turns, senders[0])
	}
	q.length++
	return true
}

// next removes the attach whose turn it is. The queue must not be empty.
func (q *fairQueue) next() (r *peer.Relay) {
	q.length--
	if len(q.relays) > 0 {
		r, q.relays[0], q.relays = q.relays[0], nil, q.relays[1:]
		return r
	}
	sender := q.turns[0]
	own := q.senders[sender]
	r, q.turns = own.next(), q.turns[1:]
	if own.length == 0 {
		delete(q.senders, sender)
	} else {
		q.turns = append(q.turns, sender)
	}
	return r
}
