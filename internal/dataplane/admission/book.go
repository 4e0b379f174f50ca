// Package admission decides which calls a serving shard carries.
//
// A shard has a budget of calls (budget.go). A call needs a place in it, which the replica of the call's first leg gives and
// keeps in its Book. Replicas tell each other their counts (siblings.go), so that together they give out no more than the budget.
// If the link to an anchor proves too thin for the calls that have places, the newest lose them (link.go).
//
// None of this is logged. A place decides no owner and no bill, and a book that is lost fills again from the calls themselves.
// A Book is pure: it is told the time, and only one goroutine may use it.
package admission

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// Unlimited is the budget of a shard that knows of no limit.
	Unlimited = math.MaxInt32
	// lapsesAfter is how long a place outlasts its call's last frame, or the last request to reserve it.
	lapsesAfter = time.Second
	// RefusalLasts is how long other nodes go by a refusal. It is longer than a phone waits to try again.
	RefusalLasts = 5 * time.Second
	// visitEvery is how often each place is looked at, to measure its call or let it lapse.
	visitEvery = 500 * time.Millisecond
	// TickEvery is how often a busy Book is to be given a Tick.
	TickEvery = 10 * time.Millisecond
)

// Request says why a call wants a place.
type Request uint8

// The requests.
const (
	Settled   Request = iota // it is established at this shard, and has changed replicas or paused. It is never refused.
	Arriving                 // it is new, or has been handed over
	Reserving                // its source still carries it, so a refusal costs it nothing yet
)

// Verdict is the answer to a Request.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota // there may be room, but the siblings may be taking it. The call is carried, and asks again.
	Admitted
	Refused
)

// Place is one call's entry in a Book.
type Place struct {
	heardAt             mono.Time
	packets, bytes      uint32         // of one leg both ways, since the last visit
	via                 session.NodeID // the anchor replica of its first leg, or zero while it uses none
	held, listed        bool
	emergency, reserved bool // see emergency.go

	Session session.ID
	since   mono.Time // when it was admitted, or zero if it was Settled
}

// Held reports whether the call has its place.
func (p *Place) Held() bool { return p.held }

// Keep notes that the place is still wanted.
func (p *Place) Keep(now mono.Time) { p.heardAt = now }

// Carry notes a packet of the call.
func (p *Place) Carry(now mono.Time, bytes int) {
	p.heardAt = now
	p.packets++
	p.bytes += uint32(bytes)
}

type visit struct {
	place *Place
	at    mono.Time // of the last one
}

// Host is the replica that a Book is part of.
type Host interface {
	// Gone reports whether a node has stopped forwarding, or has been silent for longer than a stall lasts.
	Gone(id session.NodeID) bool
	Replicas(shard session.ShardID) int
	// Passes reports whether the link to a node has a queue. If that is long, share is the part of the calls that fits, and is otherwise zero.
	Passes(id session.NodeID) (share float64, queued bool)
	// Tell sends a sibling a report.
	Tell(sibling session.NodeID, r *Report)
	// Displace ends a call that has lost its place.
	Displace(id session.ID)
}

// Book is the places that one replica has given.
type Book struct {
	self session.NodeID
	host Host

	visits                 []visit // every place that is held, and some that no longer are, in the order of their last visits
	calls                  int
	reserved               int // how many of those are in the room that is kept for emergencies
	allowance              int // how many more it may admit before the next Tick
	full                   bool
	admittedAt, tookBackAt mono.Time
	links                  []*link

	cost     cost
	own      int // the budget, by this replica's own figures
	budget   int
	siblings siblings

	// These are for the outlook.
	arrivals     []arrival
	capacity     federation.Capacity
	lastBudget   int
	lastBudgetAt mono.Time
}

// NewBook returns an empty Book.
func NewBook(self session.NodeID, host Host) *Book {
	return &Book{self: self, host: host, allowance: Unlimited, own: Unlimited, budget: Unlimited, lastBudget: Unlimited}
}

// Admit answers a request for a place that is not held. via is as for Route.
func (b *Book) Admit(now mono.Time, p *Place, why Request, via session.NodeID) Verdict {
	p.since = 0
	if why != Settled {
		l := b.linkTo(via.Shard())
		switch {
		case b.full || l.refuses(why):
			return Refused
		case b.allowance == 0:
			return Undecided
		}
		b.allowance--
		p.since, b.admittedAt, l.admittedAt = now, now, now
	}
	p.held, p.heardAt, p.via = true, now, via
	b.count(p, 1)
	if !p.listed {
		p.listed = true
		b.visits = append(b.visits, visit{p, now})
	}
	return Admitted
}

// Route names the anchor replica of the first leg of a call that has a place, or zero if it is switched on board.
func (b *Book) Route(p *Place, via session.NodeID) {
	if p.via != via {
		b.count(p, -1)
		p.via = via
		b.count(p, 1)
	}
}

// Free gives a place back, if it is held.
func (b *Book) Free(p *Place) {
	if p.held {
		p.held = false
		b.endEmergency(p)
		b.count(p, -1)
	}
}

func (b *Book) count(p *Place, change int) {
	b.calls += change
	l := b.linkTo(p.via.Shard())
	l.calls += change
	l.callsVia[p.via.Replica()] += change
}

// Tick works out the budget, and what this replica may give of it.
func (b *Book) Tick(now mono.Time, s Supply) {
	b.visit(now)
	b.own = s.budget(&b.cost, b.calls)
	reports := b.reports(now)
	b.budget = sharedBudget(reports)
	calls := callsIn(reports)
	b.remember(now, s, calls)
	b.full, b.allowance = calls >= b.budget, b.partOf(now, max(b.budget-calls, 0), s.Replicas)
	b.takeBack(now, calls)
	for _, l := range b.links {
		b.tendLink(now, l, reports)
	}
	b.tellSiblings(now, reports[0])
}

// partOf returns this replica's part of some room. The siblings' counts are a tick or two old,
// so that is half of an equal share. The last few places go one at a time, each once the siblings have heard of the one before.
func (b *Book) partOf(now mono.Time, room, replicas int) int {
	switch part := room / (2 * replicas); {
	case replicas == 1:
		return room
	case part == 0 && now.Sub(b.admittedAt) >= reportTakes:
		return min(room, 1)
	default:
		return part
	}
}

// visit measures the calls that are due, and frees the places of those that have ended.
func (b *Book) visit(now mono.Time) {
	for len(b.visits) > 0 && now.Sub(b.visits[0].at) >= visitEvery {
		v := b.visits[0]
		b.visits[0] = visit{}
		b.visits = b.visits[1:]
		p := v.place
		if now.Sub(p.heardAt) >= lapsesAfter {
			b.Free(p)
		}
		if p.held && p.since < v.at && now.Sub(p.heardAt) < visitEvery/2 { // it has lasted the whole span
			b.cost.add(now, p, now.Sub(v.at))
		}
		p.packets, p.bytes, p.listed = 0, 0, p.held
		if p.held {
			b.visits = append(b.visits, visit{p, now})
		}
	}
}
