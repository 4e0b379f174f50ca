package stream

import (
	"slices"

	"baton/internal/base/wire"
)

// A shard that has accepted a loss gives the positions of its lost entries to new ones, which a peer that has taken those would pass over as repeats.
// So it doubts each outbox: it sends nothing until the receiver has said how far it has come, and compares that with where the outbox
// ended at the loss. That holds however long the receiver is away. spec/losses.pml is the model.

// doubts are a Set's, since its latest loss.
type doubts struct {
	losses  uint64
	ends    []Inbox // where each outbox ended, if it had begun
	trusted []Key
}

func (d *doubts) code(c *wire.Codec) {
	if wire.Int(c, &d.losses); d.losses == 0 {
		return
	}
	wire.List(c, &d.ends, func(end *Inbox, c *wire.Codec) {
		end.Key.Code(c)
		wire.Int(c, &end.Next)
	})
	wire.List(c, &d.trusted, (*Key).Code)
}

// Losses returns what Doubt was last given.
func (s *Set) Losses() uint64 { return s.doubts.losses }

// Doubt begins to doubt every outbox, those to come too, unless that has been done for so many losses.
func (s *Set) Doubt(losses uint64) {
	if losses <= s.doubts.losses {
		return
	}
	next := doubts{losses: losses}
	for _, o := range s.Outboxes {
		next.ends = append(next.ends, Inbox{o.Key, s.Vouched(o.Key)})
	}
	s.doubts = next
}

// Doubts reports whether an outbox must wait for its receiver's word.
func (s *Set) Doubts(k Key) bool { return s.doubts.losses > 0 && !slices.Contains(s.doubts.trusted, k) }

// Trust ends the doubt of an outbox whose receiver has taken no more than is vouched for.
func (s *Set) Trust(k Key) {
	if s.Doubts(k) {
		s.doubts.trusted = append(s.doubts.trusted, k)
	}
}

// Vouched returns the position up to which whatever a receiver has taken is what this shard has.
func (s *Set) Vouched(k Key) Position {
	if !s.Doubts(k) {
		return s.End(k)
	}
	if i := slices.IndexFunc(s.doubts.ends, func(end Inbox) bool { return end.Key == k }); i >= 0 {
		return s.doubts.ends[i].Next
	}
	return 0
}
