package smsc

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// No table says which home has a number, so a leader asks them all, and remembers the answer. A wrong answer only costs a
// consignment that is turned away. But "nobody" ends a text, so that takes a denial from every home, twice over: a subscriber
// that moves between two homes can be missed by one inquiry, if its new home is asked first.

const (
	inquiryNumbers = 2048
	inquiryWait    = 1500 * time.Millisecond
	// repeatsPerTick bounds what a silent home makes the others answer again.
	repeatsPerTick = 256
	maxKnown       = 1 << 18
)

// search is a number whose home is sought.
type search struct {
	number   text.Address
	denied   bool            // by every home, in an earlier inquiry
	byPrefix session.ShardID // the home that would take it if no subscriber has it
	found    bool
}

type inquiry struct {
	id       uint64
	searches []search
	silent   []session.ShardID // the homes that have not denied the rest
	through  uint64            // see text.Route
	endsAt   mono.Time
}

// inquiries has each number in sought from when it needs a Route until that has been applied.
type inquiries struct {
	last   uint64
	sought map[text.Address]bool
	known  map[text.Address]session.ShardID
	layout uint64 // the version under which known was learnt
	fresh  []search
	open   []*inquiry // oldest first
	stale  []search   // that an inquiry left unanswered
}

func (l *Leader) seek(number text.Address) {
	if l != nil && !l.sought[number] {
		l.sought[number] = true
		l.fresh = append(l.fresh, search{number: number})
	}
}

func (l *Leader) routed(number text.Address) {
	if l != nil {
		delete(l.sought, number)
	}
}

func (l *Leader) forget(number text.Address) {
	if l != nil {
		delete(l.known, number)
	}
}

func (l *Leader) inquire() {
	if l.layout != l.t.LayoutVersion() { // or a retired home would be kept from draining, by one consignment for each number that it had
		l.layout = l.t.LayoutVersion()
		clear(l.known)
	}
	n := min(len(l.fresh), inquiryNumbers)
	searches := l.fresh[:n]
	l.fresh = l.fresh[n:]
	l.last++
	q, ask := &inquiry{id: l.last, through: l.s.serial, endsAt: l.now.Add(inquiryWait)}, &text.Ask{Inquiry: l.last}
	for _, s := range searches {
		doubted := l.s.isDoubted(s.number)
		if home := l.known[s.number]; home != 0 && !l.t.Gone(home) && !doubted {
			l.decide(text.Route{To: s.number, Home: home})
		} else if _, waiting := l.s.transit.Get(s.number); !waiting && !doubted {
			l.routed(s.number)
		} else {
			q.searches, ask.Numbers = append(q.searches, s), append(ask.Numbers, s.number)
		}
	}
	if len(q.searches) == 0 {
		return
	}
	q.silent, l.open = slices.Clone(l.t.Homes), append(l.open, q)
	for _, home := range l.t.Homes {
		l.post.ToHome(home, ask)
	}
}

func (l *Leader) decide(c text.Route) {
	if r, waiting := l.s.transit.Get(c.To); waiting && r.at != 0 && l.t.Gone(r.at) {
		c.Instead = r.at
	}
	l.post.Propose(&c)
}

// Holders answers another home's question.
func (s *State) Holders(m *text.Ask) *text.Holders {
	answer := &text.Holders{Inquiry: m.Inquiry, Unsure: s.home.Closed()}
	for i, number := range m.Numbers {
		_, left := s.home.HolderOf(number.MSISDN())
		answer.Unsure = answer.Unsure || left
		if s.holder(number, false) != 0 {
			answer.Exact = append(answer.Exact, uint32(i))
		} else if len(s.applications.list) > 0 && s.applications.holder(number, true) != 0 {
			answer.ByPrefix = append(answer.ByPrefix, uint32(i))
		}
	}
	return answer
}

// Answered takes a home's answer.
func (l *Leader) Answered(home session.ShardID, m *text.Holders) {
	i := slices.IndexFunc(l.open, func(q *inquiry) bool { return q.id == m.Inquiry })
	if i < 0 {
		return
	}
	q := l.open[i]
	for _, place := range m.ByPrefix {
		if int(place) < len(q.searches) {
			q.searches[place].byPrefix = home
		}
	}
	for _, place := range m.Exact {
		if int(place) < len(q.searches) && !q.searches[place].found {
			l.found(&q.searches[place], home)
		}
	}
	q.silent = slices.DeleteFunc(q.silent, func(h session.ShardID) bool { return h == home && !m.Unsure })
	if len(q.silent) > 0 {
		return
	}
	l.open = slices.Delete(l.open, i, i+1)
	for _, s := range q.searches {
		switch {
		case s.found:
		case s.denied:
			l.decide(text.Route{To: s.number, Home: s.byPrefix, ByPrefix: true, Through: q.through})
		default:
			l.fresh = append(l.fresh, search{number: s.number, denied: true})
		}
	}
}

func (l *Leader) found(s *search, home session.ShardID) {
	if len(l.known) == maxKnown {
		clear(l.known)
	}
	s.found, l.known[s.number] = true, home
	l.decide(text.Route{To: s.number, Home: home})
}

func (l *Leader) repeatInquiries() {
	for ; len(l.open) > 0 && l.open[0].endsAt <= l.now; l.open = l.open[1:] {
		for _, s := range l.open[0].searches {
			if !s.found {
				l.stale = append(l.stale, search{number: s.number})
			}
		}
	}
	n := min(len(l.stale), repeatsPerTick)
	l.fresh, l.stale = append(l.fresh, l.stale[:n]...), l.stale[n:]
}
