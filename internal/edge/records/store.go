// Package records keeps all that an edge's successor needs: the next process on its machine, or its mirror.
//
// A turn of the edge's loop changes some records, and ends with Commit. A process that is killed at any instruction leaves exactly
// its last committed turn. Nothing that a turn sends may leave the process before that turn's commit.
//
// A mirror has another monotonic clock. So a mono.Time goes into a record, and comes out of it, only through the Store's Clock.
//
//	store.go   the index, and a turn
//	log.go     where each change is written first
//	blocks.go  where a record goes if it outlasts the log
//	changes.go  what a mirror is sent
//	lanes.go   several memories, and one commit
//	open.go    what the next process makes of both
//
// A Store is pure, and for one goroutine.
package records

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"baton/internal/base/memory"
	"baton/internal/base/table"
)

// MostBytes is the length of the longest record.
const MostBytes = 1<<mostClass - blockHeader - entryHeader

// Store is made by Open.
type Store struct {
	blocks
	front *Store   // which may be itself
	all   []*Store // of a front: itself and its lanes
	mark  int      // the one that has its last commit
	log   log
	index [kinds]table.Table[uint64, place] // by one more than the id

	changes []change // of this turn
	indexed int      // how many of those the index has. The rest wait for their slots to reach the cache.
	dying   []offset // blocks whose records this turn has replaced
}

// place is where a record's latest entry is.
type place struct {
	entry   offset
	written uint32 // the low bits of that turn
}

// change is an entry of the log.
type change struct {
	id      uint64
	entry   offset
	kind    Kind
	deletes bool
}

// Put sets a record, which it copies. An id is any number but the highest.
func (s *Store) Put(k Kind, id uint64, record []byte) {
	c := Change{Kind: k, ID: id, Record: record}
	if !c.isValid() {
		panic(fmt.Sprintf("records: no record can be of kind %d, with id %d and %d bytes", k, id, len(record)))
	}
	s.write(c)
}

func (s *Store) write(c Change) {
	s.index[c.Kind].Prefetch(c.ID + 1)
	entry := s.append(head{c.Kind, c.Deletes, len(c.Record), uint32(s.Turn())}, c.ID, c.Record)
	s.changes = append(s.changes, change{c.ID, entry, c.Kind, c.Deletes})
}

// Delete removes a record, if it is there.
func (s *Store) Delete(k Kind, id uint64) {
	if s.find(k, id).entry != 0 {
		s.write(Change{Kind: k, ID: id, Deletes: true})
	}
}

// Get returns a record as this turn has left it, or nil. It must not be changed, and is valid until the next Commit.
func (s *Store) Get(k Kind, id uint64) []byte {
	if p := s.find(k, id); p.entry != 0 {
		return s.recordAt(p.entry)
	}
	return nil
}

// Age returns how many turns ago a record was put. It wraps at 2^32, so it may only say which records to see to first.
func (s *Store) Age(k Kind, id uint64) uint32 {
	if p := s.find(k, id); p.entry != 0 {
		return uint32(s.Turn()) - p.written
	}
	return math.MaxUint32
}

// Len returns how many records there are of a kind.
func (s *Store) Len(k Kind) int {
	s.catchUp()
	return s.index[k].Len()
}

// IDs returns those of a kind's records, in rising order. It reads no record.
func (s *Store) IDs(k Kind) []uint64 {
	ids := make([]uint64, 0, s.Len(k))
	for key := range s.index[k].Keys() {
		ids = append(ids, key-1)
	}
	slices.Sort(ids)
	return ids
}

// All lists a kind's records as Get returns them, in the order of their ids. They may be put and deleted meanwhile.
func (s *Store) All(k Kind) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, id := range s.IDs(k) {
			if record := s.Get(k, id); record != nil && !yield(id, record) {
				return
			}
		}
	}
}

// Skim is All for a reader that needs only the start of each record, and no order. None of the kind may change meanwhile.
func (s *Store) Skim(k Kind) iter.Seq2[uint64, []byte] {
	const ahead, startBytes = 16, 64
	return func(yield func(uint64, []byte) bool) {
		entries := make([]offset, 0, s.Len(k))
		for p := range s.index[k].Values() {
			entries = append(entries, p.entry)
		}
		for i, entry := range entries {
			if i+ahead < len(entries) {
				start := s.bytes[entries[i+ahead]:]
				memory.PrefetchBytes(start[:min(len(start), startBytes)])
			}
			if !yield(s.word(entry+idAt), s.recordAt(entry)) {
				return
			}
		}
	}
}

// Turn returns the number of the turn that the next Commit ends. The first is 1, and the next process goes on counting.
func (s *Store) Turn() uint64 { return s.front.word(turnAt) + 1 }

// Index does most of the work of the next Commit. A lane can do that on its own goroutine.
func (s *Store) Index() { s.catchUp() }

// Commit ends a turn, also of the Store's lanes.
func (s *Store) Commit() {
	turn := s.Turn()
	for _, each := range s.all {
		each.catchUp()
		each.prepare(turn)
	}
	s.publish(turnAt, turn)
	for _, each := range s.all {
		each.changes, each.indexed = each.changes[:0], 0
		each.bury()
		each.trimLog()
	}
}

func (s *Store) bury() {
	for _, block := range s.dying {
		s.erase(block)
	}
	s.dying = s.dying[:0]
}

func (s *Store) find(k Kind, id uint64) place {
	s.catchUp()
	return s.index[k].Get(id + 1)
}

func (s *Store) catchUp() {
	for turn := uint32(s.Turn()); s.indexed < len(s.changes); s.indexed++ {
		s.enter(s.changes[s.indexed], turn)
	}
}

// enter puts an entry of the log in the index.
func (s *Store) enter(c change, written uint32) {
	p := s.index[c.kind].At(c.id + 1)
	if p.entry != 0 && !s.log.forget(p.entry) {
		s.dying = append(s.dying, p.entry-blockHeader)
		s.prefetch(p.entry - blockHeader)
	}
	if c.deletes {
		s.index[c.kind].Delete(c.id + 1)
		return
	}
	*p = place{c.entry, written}
	s.log.note(c.entry)
}
