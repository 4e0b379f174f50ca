package records

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Changes is a list of puts and deletions, as the log has them. It is how the loop hands a turn to another goroutine, for the mirror.
type Changes []byte

// Change is one of those.
type Change struct {
	Kind    Kind
	ID      uint64
	Record  []byte
	Deletes bool
}

// All lists them in order.
func (c Changes) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for len(c) > 0 {
			h := headOf(binary.NativeEndian.Uint64(c))
			if !yield(Change{h.kind, binary.NativeEndian.Uint64(c[idAt:]), c[entryHeader:][:h.length], h.deletes}) {
				return
			}
			c = c[h.entryBytes():]
		}
	}
}

// AppendTurn appends what this turn has changed. They lie side by side, so it is a copy or two.
func (s *Store) AppendTurn(c Changes) Changes {
	for i := 0; i < len(s.changes); {
		first := s.changes[i].entry
		end := first
		for ; i < len(s.changes) && s.changes[i].entry == end; i++ {
			end += s.headAt(end).entryBytes()
		}
		c = append(c, s.bytes[first:end]...)
	}
	return c
}

// Walk is how far a copy of a Store has got, which goes on while the records change. Its zero value is at the start.
//
// It gives each record that was there from start to end once. The turns' own changes give the others.
type Walk struct {
	next Kind
	keys []uint64 // that are left of the kind before that
}

// Append appends about so many bytes of records, and reports whether any are left.
func (w *Walk) Append(c Changes, s *Store, bytes int) (_ Changes, more bool) {
	s.catchUp()
	for end := len(c) + bytes; len(c) < end; w.keys = w.keys[1:] {
		for ; len(w.keys) == 0; w.next++ {
			if w.next == kinds {
				return c, false
			}
			w.keys = slices.AppendSeq(make([]uint64, 0, s.index[w.next].Len()), s.index[w.next].Keys())
		}
		if entry := s.index[w.next-1].Get(w.keys[0]).entry; entry != 0 {
			c = append(c, s.bytes[entry:entry+s.headAt(entry).entryBytes()]...)
		}
	}
	return c, true
}

// Valid reports whether a Store could hold the record.
func (c Change) Valid() bool {
	return c.Kind != 0 && c.Kind < kinds && c.ID+1 != 0 && len(c.Record) <= MostBytes
}
