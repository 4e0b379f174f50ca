package table

import (
	"slices"

	"baton/internal/base/memory"
)

// BatchSize is how many sessions are worth fetching together: more would push the first out of the cache.
const BatchSize = 128

// Prefetch starts bringing a key's slot into the cache.
func (t *Table[K, V]) Prefetch(k K) {
	if part, fraction := place(k); len(t.parts[part]) > 0 {
		memory.PrefetchAll(&t.parts[part][firstSlot(fraction, len(t.parts[part]))])
	}
}

// Batch brings the entries of several keys into the cache together. The zero Batch is empty.
type Batch[K Key, V comparable] struct {
	keys  []K
	found []V
}

// Want adds a key to the batch.
func (b *Batch[K, V]) Want(k K) { b.keys = append(b.keys, k) }

// Find empties the batch, and returns each key's value, in order. They are valid until the next Find or Fetch.
func (b *Batch[K, V]) Find(t *Table[K, V]) []V {
	clear(b.found)
	b.found = slices.Grow(b.found[:0], len(b.keys))[:len(b.keys)]
	for done := 0; done < len(b.keys); done += findAtOnce {
		t.findAll(b.keys[done:min(done+findAtOnce, len(b.keys))], b.found[done:])
	}
	b.keys = b.keys[:0]
	return b.found
}

const findAtOnce = 64

// findAll asks for every key's first slot before it reads any.
func (t *Table[K, V]) findAll(keys []K, into []V) {
	var parts [findAtOnce]uint8
	var firsts [findAtOnce]uint32
	var lines [findAtOnce]*slot[K, V]
	for i, k := range keys {
		part, fraction := place(k)
		if slots := t.parts[part]; len(slots) > 0 {
			first := firstSlot(fraction, len(slots))
			parts[i], firsts[i], lines[i] = uint8(part), uint32(first), &slots[first]
		}
	}
	memory.PrefetchEach(lines[:len(keys)], 1)
	for i, k := range keys {
		if lines[i] != nil {
			slots := t.parts[parts[i]]
			into[i] = slots[probe(slots, int(firsts[i]), k)].value
		}
	}
}

// Fetch is Find without the values that are zero.
func (b *Batch[K, V]) Fetch(t *Table[K, V]) []V {
	var zero V
	return slices.DeleteFunc(b.Find(t), func(v V) bool { return v == zero })
}

// FetchBehind is Fetch for a table of pointers, which also brings in the first size bytes that each points to.
func FetchBehind[K Key, T any](b *Batch[K, *T], t *Table[K, *T], size uintptr) []*T {
	found := b.Fetch(t)
	memory.PrefetchEach(found, size)
	return found
}
