package home

import (
	"cmp"

	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/protocol/admin"
)

// A home that gives away its last slot may be retired. So its heir gets what others would still ask it for: the notes of the
// sessions that it has issued, and its register of addresses. Its ledger stays, since consumers have positions in that.

// bequest is a part of those.
type bequest struct {
	notes       notes
	assignments []byte
}

func (m *bequest) Code(c *wire.Codec) {
	m.notes.code(c)
	c.Bytes(&m.assignments)
}

// bequeathed is how much has been sent.
type bequeathed struct {
	notes       int
	assignments admin.ReadAssignments
	all         bool
}

func (b *bequeathed) code(c *wire.Codec) {
	wire.Int(c, &b.notes)
	wire.Int(c, &b.assignments.Lane)
	wire.Int(c, &b.assignments.Page)
	c.Bool(&b.all)
}

func (s *State) isBequeathing() bool {
	return s.layout.Heir != 0 && s.hasGivenAll() && !s.rehoming.giving.bequeathed.all
}

// bequeath sends the heir the next part.
func (s *State) bequeath() {
	all, sent := &s.rehoming.notes, &s.rehoming.giving.bequeathed
	m := &bequest{}
	for left := s.quota(); left.Any() && sent.notes < len(all.order); sent.notes++ {
		left.Change()
		if id := all.order[sent.notes]; s.Issuer(id) == s.self {
			m.notes.add(id, all.slots.Get(id))
		}
	}
	if sent.notes == len(all.order) {
		page, err := s.assignments.View().Read(sent.assignments)
		s.rehoming.unreadable = cmp.Or(s.rehoming.unreadable, err)
		m.assignments, sent.all = page.Records, page.Next == nil
		if !sent.all {
			sent.assignments = *page.Next
		}
	}
	s.consign(s.layout.Heir, m, nil)
}

func (s *State) inherit(m *bequest) {
	for _, id := range m.notes.order {
		s.rehoming.notes.add(id, m.notes.slots.Get(id))
	}
	err := assignment.Each(m.assignments, func(r *assignment.Record) { s.assignments.Add(r, s.minute) })
	s.rehoming.unreadable = cmp.Or(s.rehoming.unreadable, err)
}
