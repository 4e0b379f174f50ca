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
