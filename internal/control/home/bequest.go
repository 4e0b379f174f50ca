package home

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A home that gives away its last slot may be retired. So its heir gets what others would still ask it for: the notes of the
// sessions that it has issued, the names of the requests that it has answered, and its register of addresses.
// Its ledger stays, since consumers have positions in that.

// bequest is a part of those.
type bequest struct {
	notes       notes
	requests    []requestNames
	assignments []byte
}

func (m *bequest) Code(c *wire.Codec) {
	m.notes.code(c)
	wire.List(c, &m.requests, (*requestNames).code)
	c.Bytes(&m.assignments)
}

// bequeathed is how much has been sent.
type bequeathed struct {
	notes       int
	requests    uint64
	assignments admin.ReadAssignments
	all         bool
}

func (b *bequeathed) code(c *wire.Codec) {
	wire.Int(c, &b.notes)
	wire.Int(c, &b.requests)
	wire.Int(c, &b.assignments.Lane)
	wire.Int(c, &b.assignments.Page)
	c.Bool(&b.all)
}

func (s *State) isBequeathing() bool {
	return s.layout.Heir != 0 && s.hasGivenAll() && !s.rehoming.giving.bequeathed.all
}

// bequeath sends the heir the next part.
func (s *State) bequeath(answered Answered) {
	all, sent := &s.rehoming.notes, &s.rehoming.giving.bequeathed
	m := &bequest{}
	for left := s.quota(); left.Any() && sent.notes < len(all.order); sent.notes++ {
		left.Change()
		if id := all.order[sent.notes]; s.Issuer(id) == s.self {
			m.notes.add(id, all.slots.Get(id))
		}
	}
	sent.requests = max(sent.requests, answered.Forgotten)
	unsent := answered.Names[sent.requests-answered.Forgotten:]
	if some := unsent[:min(len(unsent), quota.Looks())]; len(some) > 0 {
		m.requests = append(m.requests, requestNames{home: s.self, names: some})
		sent.requests += uint64(len(some))
	}
	if sent.notes == len(all.order) && len(unsent) <= quota.Looks() {
		page, err := s.assignments.View().Read(sent.assignments)
		s.rehoming.unreadable = cmp.Or(s.rehoming.unreadable, err)
		m.assignments, sent.all = page.Records, page.Next == nil
		if sent.all {
			m.requests = append(m.requests, s.rehoming.requests...)
		} else {
			sent.assignments = *page.Next
		}
	}
	s.consign(s.layout.Heir, m, nil)
}

func (s *State) inherit(m *bequest) {
	for _, id := range m.notes.order {
		s.rehoming.notes.add(id, m.notes.slots.Get(id))
	}
	for _, r := range m.requests {
		r.at = math.MaxInt64 // the next request's time replaces that
		s.rehoming.requests = append(s.rehoming.requests, r)
	}
	err := assignment.Each(m.assignments, func(r *assignment.Record) { s.assignments.Add(r, s.minute) })
	s.rehoming.unreadable = cmp.Or(s.rehoming.unreadable, err)
}

// Answered is the requests with a key that a shard remembers, oldest first, and how many came before those.
type Answered struct {
	Forgotten uint64
	Names     []uint64
}

// requestNames is some of another home's. Once that has been removed, a repeat of one is in doubt, and is not carried out again.
type requestNames struct {
	home  session.ShardID
	names []uint64
	at    time.Duration // when they came, by the clock of this home's requests
}

func (r *requestNames) code(c *wire.Codec) {
	wire.Int(c, &r.home)
	wire.Ints(c, &r.names)
	wire.Int(c, &r.at)
}

// AnsweredByRemovedHome reports whether a home that this one is the heir of, and that nobody can ask any more, has answered a request.
func (s *State) AnsweredByRemovedHome(name uint64, gone func(session.ShardID) bool) bool {
	return slices.ContainsFunc(s.rehoming.requests, func(r requestNames) bool { return gone(r.home) && slices.Contains(r.names, name) })
}

// setClock dates what has come since the last request, and drops the names that no repeat can have any more.
func (r *rehoming) setClock(clock time.Duration) {
	r.adoptedAt = min(r.adoptedAt, max(clock, 1))
	for i := range r.requests {
		r.requests[i].at = min(r.requests[i].at, clock)
	}
	r.requests = slices.DeleteFunc(r.requests, func(names requestNames) bool { return clock-names.at > admin.KeyLifetime })
}
