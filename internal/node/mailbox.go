package node

import "sync"

// mailbox passes batches of work from other goroutines to one loop.
type mailbox[T any] struct {
	mu    sync.Mutex
	items []T
}

// put adds items, and returns how many now wait.
func (m *mailbox[T]) put(items ...T) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.items = append(m.items, items...)
	return len(m.items)
}

// take returns all that wait, and keeps spare, which the loop has finished with, for the next.
func (m *mailbox[T]) take(spare []T) []T {
	clear(spare)
	m.mu.Lock()
	defer m.mu.Unlock()
	items := m.items
	m.items = spare[:0]
	return items
}
