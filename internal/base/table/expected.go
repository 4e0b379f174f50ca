package table

import "baton/internal/base/memory"

// Expected looks up a list of keys together, and then hands out their values one at a time, fetching ahead what they point to.
// A value may have left the table by then, so the caller must check it. The zero Expected is empty.
type Expected[K Key, T any] struct {
	batch Batch[K, *T]
	next  int
}

// Want adds a key to the next list.
func (e *Expected[K, T]) Want(k K) { e.batch.Want(k) }

// Begin looks up the keys that have been wanted, and forgets any earlier ones.
func (e *Expected[K, T]) Begin(t *Table[K, *T]) {
	e.batch.Find(t)
	e.next = 0
}

// Next returns the next key's value, or nil if it had none or no key is left. The arguments are as for memory.Ahead.
func (e *Expected[K, T]) Next(links, lead int, fetch func(value *T, link int)) *T {
	found := e.batch.found
	if e.next == len(found) {
		return nil
	}
	memory.Ahead(e.next, len(found), links, lead, func(item, link int) {
		if found[item] != nil {
			fetch(found[item], link)
		}
	})
	e.next++
	return found[e.next-1]
}
