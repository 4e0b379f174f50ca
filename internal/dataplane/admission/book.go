// Package admission decides which calls a serving shard carries.
//
// A shard has a budget of calls (budget.go). A call needs a place in it, which the replica of the call's first leg gives and
// keeps in its Book. Replicas tell each other their counts (siblings.go), so that together they give out no more than the budget.
// If the link to an anchor proves too thin for the calls that have places, the newest lose them (link.go).
// A limit that is only measured refuses or ends no call until it has outlasted any stall (shortage.go).
//
// None of this is logged. A place decides no owner and no bill, and a book that is lost fills again from the calls themselves.
// A Book is pure: it is told the time, and only one goroutine may use it.
package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
	"unsafe"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

const (
	// Unlimited is the budget of a shard that knows of no limit.
	Unlimited = math.MaxInt32
	// lapsesAfter is how long a place outlasts its call's last frame, or the last request to reserve it.
	lapsesAfter = time.Second
	// DeferralLasts is how long a source keeps a call whose target has no place for it. That is a little longer than a phone asks for one target before it tries another.
	DeferralLasts = 1500 * time.Millisecond
	// RefusalLasts is how long other nodes go by a refusal. It is longer than a phone waits to try again.
	RefusalLasts = 5 * time.Second
	// The first leg of a thinned call carries one frame in ThinnedEvery each way, which keeps the call alive.
	ThinnedEvery = 95 * time.Millisecond
	// ThinningLasts is how long an anchor goes by word of that.
	ThinningLasts = 2 * provedAfter
	// visitEvery is how often each place is looked at, to measure its call or let it lapse.
	visitEvery = 500 * time.Millisecond
	// TickEvery is how often a busy Book is to be given a Tick.
	TickEvery = 10 * time.Millisecond
)

// FirstThinned returns when to suppose that a call which is thinned from now last had a frame. Calls differ in that, or their frames would all come together.
func FirstThinned(now mono.Time, a session.Address) mono.Time {
	const phases = 5
	return now.Add(-ThinnedEvery * time.Duration(a%phases) / phases)
}

// Request says why a call wants a place.
type Request uint8

// The requests.
const (
	Settled   Request = iota // it is established at this shard, and has changed replicas or paused. It is never refused.
	Arriving                 // it has been handed over, or was refused
	Dialling                 // it is new, so it adds to its anchor's calls too
	Reserving                // its source still carries it, so a refusal costs it nothing yet
)

// Verdict is the answer to a Request.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota // there may be room, but the siblings may be taking it. The call is carried, and asks again.
	Admitted
	Deferred // there may be no room, so the source is to keep the call for now, and ask again. Only for Reserving.
	Refused
)

// Place is one call's entry in a Book.
type Place struct {
	heardAt             mono.Time
	traffic             [2]struct{ packets, bytes uint32 } // of one leg since the last visit, by Direction
	via                 session.NodeID                     // the anchor replica of its first leg, or zero while it uses none
	held, listed        bool
	sized               bool // load is by the call's own packets
	thinned, wasThinned bool // now, and at any time since the last visit
	emergency, reserved bool // see emergency.go

	Session session.ID
	// Began stands in for the admission of a call that is Settled.
	Began       mono.Time
	since       mono.Time // when it was admitted, or zero if it was Settled
	budget      int       // the shard's, then
	deferredAt  mono.Time
	load        Load
	first       [2]sample     // by Direction, until it is sized
	measuredFor time.Duration // the span that load is a mean over
}

// CarryBytes is how much of a Place each frame needs.
const CarryBytes = unsafe.Offsetof(Place{}.Session)

// Held reports whether the call has its place.
func (p *Place) Held() bool { return p.held }

// Thinned reports whether the call has its place, but its link has no room for all of its frames.
func (p *Place) Thinned() bool { return p.thinned }

// deferred reports whether the call's source is still keeping it for want of a place.
func (p *Place) deferred(now mono.Time) bool { return within(now, p.deferredAt, DeferralLasts) }

// BeganBy takes a sibling's word of when the call began. One that has restarted knows only when the call came to it.
func (p *Place) BeganBy(at mono.Time) { p.Began = min(cmp.Or(p.Began, at), at) }

// Keep notes that the place is still wanted.
func (p *Place) Keep(now mono.Time) { p.heardAt = now }

// Direction is one of a call's two.
type Direction uint8

// The directions.
const (
	Up Direction = iota
	Down
)

// Carry notes a packet of a call that has a place.
func (b *Book) Carry(now mono.Time, p *Place, d Direction, bytes int) {
	if !p.sized {
		b.size(now, p, d, bytes)
	}
	p.heardAt = now
	p.traffic[d].packets++
	p.traffic[d].bytes += uint32(bytes)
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
	// Passes returns what is known of the link to an anchor replica.
	Passes(id session.NodeID) (up, down session.Passage)
	// Full reports whether an anchor replica, or a gateway node behind it, has no room for a new call.
	Full(id session.NodeID) bool
	// Tell sends a sibling a report.
	Tell(sibling session.NodeID, r *Report)
	// Thin follows a change in whether a call is thinned, and may be repeated.
	Thin(id session.ID, thinned bool)
	// TellAge tells the siblings how long a call has had its place.
	TellAge(id session.ID, age time.Duration)
	// Displace ends a call that has lost its place.
	Displace(id session.ID)
}

// Book is the places that one replica has given.
type Book struct {
	self     session.NodeID
	host     Host
	recorder *flight.Recorder
	tickAt   mono.Time

	visits     []visit // every place that is held, and some that no longer are, in the order of their last visits
	load       Load
	reserved   int // how many of its calls are in the room that is kept for emergencies
	allowance  int // how many more it may admit before the next Tick
	full       bool
	spentAt    mono.Time // when the shard's calls were last at its budget
	admittedAt mono.Time
	links      []*link

	budget   int
	machine  machine
	siblings siblings

	// These are for the outlook.
	arrivals     []arrival
	capacity     federation.Capacity
	capacityAt   mono.Time // when that last changed
	lastBudget   int
	lastBudgetAt mono.Time
}

// NewBook returns an empty Book. recorder may be nil.
func NewBook(self session.NodeID, host Host, recorder *flight.Recorder) *Book {
	return &Book{self: self, host: host, recorder: recorder, allowance: Unlimited, budget: Unlimited, lastBudget: Unlimited}
}

// Admit answers a request for a place that is not held. via is as for Route.
func (b *Book) Admit(now mono.Time, p *Place, why Request, via session.NodeID) Verdict {
	p.since = 0
	if why != Settled {
		l := b.linkTo(via.Shard())
		if why == Reserving && b.machine.short && b.machine.provedAt != 0 {
			b.machine.turnedAwayAt = now
		}
		switch {
		case b.full:
			b.note(now, 0, flight.BudgetSpent)
			return Refused
		case why == Dialling && b.host.Full(via):
			b.note(now, via, flight.AnchorFull)
			return Refused
		case l.full():
			b.note(now, via, flight.LinkFull)
			return Refused
		case why == Reserving && l.defers(now, p, b.capacity.FeederMbit != 0):
			return b.putOff(now, p, via, flight.LinkQueued)
		case why == Reserving && (b.machine.short || within(now, b.machine.lateAt, strainLasts)):
			return b.putOff(now, p, 0, flight.NodesBusy)
		case b.allowance == 0:
			return Undecided
		}
		b.allowance--
		p.budget = b.budget
		p.since, p.Began, b.admittedAt, l.admittedAt = now, now, now, now
	}
	p.held, p.heardAt, p.via = true, now, via
	p.load, p.sized, p.measuredFor = callOf(usualPacketBytes), false, 0
	clear(p.first[:])
	b.count(p, 1)
	if !p.listed {
		p.listed = true
		b.visits = append(b.visits, visit{p, now})
	}
	return Admitted
}

// Full reports whether a new call would be refused, whatever its link.
func (b *Book) Full() bool { return b.full }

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
		p.thinned = false
	}
}

// newestFirst returns the places that ordinary calls hold, and are among some.
func (b *Book) newestFirst(among func(*Place) bool) (places []*Place) {
	for _, v := range b.visits {
		if v.place.held && !v.place.emergency && among(v.place) {
			places = append(places, v.place)
		}
	}
	slices.SortFunc(places, func(a, b *Place) int {
		return cmp.Or(cmp.Compare(cmp.Or(b.since, b.Began), cmp.Or(a.since, a.Began)), cmp.Compare(a.Session, b.Session))
	})
	return places
}

// displace takes their places from up to so many of the calls that may lose them, the newest first.
func (b *Book) displace(now mono.Time, calls int, may func(*Place) bool) {
	if calls <= 0 {
		return
	}
	places := b.newestFirst(may)
	for _, p := range places[:min(calls, len(places))] {
		b.Free(p)
		b.host.Displace(p.Session)
		b.note(now, p.via, flight.Displaced)
	}
}

// note records a decision about one call, and the anchor replica that it concerns, if any.
func (b *Book) note(now mono.Time, via session.NodeID, decision string) {
	b.recorder.Tally(flight.Event{At: now, Kind: flight.Place, Peer: via, Reason: decision})
}

// working returns how many of a shard's replicas are not gone.
func (b *Book) working(shard session.ShardID) (replicas int) {
	for replica := range b.host.Replicas(shard) {
		if !b.host.Gone(shard.Node(replica)) {
			replicas++
		}
	}
	return replicas
}

func (b *Book) count(p *Place, change int) {
	b.load.add(p.load, change)
	l := b.linkTo(p.via.Shard())
	l.load.add(p.load, change)
	l.callsVia[p.via.Replica()] += change
	if p.thinned {
		l.thinned += change
	}
}

// Tick works out the budget, and what this replica may give of it.
func (b *Book) Tick(now mono.Time, s Supply) {
	tick := min(now.Sub(b.tickAt), 2*TickEvery)        // a stall of this replica proves nothing
	turn := max(tick, min(now.Sub(b.tickAt), s.Queue)) // but a loop that is behind has long turns
	b.tickAt = now
	b.visit(now)
	b.machine.measure(now, tick, s, b.load.Calls)
	load := b.shardLoad(now)
	stated := min(fit(float64(s.Calls), 1), s.byRates(load))
	reports := b.reports(now, stated, b.machine.budget(now, s, b.load))
	calls := callsIn(reports)
	measured := b.tendMachine(now, turn, b.measuredBudget(reports), reports[0].Budget, calls)
	b.budget = min(stated, measured)
	b.remember(now, s, calls)
	b.keepToRates(now, s, load, calls)
	if calls >= b.budget {
		b.spentAt = now
	}
	// A call that changes replicas has left one's count before it is in the other's report.
	b.full = within(now, b.spentAt, reportEvery+reportTakes) || measured != Unlimited && b.machine.short
	b.allowance = b.partOf(now, max(b.budget-calls, 0), s.Replicas)
	for _, l := range b.links {
		b.tendLink(now, tick, l, reports)
	}
	reports[0].Proof = b.machine.proof(now)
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
		whole := !p.wasThinned && b.machine.lateAt < v.at                           // or it would seem smaller for the frames that were dropped
		if p.held && whole && p.since < v.at && now.Sub(p.heardAt) < visitEvery/2 { // it has lasted the whole span
			b.measureCall(p, now.Sub(v.at))
		}
		if p.held && p.wasThinned { // word of that crossed a full link
			b.host.Thin(p.Session, p.thinned)
		}
		clear(p.traffic[:])
		p.listed, p.wasThinned = p.held, p.thinned
		if p.held {
			b.visits = append(b.visits, visit{p, now})
		}
	}
}
