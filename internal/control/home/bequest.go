package home

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/history/assignment"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A home that gives away its last slot may be retired. So its heir gets what others would still ask it for: the notes of the
// sessions that it has issued, the requests that it has answered, and its register of addresses.
// Its ledger stays, since consumers have positions in that. The removal notes its end: see federation.RemovedLedger.

// bequest is one message of all that a home sends its heir.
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

func (rh *rehoming) isBequeathing() bool {
	return rh.layout.Heir != 0 && rh.directory.hasGivenAll() && !rh.giving.bequeathed.all
}

// bequeath sends the heir the next part.
func (rh *rehoming) bequeath(answered Answered) {
	all, sent := &rh.directory.notes, &rh.giving.bequeathed
	m := &bequest{}
	for left := rh.quota(); left.Any() && sent.notes < len(all.order); sent.notes++ {
		left.Change()
		if id := all.order[sent.notes]; rh.Issuer(id) == rh.self {
			m.notes.add(id, all.slots.Get(id))
		}
	}
	sent.requests = max(sent.requests, answered.Forgotten)
	unsent := answered.Names[sent.requests-answered.Forgotten:]
	if some := unsent[:min(len(unsent), quota.Looks())]; len(some) > 0 {
		m.requests = append(m.requests, requestNames{home: rh.self, names: some, answers: rh.answersTo(some, answered)})
		sent.requests += uint64(len(some))
	}
	if sent.notes == len(all.order) && len(unsent) <= quota.Looks() {
		page, err := rh.assignments.View().Read(sent.assignments)
		rh.unreadable = cmp.Or(rh.unreadable, err)
		m.assignments, sent.all = page.Records, page.Next == nil
		if sent.all {
			m.requests = append(m.requests, rh.requests...)
		} else {
			sent.assignments = *page.Next
		}
	}
	rh.consign(rh.layout.Heir, m, nil)
}

func (rh *rehoming) answersTo(names []uint64, answered Answered) (answers [][]byte) {
	if !rh.AtLevel(level.V5) {
		return nil
	}
	for _, name := range names {
		answers = append(answers, answered.ByName[name])
	}
	return answers
}

func (rh *rehoming) inherit(m *bequest) {
	for _, id := range m.notes.order {
		rh.directory.notes.add(id, m.notes.slots.Get(id))
	}
	for _, r := range m.requests {
		r.at = math.MaxInt64 // the next request's time replaces that
		rh.requests = append(rh.requests, r)
	}
	err := assignment.Each(m.assignments, func(r *assignment.Record) { rh.assignments.Add(r, rh.minute) })
	rh.unreadable = cmp.Or(rh.unreadable, err)
}

// Answered is the requests with a key that a shard remembers, oldest first, and how many came before those.
type Answered struct {
	Forgotten uint64
	Names     []uint64
	ByName    map[uint64][]byte // their answers, where those are kept
}

// requestNames is some of another home's. Once that has been removed, a repeat of one gets its answer here, and is not carried out again.
type requestNames struct {
	home    session.ShardID
	names   []uint64
	answers [][]byte      // beside names; none below level 5
	at      time.Duration // when they came, by the clock of this home's requests
}

func (r *requestNames) code(c *wire.Codec) {
	wire.Int(c, &r.home)
	wire.Ints(c, &r.names)
	wire.Int(c, &r.at)
	if c.Since(5) {
		wire.List(c, &r.answers, codeCopy)
	}
}

// InheritedAnswer reports whether a home that this one is the heir of has answered a request. The answer is empty if it was not kept.
func (rh *rehoming) InheritedAnswer(home session.ShardID, name uint64) (answer []byte, answered bool) {
	for _, r := range rh.requests {
		if r.home != home {
			continue
		}
		switch i := slices.Index(r.names, name); {
		case i >= len(r.answers):
			return nil, true
		case i >= 0:
			return r.answers[i], true
		}
	}
	return nil, false
}

// setClock dates what has come since the last request, and drops the names that no repeat can have any more.
func (rh *rehoming) setClock(clock time.Duration) {
	rh.adoptedAt = min(rh.adoptedAt, max(clock, 1))
	for i := range rh.requests {
		rh.requests[i].at = min(rh.requests[i].at, clock)
	}
	rh.requests = slices.DeleteFunc(rh.requests, func(names requestNames) bool { return clock-names.at > admin.KeyLifetime })
}
