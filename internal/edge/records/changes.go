package records

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Changes is a list of puts and deletions, as the log has them. It is how the loop hands a turn to another goroutine, for the mirror.
// An entry of no kind says whose lane the next ones are. The first are the front's.
type Changes []byte

// Change is one of those.
type Change struct {
	Lane    Lane
	Kind    Kind
	ID      uint64
	Record  []byte
	Deletes bool
}

// All lists them in order.
func (c Changes) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for lane := Lane(0); len(c) > 0; {
			h := headOf(binary.NativeEndian.Uint64(c))
			if id := binary.NativeEndian.Uint64(c[idAt:]); h.kind == 0 {
				lane = Lane(id)
			} else if !yield(Change{lane, h.kind, id, c[entryHeader:][:h.length], h.deletes}) {
				return
			}
			c = c[h.entryBytes():]
		}
	}
}

func (c Changes) inLane(l Lane) Changes {
	return binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(c, 0), uint64(l))
}

// AppendTurn appends what this turn has changed, also in the Store's lanes.
func (s *Store) AppendTurn(c Changes) Changes {
	for lane, each := range s.all {
		if len(each.changes) > 0 {
			c = each.appendOwn(c.inLane(Lane(lane)))
		}
	}
	return c
}

// appendOwn leaves out the puts that this turn has replaced. It is a few copies, since the rest lie side by side.
func (s *Store) appendOwn(c Changes) Changes {
	s.catchUp()
	var first, end offset
	for _, change := range s.changes {
		if !change.deletes && !s.log.isLatest(change.entry) {
			continue
		}
		if change.entry != end {
			c, first = append(c, s.bytes[first:end]...), change.entry
		}
		end = change.entry + s.headAt(change.entry).entryBytes()
	}
	return append(c, s.bytes[first:end]...)
}

// Walk is how far a copy of a Store has got, which goes on while the records change. Its zero value is at the start.
//
// It gives each record that was there from start to end once. The turns' own changes give the others.
type Walk struct {
	lane Lane
	next Kind
	keys []uint64 // that are left of the kind before that
}

// Append appends about so many bytes of records, and reports whether any are left.
func (w *Walk) Append(c Changes, s *Store, bytes int) (_ Changes, more bool) {
	for end := len(c) + bytes; int(w.lane) < len(s.all); *w = (Walk{lane: w.lane + 1}) {
		if c, more = w.appendOf(c.inLane(w.lane), s.all[w.lane], end); more {
			return c, true
		}
	}
	return c, false
}

func (w *Walk) appendOf(c Changes, s *Store, end int) (_ Changes, more bool) {
	s.catchUp()
	for ; len(c) < end; w.keys = w.keys[1:] {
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

// Apply makes another Store's change in this one or its lane, and reports whether it could. It does not wait for the index.
func (s *Store) Apply(c Change) bool {
	lane := s.Lane(c.Lane)
	if lane == nil || !c.isValid() {
		return false
	}
	lane.write(c)
	return true
}

func (c Change) isValid() bool {
	return c.Kind != 0 && c.Kind < kinds && c.ID+1 != 0 && len(c.Record) <= MostBytes
}
