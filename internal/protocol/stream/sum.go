package stream

import (
	"hash/crc32"
	"iter"
	"math"

	"baton/internal/base/wire"
)

// A sender that goes on from an old log gives the positions of its lost entries to others, and need not know that it has lost any.
// So a position alone does not say what came before it, and both ends keep a running sum of the entries. An inbox takes nothing that follows
// other entries than its own. It stays where it is, and its Witness shows the loss however late that comes. spec/losses.pml is the model.

// Sum is a checksum of a stream's entries before some position. Those that an earlier release made add nothing to it.
type Sum uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s Sum) then(entry []byte) Sum { return Sum(crc32.Update(uint32(s), castagnoli, entry)) }

// Point is a position, and the sum before it.
type Point struct {
	At  Position
	Sum Sum
}

// never is where an outbox's sums begin while it follows the old rules.
const never Position = math.MaxUint64

// FollowOldRules has an empty Set make entries as an earlier release did, with no sums.
func (s *Set) FollowOldRules() { s.old = true }

// TakeUpPresentRules has each outbox sum its entries from now on.
func (s *Set) TakeUpPresentRules() {
	s.old = false
	for _, o := range s.Outboxes {
		o.summedFrom = o.End()
	}
}

// sumAt returns the sum before a position from First to End.
func (o *Outbox) sumAt(p Position) Sum {
	if p == o.first {
		return o.sum
	}
	return o.marks[p-o.first-1].sum
}

// sumAfter returns the sum after the entry at p.
func (o *Outbox) sumAfter(p Position, entry []byte) Sum {
	if p < o.summedFrom {
		return 0
	}
	return o.sumAt(p).then(entry)
}

// codeSums codes the sum before the first entry that is kept. A reader works out the others.
func (o *Outbox) codeSums(c *wire.Codec) {
	if !c.Since(3) {
		o.summedFrom = never
		return
	}
	wire.Int(c, &o.summedFrom)
	wire.Int(c, &o.sum)
	if !c.Reading() {
		return
	}
	for p, entry := range (&Batch{From: o.first, Data: o.data}).Entries() {
		if p >= o.End() {
			c.Fail()
			return
		}
		o.marks[p-o.first].sum = o.sumAfter(p, entry)
	}
}

// lacks reports whether a receiver that has come to a point has taken entries that the outbox does not have.
func (o *Outbox) lacks(p Point) bool {
	return p.At > o.End() || p.At >= o.first && p.Sum != o.sumAt(p.At)
}

// Entries yields a batch's entries, with their positions.
func (b *Batch) Entries() iter.Seq2[Position, []byte] {
	return func(yield func(Position, []byte) bool) {
		c := wire.Reader(b.Data)
		for p := b.From; c.More(); p++ {
			var entry []byte
			c.Bytes(&entry)
			if c.Err() != nil || !yield(p, entry) {
				return
			}
		}
	}
}

// sumAfter returns the sum after the entry at p, given the one before it.
func (b *Batch) sumAfter(before Sum, p Position, entry []byte) Sum {
	if p-b.From < Position(b.Unsummed) {
		return before
	}
	return before.then(entry)
}

// Diverges reports whether a batch shows that its sender has other entries than an inbox has taken, up to that point.
func (b *Batch) Diverges(taken Point) bool {
	if taken.At < b.From || taken.At > b.End() {
		return false
	}
	sum := b.Sum
	for p, entry := range b.Entries() {
		if p == taken.At {
			break
		}
		sum = b.sumAfter(sum, p, entry)
	}
	return sum != taken.Sum
}
