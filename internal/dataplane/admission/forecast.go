package admission

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

const (
	// A shard's leader tells the targets of its coming moves every ForecastEvery, and that holds for forecastLasts.
	ForecastEvery = 2 * time.Second
	forecastLasts = 2*ForecastEvery + time.Second
)

// Move is calls that are to enter a shard, or if they are fewer than none to leave it.
type Move struct {
	Calls   int
	OpensIn time.Duration
}

// Code implements wire.Coder.
func (m *Move) Code(c *wire.Codec) {
	wire.Int(c, &m.Calls)
	wire.Int(c, &m.OpensIn)
}

type arrival struct {
	Move
	from    session.ShardID
	heardAt mono.Time
}

// Expect takes a source's word of a move to this shard, in place of its last.
func (b *Book) Expect(now mono.Time, from session.ShardID, m Move) {
	b.arrivals = slices.DeleteFunc(b.arrivals, func(a arrival) bool { return a.from == from })
	b.arrivals = append(b.arrivals, arrival{m, from, now})
}

// Outlook is a shard's calls against its budget.
type Outlook struct {
	Calls  int
	Budget int // the least that it has or has lately had, or Unlimited
	// Peak is the most calls that the coming moves will leave it with. The first that does not fit opens in OverIn.
	Peak   int
	OverIn time.Duration
}

// Overfull reports whether a coming move will not fit.
func (o Outlook) Overfull() bool { return o.Peak > max(o.Budget, o.Calls) }

// Outlook returns the outlook of a shard that so many calls are to leave. A move in counts until it opens, when its calls begin to count as the shard's.
func (b *Book) Outlook(now mono.Time, leaving []Move) Outlook {
	b.arrivals = slices.DeleteFunc(b.arrivals, func(a arrival) bool { return now.Sub(a.heardAt) >= min(forecastLasts, a.OpensIn) })
	var moves []Move
	for _, m := range leaving {
		// Where satellites follow each other, the windows in and out open together, and each source's word is a little old.
		moves = append(moves, Move{-m.Calls, m.OpensIn - forecastLasts})
	}
	for _, a := range b.arrivals {
		moves = append(moves, Move{a.Calls, a.OpensIn - now.Sub(a.heardAt)})
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(a.OpensIn, b.OpensIn) })
	calls := b.ShardCalls()
	o := Outlook{Calls: calls, Peak: calls, Budget: min(b.lastBudget, b.linkBudget())}
	for _, m := range moves {
		if !o.Overfull() {
			o.OverIn = m.OpensIn
		}
		calls += m.Calls
		o.Peak = max(o.Peak, calls)
	}
	return o
}

// ShardCalls returns how many places the shard has given. Its replicas have equal shares, so one stands for any that are not reporting.
func (b *Book) ShardCalls() int {
	reporting := max(len(b.siblings.fresh), 1)
	return callsIn(b.siblings.fresh) * max(b.working(b.self.Shard()), reporting) / reporting
}

// remember keeps a budget for the outlook. One that is measured is known only under load, and a move is foreseen before that.
func (b *Book) remember(now mono.Time, s Supply, calls int) {
	switch {
	case b.budget != Unlimited:
		b.lastBudget, b.lastBudgetAt = b.budget, now
	case calls > b.lastBudget || s.Capacity != b.capacity || now.Sub(b.lastBudgetAt) > limitRemembered:
		b.lastBudget = Unlimited
	}
	if s.Capacity != b.capacity {
		b.capacity, b.capacityAt = s.Capacity, now
	}
}
