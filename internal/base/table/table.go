// Package table is the hash table that holds sessions.
//
// A storm looks up each of millions of sessions once, so every look-up waits
// for main memory. Go's map waits three times in a row, and cannot be asked to
// fetch a key ahead. Here a key's place follows from the key alone, so the
// waits of a whole Batch overlap.
package table

import (
	"iter"
	"math/bits"
)

// Key is a number that is not zero.
type Key interface{ ~uint32 | ~uint64 }

const (
	// A table is in parts that grow one at a time, so that no Put takes long.
	partBits   = 5
	leastSlots = 8
)

// Table maps keys to values. The zero Table is empty.
type Table[K Key, V any] struct {
	parts [1 << partBits][]slot[K, V] // probed linearly, and grown by half when three quarters full
	used  [1 << partBits]uint32
}

type slot[K Key, V any] struct {
	key   K // zero if the slot is free
	value V
}

// place returns a key's part, and how far through that its first slot is, out of 2^32.
func place[K Key](k K) (part int, fraction uint32) {
	high, low := bits.Mul64(uint64(k)^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return int((high ^ low) >> (64 - partBits)), uint32(high ^ low)
}

func firstSlot(fraction uint32, slots int) int { return int(uint64(fraction) * uint64(slots) >> 32) }

func nextSlot(i, slots int) int {
	if i+1 == slots {
		return 0
	}
	return i + 1
}

// find returns the index of k, or else of the free slot where it belongs. There must be slots.
func find[K Key, V any](slots []slot[K, V], fraction uint32, k K) int {
	return probe(slots, firstSlot(fraction, len(slots)), k)
}

func probe[K Key, V any](slots []slot[K, V], i int, k K) int {
	for slots[i].key != k && slots[i].key != 0 {
		i = nextSlot(i, len(slots))
	}
	return i
}

// Get returns the value of k, or the zero value.
func (t *Table[K, V]) Get(k K) (v V) {
	part, fraction := place(k)
	if slots := t.parts[part]; len(slots) > 0 {
		v = slots[find(slots, fraction, k)].value
	}
	return v
}

// Put sets the value of k. It ignores the key zero, which names nothing.
func (t *Table[K, V]) Put(k K, v V) {
	if k != 0 {
		*t.At(k) = v
	}
}

// At adds k, which is not zero, if it is missing. It returns the place of its value, which holds until the table changes.
func (t *Table[K, V]) At(k K) *V {
	part, fraction := place(k)
	if 4*int(t.used[part]+1) > 3*len(t.parts[part]) {
		t.resize(part, len(t.parts[part])*3/2)
	}
	s := &t.parts[part][find(t.parts[part], fraction, k)]
	if s.key == 0 {
		t.used[part]++
	}
	s.key = k
	return &s.value
}

// Reserve makes room for about so many keys at once.
func (t *Table[K, V]) Reserve(keys int) {
	for part := range t.parts {
		if size := 2 * keys >> partBits; size > len(t.parts[part]) {
			t.resize(part, size)
		}
	}
}

func (t *Table[K, V]) resize(part, size int) {
	slots := make([]slot[K, V], max(size, leastSlots))
	for _, s := range t.parts[part] {
		if s.key != 0 {
			_, fraction := place(s.key)
			slots[find(slots, fraction, s.key)] = s
		}
	}
	t.parts[part] = slots
}

// Delete removes k, if it is there.
func (t *Table[K, V]) Delete(k K) {
	part, fraction := place(k)
	slots := t.parts[part]
	if len(slots) == 0 {
		return
	}
	n, hole := len(slots), find(slots, fraction, k)
	if slots[hole].key == 0 {
		return
	}
	// Keys that had to pass the hole move back into it, so that none is cut off from its first slot.
	for i := nextSlot(hole, n); slots[i].key != 0; i = nextSlot(i, n) {
		if _, fraction := place(slots[i].key); (i-firstSlot(fraction, n)+n)%n >= (i-hole+n)%n {
			slots[hole], hole = slots[i], i
		}
	}
	slots[hole] = slot[K, V]{}
	t.used[part]--
}

// Len returns how many keys there are.
func (t *Table[K, V]) Len() (n int) {
	for _, used := range t.used {
		n += int(used)
	}
	return n
}

// Values lists the values, in an order that depends on the table's past. The table must not change meanwhile.
func (t *Table[K, V]) Values() iter.Seq[V] {
	return func(yield func(V) bool) {
		for _, slots := range t.parts {
			for i := range slots {
				if slots[i].key != 0 && !yield(slots[i].value) {
					return
				}
			}
		}
	}
}

// Keys lists the keys, in the order of Values.
func (t *Table[K, V]) Keys() iter.Seq[K] {
	return func(yield func(K) bool) {
		for _, slots := range t.parts {
			for i := range slots {
				if slots[i].key != 0 && !yield(slots[i].key) {
					return
				}
			}
		}
	}
}
