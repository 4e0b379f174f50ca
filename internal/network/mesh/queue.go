package mesh

import (
	"time"

	"baton/internal/base/mono"
)

// queue is a ring buffer that grows. Whoever pushes enforces the limit.
type queue[T any] struct {
	items     []T // a power of two of them
	head, len int
}

func (q *queue[T]) at(i int) *T { return &q.items[(q.head+i)&(len(q.items)-1)] }

func (q *queue[T]) push(v T) {
	if q.len == len(q.items) {
		items := make([]T, max(2*q.len, 4))
		for i := range q.len {
			items[i] = *q.at(i)
		}
		q.items, q.head = items, 0
	}
	*q.at(q.len) = v
	q.len++
}

func (q *queue[T]) pop() T {
	var zero T
	v := *q.at(0)
	*q.at(0) = zero
	q.head, q.len = (q.head+1)&(len(q.items)-1), q.len-1
	return v
}

// bucket limits a rate. It starts full, and may be overdrawn.
type bucket struct {
	burst, perSecond int
	fullAt           mono.Time
}

func (b *bucket) timeFor(tokens int) time.Duration {
	return time.Duration(tokens) * time.Second / time.Duration(b.perSecond)
}

// tokens returns how many there are.
func (b *bucket) tokens(now mono.Time) int {
	return b.burst - int(max(b.fullAt.Sub(now), 0)/b.timeFor(1))
}

// readyAt returns when there will be one.
func (b *bucket) readyAt() mono.Time { return b.fullAt.Add(-b.timeFor(b.burst - 1)) }

func (b *bucket) spend(now mono.Time, tokens int) {
	b.fullAt = max(b.fullAt, now).Add(b.timeFor(tokens))
}

// take spends one if there is one.
func (b *bucket) take(now mono.Time) bool {
	if now < b.readyAt() {
		return false
	}
	b.spend(now, 1)
	return true
}

// within reports whether something happened, and less than that long ago.
func within(now, then mono.Time, span time.Duration) bool { return then != 0 && now.Sub(then) < span }
