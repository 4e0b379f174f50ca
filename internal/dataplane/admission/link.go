package admission

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// A link's room shows only when it is full. The mesh then sheds data and second legs, and measures what share of the first legs fits.
//
//	a queue           no place is reserved, which costs no call anything yet
//	short             the queue is long and hardly drains: no call is admitted
//	short for a time  the replica cuts its calls there to what fits, the newest first, and keeps that as a limit
const (
	// A queue hardly drains while the calls take more than drainsAt of the link. A cut leaves at most cutTo of the calls.
	drainsAt, cutTo = 0.95, 0.8
	// Calls that were admitted within youngFor are the likely cause of a shortage, and go once that has lasted shortFor.
	youngFor = 2 * time.Second
	shortFor = 120 * time.Millisecond
	// Older ones go only once the link has fallen behind by bearable. If it passes slightlyShort of them, they first wait slightlyFor for it to mend.
	bearable      = 200 * time.Millisecond
	slightlyShort = 0.7
	slightlyFor   = 3 * time.Second
	// unheard is a loss that is better borne by all than cured by ending some calls, and does not count towards that.
	unheard = 0.05
	// showsIn is how long a change in the calls takes to show in the measures.
	showsIn = 500 * time.Millisecond

	// A limit grows, slowly at first, to find any new room. It has doubled after a span, and ends after two.
	// The span doubles whenever the link proves as thin again, since each trial ends some calls that it had let in.
	firstSpan, longestSpan = 16 * time.Second, 64 * time.Second
	// A limit that has ended still warns of moves for this long.
	limitRemembered = 15 * time.Minute
)

// link is a replica's way to one anchor.
type link struct {
	anchor     session.ShardID
	calls      int
	callsVia   [federation.MaxReplicas]int // by the anchor's replica
	admittedAt mono.Time

	limit      int
	queued     bool
	shortSince mono.Time     // or zero
	behind     time.Duration // the voice that it has failed to carry since then
	tendedAt   mono.Time

	fitted int // the calls that the last cut left, or zero once many more have fitted
	cutAt  mono.Time
	span   time.Duration
}

func (b *Book) linkTo(anchor session.ShardID) *link {
	for _, l := range b.links {
		if l.anchor == anchor {
			return l
		}
	}
	b.links = append(b.links, &link{anchor: anchor, limit: Unlimited})
	return b.links[len(b.links)-1]
}

func (l *link) refuses(why Request) bool {
	return l.calls >= l.limit || l.shortSince != 0 || l.queued && (why == Reserving || l.limit != Unlimited)
}

func (b *Book) appendWays(ways []Way, l *link) []Way {
	for replica, calls := range l.callsVia {
		if calls == 0 {
			continue
		}
		w := Way{Via: l.anchor.Node(replica), Calls: calls}
		if 2*calls*b.host.Replicas(l.anchor) >= l.calls { // a few stray calls measure nothing
			share, queued := b.host.Passes(w.Via)
			w.Queued, w.Passes = queued, int(share*passesUnit)
		}
		ways = append(ways, w)
	}
	return ways
}

// queues is what the whole shard knows of a link.
type queues struct {
	own bool // this replica has one
	// shared says that they are the link's. One that only one serving replica has, or only one of the anchor's, is that node's, and each call has its other leg.
	shared bool
	passes float64 // the share of the calls behind long queues that fits, or zero if there are none
}

// queuesOf reads the replicas' reports, of which the first is this one's.
func (b *Book) queuesOf(l *link, reports []*Report) (q queues) {
	var near, far uint // the replicas that have one, at each end
	var calls, passed int
	for i, r := range reports {
		for _, w := range r.Ways {
			if w.Via.Shard() != l.anchor || !w.Queued {
				continue
			}
			near |= 1 << i
			far |= 1 << w.Via.Replica()
			if w.Passes != 0 {
				calls += w.Calls
				passed += w.Calls * w.Passes
			}
		}
	}
	if near == 0 {
		return q
	}
	q.own, q.passes = near&1 != 0, float64(passed)/float64(max(calls, 1))/passesUnit
	q.shared = (bits.OnesCount(near) > 1 || !b.hasTwoLegs(b.self.Shard())) && (bits.OnesCount(far) > 1 || !b.hasTwoLegs(l.anchor))
	return q
}

// hasTwoLegs reports whether every call has two replicas of a shard.
func (b *Book) hasTwoLegs(shard session.ShardID) bool {
	replicas := b.host.Replicas(shard)
	for replica := range replicas {
		if b.host.Gone(shard.Node(replica)) {
			return false
		}
	}
	return replicas > 1
}

// tendLink works out what a link has room for.
func (b *Book) tendLink(now mono.Time, l *link, reports []*Report) {
	q := b.queuesOf(l, reports)
	l.queued = q.shared || q.own && l.limit != Unlimited
	switch {
	case !l.queued || !q.own || q.passes == 0 || drainsAt*q.passes >= 1 || now.Sub(l.cutAt) < showsIn:
		l.shortSince, l.behind = 0, 0
	case l.shortSince == 0:
		l.shortSince = now
	case q.shared:
		missed := time.Duration(float64(min(now.Sub(l.tendedAt), 2*TickEvery)) * (1 - unheard - q.passes))
		l.behind = max(l.behind+missed, 0)
	}
	l.tendedAt = now
	youngFrom := now.Add(-youngFor)
	switch {
	case !q.shared:
		youngFrom = l.cutAt
	case l.limit != Unlimited: // all that it has let in were on trial
		youngFrom = min(youngFrom, l.cutAt)
	}
	switch {
	case l.shortSince == 0 || now.Sub(l.shortSince) < shortFor:
	case l.behind >= bearable && (q.passes < slightlyShort || now.Sub(l.shortSince) >= slightlyFor):
		b.cut(now, l, q.passes, 0, 0)
	case l.admittedAt > l.shortSince.Add(-showsIn), l.limit != Unlimited && l.admittedAt > youngFrom:
		b.cut(now, l, q.passes, l.shortSince.Add(-showsIn), youngFrom)
	}
	l.growLimit(now)
}

// cut takes calls off a link, down to the share that it passes among those admitted since blamed, and down to cutTo among those since young.
// A first measure is often of a burst after a stall, or of others' second legs, so it is not trusted with calls that cannot have caused it.
func (b *Book) cut(now mono.Time, l *link, passes float64, blamed, young mono.Time) {
	had := float64(l.calls)
	keep := func(share float64, since mono.Time) {
		b.displace(l.calls-int(share*had+0.5), func(p *Place) bool { return p.via.Shard() == l.anchor && p.since >= since })
	}
	keep(usable*passes, blamed)
	keep(cutTo, young)
	if l.limit == Unlimited {
		l.span = firstSpan
	} else if l.admittedAt > l.cutAt {
		l.span = min(2*l.span, longestSpan)
	}
	l.fitted, l.cutAt = max(l.calls, 1), now
}

func (l *link) growLimit(now mono.Time) {
	if l.cutAt != 0 && now.Sub(l.cutAt) < 2*l.span {
		age := float64(now.Sub(l.cutAt)) / float64(l.span)
		l.limit = int(float64(l.fitted) * (1 + age*age*age))
		return
	}
	l.limit = Unlimited
	if disproved := !l.queued && 2*l.calls > 3*l.fitted; disproved || now.Sub(l.cutAt) > limitRemembered {
		l.fitted = 0
	}
}

// displace takes their places from up to so many of the calls that may lose them, the newest first.
func (b *Book) displace(calls int, may func(*Place) bool) {
	if calls <= 0 {
		return
	}
	var places []*Place
	for _, v := range b.visits {
		if v.place.held && !v.place.emergency && may(v.place) {
			places = append(places, v.place)
		}
	}
	slices.SortFunc(places, func(a, b *Place) int { return cmp.Or(cmp.Compare(b.since, a.since), cmp.Compare(a.Session, b.Session)) })
	for _, p := range places[:min(calls, len(places))] {
		b.Free(p)
		b.host.Displace(p.Session)
	}
}

// linkBudget returns about how many calls the shard's thin links have lately had room for, or Unlimited if none has been thin.
func (b *Book) linkBudget() int {
	fitted, others := 0, 0
	for _, l := range b.links {
		fitted += l.fitted
		if l.fitted == 0 {
			others += l.calls
		}
	}
	if fitted == 0 {
		return Unlimited
	}
	return (fitted + others) * b.host.Replicas(b.self.Shard())
}
