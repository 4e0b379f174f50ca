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
	parts [1 << partBits][]slot[K, V] // probed linearly, and at most three quarters full
	used  [1 << partBits]uint32
}

type slot[K Key, V any] struct {
	key   K // zero if the slot is free
	value V
}

// place returns a key's part, and a number whose low bits are its first slot there.
func place[K Key](k K) (part int, first uint64) {
	high, low := bits.Mul64(uint64(k)^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15)
	return int((high ^ low) >> (64 - partBits)), high ^ low
}

// find returns the index of k, or else of the free slot where it belongs. There must be slots.
func find[K Key, V any](slots []slot[K, V], first uint64, k K) uint64 {
	mask := uint64(len(slots) - 1)
	i := first & mask
	for slots[i].key != k && slots[i].key != 0 {
		i = (i + 1) & mask
	}
	return i
}

// Get returns the value of k, or the zero value.
func (t *Table[K, V]) Get(k K) (v V) {
	part, first := place(k)
	if slots := t.parts[part]; len(slots) > 0 {
		v = slots[find(slots, first, k)].value
	}
	return v
}

// Put sets the value of k. It ignores the key zero, which names nothing.
func (t *Table[K, V]) Put(k K, v V) {
	if k == 0 {
		return
	}
	part, first := place(k)
	if 4*int(t.used[part]+1) > 3*len(t.parts[part]) {
		t.grow(part)
	}
	s := &t.parts[part][find(t.parts[part], first, k)]
	if s.key == 0 {
		t.used[part]++
	}
	s.key, s.value = k, v
}

func (t *Table[K, V]) grow(part int) {
	slots := make([]slot[K, V], max(2*len(t.parts[part]), leastSlots))
	for _, s := range t.parts[part] {
		if s.key != 0 {
			_, first := place(s.key)
			slots[find(slots, first, s.key)] = s
		}
	}
	t.parts[part] = slots
}

// Delete removes k, if it is there.
func (t *Table[K, V]) Delete(k K) {
	part, first := place(k)
	slots := t.parts[part]
	if len(slots) == 0 {
		return
	}
	mask, hole := uint64(len(slots)-1), find(slots, first, k)
	if slots[hole].key == 0 {
		return
	}
	// Keys that had to pass the hole move back into it, so that none is cut off from its first slot.
	for i := (hole + 1) & mask; slots[i].key != 0; i = (i + 1) & mask {
		if _, first := place(slots[i].key); (i-first)&mask >= (i-hole)&mask {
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
