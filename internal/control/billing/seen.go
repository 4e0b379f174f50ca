package billing

import (
	"slices"
	"sort"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// span is the identities from first to last, inclusive. The zero span is empty.
type span struct{ first, last session.RecordID }

// seen is every record identity that each subscriber has ever been billed for.
// Phones number in order, so that is one span for each time a phone was switched on.
type seen struct {
	top   []span            // by row: the highest span
	below map[uint32][]span // by row: the others, in order
}

// add records an identity, which is not zero, and reports whether it is new.
func (s *seen) add(row uint32, id session.RecordID) bool {
	if missing := int(row) + 1 - len(s.top); missing > 0 {
		s.top = append(s.top, make([]span, missing)...)
	}
	switch top := &s.top[row]; {
	case top.last == 0:
		*top = span{id, id}
		return true
	case id-1 == top.last:
		top.last = id
		return true
	}
	spans, fresh := insert(append(s.below[row], s.top[row]), id)
	s.top[row] = spans[len(spans)-1]
	s.setBelow(row, spans[:len(spans)-1])
	return fresh
}

func (s *seen) setBelow(row uint32, spans []span) {
	if len(spans) == 0 {
		delete(s.below, row)
		return
	}
	if s.below == nil {
		s.below = map[uint32][]span{}
	}
	s.below[row] = spans
}

func insert(spans []span, id session.RecordID) ([]span, bool) {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].last >= id })
	if i < len(spans) && spans[i].first <= id {
		return spans, false
	}
	spans = slices.Insert(spans, i, span{id, id})
	if i+1 < len(spans) && spans[i+1].first-1 == id {
		spans[i].last = spans[i+1].last
		spans = slices.Delete(spans, i+1, i+2)
	}
	if i > 0 && spans[i-1].last+1 == id {
		spans[i-1].last = spans[i].last
		spans = slices.Delete(spans, i, i+1)
	}
	return spans, true
}

func (p *span) code(c *wire.Codec) {
	wire.Int(c, &p.first)
	wire.Int(c, &p.last)
}

func (s *seen) code(c *wire.Codec) {
	wire.List(c, &s.top, (*span).code)
	for row := range uint32(len(s.top)) {
		below := s.below[row]
		if wire.List(c, &below, (*span).code); c.Reading() {
			s.setBelow(row, below)
		}
	}
}
