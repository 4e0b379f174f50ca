// Package fair has a queue that no one sender can fill or hold up.
package fair

// Queue gives its senders turns. A sender is a path of numbers, such as an address and then a port. An item is taken only while each
// part of its path has fewer waiting than there is room left beside it, so no flood can keep another sender out. The zero Queue is empty.
type Queue[T any] struct {
	length  int
	items   []T // of one whole path, oldest first
	senders map[uint64]*Queue[T]
	turns   []uint64 // the senders that have something waiting, next first
}

// Len returns how many items wait.
func (q *Queue[T]) Len() int { return q.length }

// Add reports whether it took the item into a queue that may hold limit. All paths in a queue have one length.
func (q *Queue[T]) Add(item T, sender []uint64, limit int) bool {
	room := limit - q.length
	if room <= 0 {
		return false
	}
	if len(sender) == 0 {
		q.items, q.length = append(q.items, item), q.length+1
		return true
	}
	own := q.senders[sender[0]]
	if own == nil {
		own = &Queue[T]{}
	}
	if !own.Add(item, sender[1:], room) {
		return false
	}
	if own.length == 1 {
		if q.senders == nil {
			q.senders = map[uint64]*Queue[T]{}
		}
		q.senders[sender[0]], q.turns = own, append(q.turns, sender[0])
	}
	q.length++
	return true
}

// Next removes the item whose turn it is. The queue must not be empty.
func (q *Queue[T]) Next() (item T) {
	q.length--
	if len(q.items) > 0 {
		item, q.items[0] = q.items[0], item
		q.items = q.items[1:]
		return item
	}
	sender := q.turns[0]
	own := q.senders[sender]
	item, q.turns = own.Next(), q.turns[1:]
	if own.length == 0 {
		delete(q.senders, sender)
	} else {
		q.turns = append(q.turns, sender)
	}
	return item
}
