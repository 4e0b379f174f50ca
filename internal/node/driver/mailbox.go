package driver

import (
	"sync"
	"sync/atomic"
)

// mailbox passes batches of work from other goroutines to one loop.
type mailbox[T any] struct {
	mu    sync.Mutex
	items []T
	count atomic.Int64 // of items, to be read without the lock
}

func (m *mailbox[T]) len() int { return int(m.count.Load()) }

func (m *mailbox[T]) put(items ...T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, items...)
	m.count.Store(int64(len(m.items)))
}

// take returns all that wait, and keeps spare, which the loop has finished with, for the next.
func (m *mailbox[T]) take(spare []T) []T {
	clear(spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	items := m.items
	m.items = spare[:0]
	m.count.Store(0)
	return items
}

// backlog is a mailbox whose loop does only a share of the work in each turn.
type backlog[T any] struct {
	mailbox[T]
	taken  []T
	left   []T  // those of taken that are not done yet
	missed bool // the last refill did not look in the mailbox
}

// refill takes what waits in the mailbox, unless some work is left.
func (b *backlog[T]) refill() {
	b.missed = len(b.left) > 0
	if !b.missed {
		b.taken = b.take(b.taken)
		b.left = b.taken
	}
}

// next returns up to that many items, to be done before the next refill.
func (b *backlog[T]) next(most int) []T {
	items := b.left[:min(most, len(b.left))]
	b.left = b.left[len(items):]
	return items
}

// behind reports whether work waits that no wake-up will announce.
func (b *backlog[T]) behind() bool { return len(b.left) > 0 || b.missed }
