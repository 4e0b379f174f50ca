package table

import "baton/internal/base/memory"

// BatchSize is how many sessions are worth fetching together: more would push the first out of the cache.
const BatchSize = 128

// Prefetch starts bringing a key's slot into the cache.
func (t *Table[K, V]) Prefetch(k K) {
	if part, fraction := place(k); len(t.parts[part]) > 0 {
		memory.Prefetch(&t.parts[part][firstSlot(fraction, len(t.parts[part]))], 1)
	}
}

// Batch brings the entries of several keys into the cache together. The zero Batch is empty.
type Batch[K Key, V comparable] struct {
	keys  []K
	found []V
}

// Want adds a key to the batch.
func (b *Batch[K, V]) Want(k K) { b.keys = append(b.keys, k) }

// Fetch empties the batch, and returns those of its values that are not zero. They are valid until the next Fetch.
func (b *Batch[K, V]) Fetch(t *Table[K, V]) []V {
	for _, k := range b.keys {
		t.Prefetch(k)
	}
	clear(b.found)
	b.found = b.found[:0]
	var zero V
	for _, k := range b.keys {
		if v := t.Get(k); v != zero {
			b.found = append(b.found, v)
		}
	}
	b.keys = b.keys[:0]
	return b.found
}

// FetchBehind is Fetch for a table of pointers, which also brings in the first size bytes that each points to.
func FetchBehind[K Key, T any](b *Batch[K, *T], t *Table[K, *T], size uintptr) []*T {
	found := b.Fetch(t)
	for _, p := range found {
		memory.Prefetch(p, size)
	}
	return found
}
