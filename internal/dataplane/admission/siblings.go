package admission

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// A replica reports at each Tick at which its figures have changed, and otherwise every reportEvery.
	reportEvery = 100 * time.Millisecond
	// reportTakes is how long after a change the siblings go by it.
	reportTakes = 3 * TickEvery
	// A report holds for reportLasts. By then the calls of a replica that has died are in its siblings' books.
	reportLasts = 400 * time.Millisecond
)

// Report is a replica's word to its siblings.
type Report struct {
	// Pressing says that the sender is near a limit, and so wants the others' reports. A shard with room to spare sends none.
	Pressing bool
	Budget   int // by the sender's own machine, if that is strained
	Ways     []Way
	Load     Load   // from level 5
	Proof    *Proof // from level 6, while the shard's calls are at a budget that the sender has proved
}

// Proof is what a replica needs to keep to a budget that a sibling has proved. One that has restarted would otherwise admit all
// the calls that its siblings refuse, until it had drowned in them for itself.
type Proof struct {
	Budget   int
	SurgeAge time.Duration // since the calls that led to it began to come
	FewOlder bool
}

// Way is the first legs between one serving replica and one anchor replica.
type Way struct {
	Via    session.NodeID // zero for the calls that are switched on board
	Calls  int
	Queued bool
	// Relieved says that the sender has thinned or limited its calls to that anchor, and so may have no queue left.
	Relieved bool
	// Spare is how many calls would fit in what else comes out of the way's queue: data and second legs.
	Spare int
}

// Code implements wire.Coder.
func (r *Report) Code(c *wire.Codec) {
	c.Bool(&r.Pressing)
	wire.Int(c, &r.Budget)
	wire.List(c, &r.Ways, func(w *Way, c *wire.Codec) {
		wire.Int(c, &w.Via)
		wire.Int(c, &w.Calls)
		c.Bool(&w.Queued)
		c.Bool(&w.Relieved)
	})
	r.Load.Code(c)
	for i := range r.Ways {
		wire.Int(c, &r.Ways[i].Spare)
	}
	if c.Reading() && c.More() {
		r.Proof = new(Proof)
	}
	if p := r.Proof; p != nil {
		wire.Int(c, &p.Budget)
		wire.Int(c, &p.SurgeAge)
		c.Bool(&p.FewOlder)
	}
}

func callsIn(reports []*Report) (calls int) {
	for _, r := range reports {
		for _, w := range r.Ways {
			calls += w.Calls
		}
	}
	return calls
}

// siblings is the latest report of each replica, and the one that this replica last sent.
type siblings struct {
	latest  [federation.MaxReplicas]Report
	heardAt [federation.MaxReplicas]mono.Time
	fresh   []*Report
	told    Report
	toldAt  mono.Time
}

// Take takes a sibling's report, and keeps it.
func (b *Book) Take(now mono.Time, from session.NodeID, r *Report) {
	b.siblings.latest[from.Replica()], b.siblings.heardAt[from.Replica()] = *r, now
	for _, w := range r.Ways {
		b.linkTo(w.Via.Shard()) // this replica may have data there, though it has had no call
	}
}

// reports returns this replica's present report, and then those of its siblings that still hold.
func (b *Book) reports(now mono.Time, stated, measured int) []*Report {
	s := &b.siblings
	own := &s.latest[b.self.Replica()]
	nearBudget := 2*b.load.Calls*b.host.Replicas(b.self.Shard()) >= min(stated, measured, b.budget) // a proved budget lags behind the measure
	*own = Report{Pressing: nearBudget, Budget: measured, Ways: own.Ways[:0], Load: b.load}
	for _, l := range b.links {
		own.Ways = b.appendWays(own.Ways, l)
	}
	own.Pressing = own.Pressing || slices.ContainsFunc(own.Ways, func(w Way) bool { return w.Queued })
	s.fresh = append(s.fresh[:0], own)
	for replica, at := range s.heardAt {
		if within(now, at, reportLasts) {
			s.fresh = append(s.fresh, &s.latest[replica])
		}
	}
	return s.fresh
}

// siblingsProof returns the proof in a report that still holds, and when that came. It returns nil if there is none.
func (b *Book) siblingsProof(now mono.Time) (*Proof, mono.Time) {
	for replica, at := range b.siblings.heardAt {
		if p := b.siblings.latest[replica].Proof; p != nil && within(now, at, reportLasts) {
			return p, at
		}
	}
	return nil, 0
}

// shardLoad returns the load of this replica, and of the siblings that are reporting.
func (b *Book) shardLoad(now mono.Time) Load {
	load := b.load
	for replica, at := range b.siblings.heardAt {
		if within(now, at, reportLasts) {
			load.add(b.siblings.latest[replica].Load, 1)
		}
	}
	return load
}

// measuredBudget returns the middle one of the replicas' budgets. Each allows for a dead replica, so one that is slow need not lower it.
// A replica that has not reported knows of no limit.
func (b *Book) measuredBudget(reports []*Report) int {
	budgets := make([]int, 0, federation.MaxReplicas)
	for _, r := range reports {
		budgets = append(budgets, r.Budget)
	}
	for range b.working(b.self.Shard()) - len(reports) {
		budgets = append(budgets, Unlimited)
	}
	slices.Sort(budgets)
	if len(budgets) == 2 && b.survivors() == 2 && budgets[1] != Unlimited { // that death has come, so both count
		return (budgets[0] + budgets[1]) / 2
	}
	return budgets[len(budgets)/2]
}

func (b *Book) tellSiblings(now mono.Time, own *Report) {
	s := &b.siblings
	wanted := slices.ContainsFunc(s.fresh, func(r *Report) bool { return r.Pressing })
	due := now.Sub(s.toldAt) >= reportEvery || (own.Budget == Unlimited) != (s.told.Budget == Unlimited) || !slices.Equal(own.Ways, s.told.Ways)
	if !wanted || !due {
		return
	}
	s.told.Ways, s.told.Budget, s.toldAt = append(s.told.Ways[:0], own.Ways...), own.Budget, now
	for replica := range b.host.Replicas(b.self.Shard()) {
		if id := b.self.Shard().Node(replica); id != b.self && !b.host.Gone(id) {
			b.host.Tell(id, own)
		}
	}
}
