package smsc

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/texts/text"
)

// A handset joins SMS by their sender and reference. A whole text that passes between an application's own segments must not have theirs,
// so a mailbox remembers the long texts of which it has had only some segments.

// maxHalfSent leaves half of the references free.
const maxHalfSent = 128

// halfSent is such a text.
type halfSent struct {
	from    text.Address
	group   uint16
	count   uint8
	indexes []uint8       // that have come
	until   time.Duration // a handset keeps the segments for days
}

func (h *halfSent) code(c *wire.Codec) {
	h.from.Code(c)
	wire.Int(c, &h.group)
	wire.Int(c, &h.count)
	wire.Ints(c, &h.indexes)
	wire.Int(c, &h.until)
}

// keepReferencesApart is given each text that enters a subscriber's mailbox, with its number.
func (s *State) keepReferencesApart(a *account, t *text.Text) {
	a.halfSent = slices.DeleteFunc(a.halfSent, func(h halfSent) bool { return h.until <= s.clock })
	switch {
	case t.IsSegment():
		a.noteSegment(t, s.after(text.MaxValidity))
	case len(a.halfSent) > 0 && text.Segments(t.Body) > 1:
		reference := uint8(t.Number)
		for reference == 0 || slices.ContainsFunc(a.halfSent, func(h halfSent) bool { return uint8(h.group) == reference }) {
			reference++
		}
		t.Group = uint16(reference)
	}
}

func (a *account) noteSegment(t *text.Text, until time.Duration) {
	this := halfSent{from: t.From, group: t.Group, count: t.Count}
	if i := slices.IndexFunc(a.halfSent, func(h halfSent) bool { return h.from == t.From && h.group == t.Group && h.count == t.Count }); i >= 0 {
		this = a.halfSent[i]
		a.halfSent = slices.Delete(a.halfSent, i, i+1)
	}
	if !slices.Contains(this.indexes, t.Index) {
		this.indexes = append(this.indexes, t.Index)
	}
	if this.until = until; len(this.indexes) < int(this.count) {
		a.halfSent = append(a.halfSent, this)
	}
	a.halfSent = slices.Delete(a.halfSent, 0, max(len(a.halfSent)-maxHalfSent, 0))
}
