package admission

import (
	"math"
	"sort"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

// What a call costs in processor time and in datagrams falls as the load rises, since calls share turns and datagrams.
// So a machine's room can be measured only near its limit. Second legs are half the load, and are the slack for that.
//
//	strained, and the calls at its measure   reservations are deferred
//	for provedAfter, and overwhelmed         the measure is the budget, for as long as the calls keep near it
//	then, too little time for first legs     the newest calls are ended
const (
	// A loop counts as strained for this long after it has shed, since it keeps trying whether it need.
	strainLasts = 250 * time.Millisecond
	// A proved budget ends once the shard has been under it for budgetLasts.
	budgetLasts = 10 * time.Second
	// A proved budget rises by at most this share a second. Calls that are admitted stay, so every peak of the measure would add to them.
	budgetRises = 0.15
	// Calls that have been ended go on sending for up to endTakes. No more than mostEnded of them go at once, since a measure may be of a burst.
	endTakes  = 400 * time.Millisecond
	mostEnded = 0.25
	// The calls that were admitted within surgeTakes before a budget was proved are taken for the cause of the shortage.
	// So are the earlier ones of the same surge.
	surgeTakes = 2 * provedAfter
	agesEvery  = time.Second // see tellAges
	// datagramsRemembered is about how long a count of datagrams counts for.
	datagramsRemembered = 300 * time.Millisecond
)

// machine is what a replica has measured of its processor and its datagrams, and what the shard makes of all such measures.
type machine struct {
	level            triage.Level
	unfit            float64
	queue            time.Duration
	shedAt           mono.Time
	lateAt           mono.Time // when a queue that costs packets last stood
	datagrams, calls float64   // fading means: a second, and of this replica

	short        bool      // by a measure that may not be proved yet, the shard is full or this replica has over its share
	deferred     []visit   // the reservations of the last DeferralLasts, oldest first
	turnedAwayAt mono.Time // when it last refused a reservation
	shortage     shortage
	proved       float64   // the budget, while provedAt is set
	surgedAt     mono.Time // when the calls that led to that budget began to come
	fewOlder     bool      // those were most of its calls
	agesToldAt   mono.Time
	endedAt      mono.Time // when it last ended calls
	provedAt     mono.Time // when a proved budget was last reached, or zero once it has ended
	adoptedAt    mono.Time // when it last took one over from a sibling
}

// budget returns how many calls a shard of such replicas can carry with one of them dead, or Unlimited if this one is too idle to tell.
func (m *machine) budget(now mono.Time, s Supply, c Load) int {
	packets := c.packetsPerS()
	survivors := float64(max(s.Replicas-1, 1))
	budget := Unlimited
	if m.strained(now) {
		budget = fit(usable*s.PacketsPerS*survivors, packets)
	}
	if m.calls >= 1 && m.datagrams >= usable*float64(s.Datagrams)/2 {
		budget = min(budget, fit(usable*float64(s.Datagrams)*survivors, min(m.datagrams/m.calls, session.Legs*packets)))
	}
	return budget
}

func (m *machine) strained(now mono.Time) bool {
	return m.provedAt != 0 || within(now, m.shedAt, strainLasts)
}

// measure takes one tick of a replica that has the first legs of so many calls.
func (m *machine) measure(now mono.Time, tick time.Duration, s Supply, calls int) {
	m.level, m.unfit, m.queue = s.Level, s.Unfit, s.Waited
	if s.Level > 0 {
		m.shedAt = now
	}
	if s.Queue >= triage.Prompt {
		m.lateAt = now
	}
	weight := float64(tick) / float64(datagramsRemembered)
	m.datagrams += (s.DatagramsPerS - m.datagrams) * weight
	m.calls += (float64(calls) - m.calls) * weight
}

// tendMachine takes the shard's measured budget, this replica's own, and the shard's calls. It returns that budget if it is proved, and otherwise Unlimited.
func (b *Book) tendMachine(now mono.Time, tick time.Duration, measured, own, calls int) int {
	m := &b.machine
	m.deferred = m.deferred[sort.Search(len(m.deferred), func(i int) bool { return now.Sub(m.deferred[i].at) < DeferralLasts }):]
	// The others may have ended their share of the calls already, or have died.
	reached := calls >= measured || b.overShare(measured)
	switch proof, heardAt := b.siblingsProof(now); {
	case m.provedAt != 0:
		measured = b.keepBudget(now, tick, measured, calls)
	case proof != nil:
		measured = min(measured, proof.Budget)
		m.adoptedAt, m.surgedAt, m.fewOlder = now, heardAt.Add(-proof.SurgeAge), proof.FewOlder
		b.beginBudget(now, measured)
	case m.shortage.count(tick, reached) && b.overwhelmed(measured), m.unfit > 0 && reached:
		b.findSurge(now)
		b.beginBudget(now, measured)
	}
	m.short = calls >= measured || b.overShare(measured)
	b.tellAges(now)
	if m.provedAt == 0 {
		return Unlimited
	}
	m.short = m.short || m.level > triage.NewCalls || b.load.Calls*b.survivors() >= own || within(now, m.endedAt, surgeTakes)
	return measured
}

func (b *Book) beginBudget(now mono.Time, budget int) {
	m := &b.machine
	m.provedAt, m.proved, m.shortage = now, float64(budget), shortage{}
	b.recorder.Set(flight.Event{At: now, Kind: flight.Budget, Value: uint64(budget)})
	b.takeBack(now, budget)
}

// proof returns nil unless this replica has seen the budget reached within half of its life, so that siblings cannot keep each other's alive.
func (m *machine) proof(now mono.Time) *Proof {
	if m.provedAt == m.adoptedAt || !within(now, m.provedAt, budgetLasts/2) {
		return nil
	}
	return &Proof{Budget: int(m.proved), SurgeAge: now.Sub(m.surgedAt), FewOlder: m.fewOlder}
}

// findSurge follows the proof of a budget.
func (b *Book) findSurge(now mono.Time) {
	var times []mono.Time
	for _, v := range b.visits {
		if v.place.held {
			times = append(times, v.place.Began)
		}
	}
	m := &b.machine
	m.surgedAt = triage.SurgeBegan(now.Add(-surgeTakes), times)
	m.fewOlder = len(times) > 0 && times[len(times)/2] > m.surgedAt
}

// tellAges tells the siblings how old each call is, during a shortage. One that takes a call over can then end the newest first.
func (b *Book) tellAges(now mono.Time) {
	m := &b.machine
	if !b.EndsCalls() || within(now, m.agesToldAt, agesEvery) {
		return
	}
	m.agesToldAt = now
	for _, v := range b.visits {
		if v.place.held {
			b.host.TellAge(v.place.Session, now.Sub(v.place.Began))
		}
	}
}

func (b *Book) overShare(budget int) bool {
	return usable*float64(b.load.Calls+1) > float64(b.shareOf(budget))
}

// overwhelmed reports whether this replica's calls, with those that it has deferred, would not fit even if no node died.
// While they would, none is refused for the sake of a death that may never come.
func (b *Book) overwhelmed(budget int) bool {
	wanted := b.load.Calls
	for _, d := range b.machine.deferred {
		if !d.place.held {
			wanted++
		}
	}
	return wanted*b.survivors() >= budget
}

// survivors returns how many replicas a budget counts on.
func (b *Book) survivors() int { return max(b.host.Replicas(b.self.Shard())-1, 1) }

// putOff defers a reservation.
func (b *Book) putOff(now mono.Time, p *Place, via session.NodeID, why string) Verdict {
	b.note(now, via, why)
	if !p.deferred(now) {
		p.deferredAt = now
		b.machine.deferred = append(b.machine.deferred, visit{p, now})
	}
	return Deferred
}

// keepBudget follows the measure with a budget that has been proved, and returns that.
func (b *Book) keepBudget(now mono.Time, tick time.Duration, measured, calls int) int {
	m := &b.machine
	if m.level <= triage.NewCalls {
		m.proved *= 1 + budgetRises*tick.Seconds()
	}
	// The time that was kept for a death is for the calls that the shard then had. New ones would leave the survivors no slack.
	shard := b.self.Shard()
	m.proved = min(m.proved, float64(measured)*float64(max(b.working(shard), 1))/float64(b.host.Replicas(shard)))
	if now.Sub(m.endedAt) >= endTakes {
		b.endExcess(now)
	}
	switch {
	case float64(calls) >= usable*m.proved:
		m.provedAt = now
	case now.Sub(m.provedAt) >= budgetLasts:
		m.provedAt = 0
		b.recorder.Set(flight.Event{At: now, Kind: flight.Budget})
	}
	return int(m.proved)
}

// endExcess ends the newest calls of a replica with a proved budget, if their packets alone are too many for it.
// If it is behind for other work, such as handovers, it gives that up to half of its share, out of the calls that came with the shortage.
func (b *Book) endExcess(now mono.Time) {
	m := &b.machine
	part := func(share float64) int { return int(math.Ceil(share * float64(b.load.Calls))) }
	unfit, before := part(min(m.unfit, mostEnded)), b.load.Calls
	if m.lateAt == now && m.level >= triage.NewCalls {
		excess := before - (b.shareOf(int(m.proved))+1)/2
		if m.queue <= triage.YieldAfter { // or they are all silent already
			excess = min(excess, part(mostEnded))
		}
		b.displace(now, excess, m.cameWithShortage)
	}
	allLate := triage.Hopeless(m.queue+TickEvery) && !b.Waits(m.queue+TickEvery)
	b.displace(now, unfit-(before-b.load.Calls), func(p *Place) bool { return allLate || m.cameWithShortage(p) })
	if b.load.Calls < before {
		m.endedAt = now
	}
}

func (m *machine) cameWithShortage(p *Place) bool { return p.Began > m.surgedAt }

// EndsCalls reports whether the book ends the newest calls when Supply.Unfit says so. Its node then need shed none by lot.
func (b *Book) EndsCalls() bool { return b.machine.provedAt != 0 || b.machine.short }

// Swamped reports whether a replica that is short of time has a queue, so that handovers which bring it no call are to wait.
func (b *Book) Swamped() bool { return b.EndsCalls() && b.machine.queue > triage.Prompt }

// Yields reports whether a call's packets are now to be dropped, so that those of the calls from before the shortage are in time.
func (b *Book) Yields(p *Place) bool {
	m := &b.machine
	behind := m.queue > triage.YieldAfter && m.provedAt != 0 && within(b.tickAt, m.lateAt, endTakes)
	return behind && !p.emergency && m.cameWithShortage(p)
}

// Waits reports whether a wait is hopeless only for the calls that came with a shortage.
// If the older calls are few, to drop their packets would cure little, so those may wait twice as long.
func (b *Book) Waits(waited time.Duration) bool {
	return triage.Hopeless(waited) && !triage.Hopeless(waited/2) && b.machine.provedAt != 0 && b.machine.fewOlder
}

// IsOlder reports whether a call has its place from before the shortage.
func (b *Book) IsOlder(p *Place) bool { return p.held && !b.machine.cameWithShortage(p) }

// shareOf returns an equal share of a budget, rounded up.
func (b *Book) shareOf(budget int) int { return (budget-1)/max(b.working(b.self.Shard()), 1) + 1 }

// takeBack displaces the calls that a surge has brought in while the budget was being measured and proved, if they take the share that is not for calls.
func (b *Book) takeBack(now mono.Time, budget int) {
	own := b.shareOf(budget)
	if usable*float64(b.load.Calls) > float64(own) {
		b.machine.endedAt = now
		b.displace(now, b.load.Calls-own, b.machine.cameWithShortage)
	}
}

// NeedsSlack reports whether calls that the shard's machines have no room for are about to be handed over all the same.
// That work comes in bursts and cannot be shed, so the time that the budget leaves for it must not go to data and second legs.
func (b *Book) NeedsSlack(now mono.Time) bool {
	return b.machine.turnedAwayAt != 0 && now.Sub(b.machine.turnedAwayAt) < RefusalLasts/2
}
