package billing

import (
	"slices"
	"sort"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// span is the identities from first to last, inclusive. The zero span is empty.
type span struct{ first, last session.RecordID }

// maxSpans bounds what a phone that numbers at random can make its home remember. An honest one leaves
// a gap when it is switched on, or leaves a core whose records are still on their way, and is refused a session first: see Tabs.Crowds.
const maxSpans = 1 << 14

// seen is every record identity that each subscriber has been billed for, or can no longer be.
// Phones number in order, so that is one span for each time a phone was switched on, until it is settled.
// Spans are only ever joined, never dropped, so no repeat is ever billed.
type seen struct {
	top   []span            // by row: the highest span
	below map[uint32][]span // by row: the others, in order
	old   bool              // see old_rules.go
}

// reach makes room for a row.
func (s *seen) reach(row uint32) {
	if missing := int(row) + 1 - len(s.top); missing > 0 {
		s.top = append(s.top, make([]span, missing)...)
	}
}

// add records an identity, which is not zero, and reports whether it is new.
func (s *seen) add(row uint32, id session.RecordID) bool {
	s.reach(row)
	switch top := &s.top[row]; {
	case top.last == 0:
		*top = span{id, id}
		return true
	case id-1 == top.last:
		top.last = id
		return true
	}
	spans, fresh := insert(append(s.below[row], s.top[row]), id)
	room := maxSpans
	if s.old {
		room = oldMaxSpans
	}
	s.keep(row, spans, max(len(spans)-room, 0))
	return fresh
}

// settle closes the gaps before the switch-on under which a phone had that epoch.
func (s *seen) settle(row uint32, e session.Epoch) {
	if len(s.below[row]) == 0 {
		return
	}
	spans := append(s.below[row], s.top[row])
	switchedOn := func(p span) session.Epoch { return session.Epoch(p.first >> 32) }
	last := sort.Search(len(spans), func(i int) bool { return switchedOn(spans[i]) > e }) - 1
	if last < 0 {
		return
	}
	first := sort.Search(last, func(i int) bool { return switchedOn(spans[i]) == switchedOn(spans[last]) })
	if first == 0 {
		return
	}
	// That switch-on may still be going on, so a gap at its start stays open.
	start := spans[first].first>>32<<32 + 1
	if spans[first].first > start {
		first--
	}
	s.keep(row, spans, first)
}

// keep stores a row's spans, with all up to and including that index joined into one.
func (s *seen) keep(row uint32, spans []span, joined int) {
	if joined > 0 {
		spans[joined].first = spans[0].first
		spans = slices.Clone(spans[joined:])
	}
	s.top[row] = spans[len(spans)-1]
	s.setBelow(row, spans[:len(spans)-1])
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
		wire.List(c, &below, (*span).code)
		if c.Reading() {
			s.setBelow(row, below)
		}
	}
}
