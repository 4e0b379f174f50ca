package admission

import (
	"math/bits"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

// A link's room shows only when it is full. The mesh then sheds data and second legs, and measures what share of the first legs fits.
// Only time tells a thin link from a passing queue, and by then a thin link's queue has overflowed. So the first steps can be undone:
//
//	a queue             reservations are deferred, and their sources keep those calls
//	too little room     the calls that do not fit are thinned, the newest first, until the queue has gone
//	for provedAfter     those calls lose their places, and what is left is the link's limit
const (
	// For cautiousFor after a faint queue, reservations add at most cautiousGrowth of the link's calls in a second.
	cautiousFor    = 100 * time.Millisecond
	cautiousGrowth = 0.15
	// Once a queue has lasted at only one node, reservations wait for none but a shared queue for this long.
	sickFor = 5 * time.Second
	// A queue hardly drains while the calls take more than drainsAt of the link.
	drainsAt = 0.95
	// A call that was admitted within youngFor is a likely cause of a shortage, and is thinned at once.
	// Older calls are thinned only for a full queue, and once the shortage has lasted thinOldAfter.
	youngFor     = 2 * time.Second
	thinOldAfter = 300 * time.Millisecond
	// A single measure may be of a stall. So a link's room is a mean over roomRemembered, which begins at no less than firstRoom of the calls.
	roomRemembered = 250 * time.Millisecond
	firstRoom      = 0.8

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
	thinned    int                         // of those
	callsVia   [federation.MaxReplicas]int // by the anchor's replica
	admittedAt mono.Time

	queue     session.Queue // the worst that this replica has
	queued    bool          // this replica has one, or its siblings have
	swelledAt mono.Time     // when it last had any
	fullAt    mono.Time     // when its queue was last full
	sample    float64       // the calls that fit by the mesh's latest measure, or zero
	room      float64       // the mean of those, or zero while there is no queue to tell by
	shortage  shortage
	thinnedAt mono.Time
	alone     shortage  // of queues that no sibling shares
	sickAt    mono.Time // when those last showed that one node is at fault

	limit  int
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

// full reports whether the link has proved thin, and has no room for another call.
func (l *link) full() bool { return l.calls >= l.limit || l.queued && l.limit != Unlimited }

// defers reports whether a reservation is to wait. At the first sign of a queue they slow down, so that a thin link is overfilled by little.
func (l *link) defers(now mono.Time) bool {
	cautious := l.swelledAt != 0 && now.Sub(l.swelledAt) < cautiousFor
	return l.queued || cautious && now.Sub(l.admittedAt).Seconds()*cautiousGrowth*float64(l.calls) < 1
}

func (l *link) carries(p *Place) bool { return p.via.Shard() == l.anchor }

// appendWays adds a link's ways to a report, and notes what the mesh has just measured of them.
func (b *Book) appendWays(ways []Way, l *link) []Way {
	var measured, fitting int // calls
	l.queue = session.NoQueue
	for replica, calls := range l.callsVia {
		if calls == 0 {
			continue
		}
		w := Way{Via: l.anchor.Node(replica), Calls: calls}
		if 2*calls*b.host.Replicas(l.anchor) >= l.calls { // a few stray calls measure nothing
			up, down := b.host.Passes(w.Via)
			l.queue = max(l.queue, up.Queue, down.Queue)
			w.Queued, w.Relieved = max(up.Queue, down.Queue) >= session.ShortQueue, l.thinned > 0 || l.limit != Unlimited
			room := min(fit(up.BytesPerS, b.cost.bytesPerS(Up, frameOverhead)), fit(down.BytesPerS, b.cost.bytesPerS(Down, frameOverhead)))
			if room != Unlimited {
				measured, fitting = measured+calls, fitting+room
			}
		}
		ways = append(ways, w)
	}
	l.sample = float64(l.calls) * min(float64(fitting)/float64(max(measured, 1)), 2)
	return ways
}

// queueOf reads the replicas' reports, of which the first is this one's. It reports whether this replica has a queue, and whether the link has.
// A queue at only one serving replica, or only one of the anchor's, is that node's, and each call has its other leg.
// A replica that is keeping its queue down counts as having one.
func (b *Book) queueOf(l *link, reports []*Report) (own, shared bool) {
	var near, far uint // the replicas that count, at each end
	queues := 0
	for i, r := range reports {
		for _, w := range r.Ways {
			if w.Via.Shard() != l.anchor || !w.Queued && !w.Relieved {
				continue
			}
			near |= 1 << i
			far |= 1 << w.Via.Replica()
			if w.Queued {
				queues++
				own = own || i == 0
			}
		}
	}
	nearAgree, farAgree := bits.OnesCount(near) > 1, bits.OnesCount(far) > 1
	return own, (own || queues > 1) && (nearAgree || !b.hasTwoLegs(b.self.Shard())) && (farAgree || !b.hasTwoLegs(l.anchor))
}

// hasTwoLegs reports whether every call has two replicas of a shard.
func (b *Book) hasTwoLegs(shard session.ShardID) bool {
	replicas := b.host.Replicas(shard)
	return replicas > 1 && b.working(shard) == replicas
}

// tendLink takes the steps above.
func (b *Book) tendLink(now mono.Time, tick time.Duration, l *link, reports []*Report) {
	own, shared := b.queueOf(l, reports)
	if l.alone.count(tick, own && !shared) {
		l.sickAt = now
	}
	sick := l.sickAt != 0 && now.Sub(l.sickAt) < sickFor
	l.queued = shared || own && !sick
	if l.queue != session.NoQueue && !sick {
		l.swelledAt = now
	}
	if l.queue == session.FullQueue {
		l.fullAt = now
	}
	l.measure(tick, shared, b.capacity.FeederMbit != 0)
	short := l.room != 0 && drainsAt*l.room < float64(l.calls)
	switch {
	case l.shortage.count(tick, short):
		b.cut(now, l)
	case !short:
		b.thin(now, l, 0)
	case now.Sub(l.thinnedAt) >= reportTakes:
		b.thin(now, l, l.calls-int(usable*l.room+0.5))
	}
	l.growLimit(now)
	if l.limit == Unlimited && l.cutAt != 0 {
		b.recorder.Set(flight.Event{At: now, Kind: flight.Budget, Peer: l.anchor.Node(0)})
	}
}

// measure follows the link's room. Where the budget allows for the link's stated rate, a queue that loses nothing is a burst of messages.
func (l *link) measure(tick time.Duration, queued, stated bool) {
	alarming := l.queue == session.FullQueue || l.queue == session.LongQueue && !stated
	switch {
	case !queued:
		l.room = 0
	case l.sample == 0, l.room == 0 && !alarming:
	case l.room == 0:
		l.room = max(l.sample, firstRoom*float64(l.calls))
	default:
		l.room += (l.sample - l.room) * float64(tick) / float64(roomRemembered)
	}
}

// thin leaves up to so many of a link's newest calls thinned, and the others whole.
func (b *Book) thin(now mono.Time, l *link, calls int) {
	if calls == 0 && l.thinned == 0 {
		return
	}
	l.thinnedAt = now
	harmful := l.shortage.lasted >= thinOldAfter && now.Sub(l.fullAt) < thinOldAfter
	for i, p := range b.newestFirst(l.carries) {
		young := now.Sub(p.since) < youngFor || l.limit != Unlimited && p.since > l.cutAt
		b.setThinned(now, p, i < calls && (p.thinned || young || harmful))
	}
}

func (b *Book) setThinned(now mono.Time, p *Place, thinned bool) {
	if thinned == p.thinned {
		return
	}
	b.count(p, -1)
	p.thinned, p.wasThinned = thinned, true
	b.count(p, 1)
	b.host.Thin(p.Session, thinned)
	if thinned {
		b.note(now, p.via, flight.Thinned)
	}
}

// cut takes the thinned calls off a link, and keeps what is left as its limit.
func (b *Book) cut(now mono.Time, l *link) {
	b.displace(now, l.thinned, func(p *Place) bool { return p.thinned && l.carries(p) })
	if l.limit == Unlimited {
		l.span = firstSpan
	} else if l.admittedAt > l.cutAt {
		l.span = min(2*l.span, longestSpan)
	}
	l.fitted, l.cutAt, l.shortage = max(l.calls, 1), now, shortage{}
	b.recorder.Set(flight.Event{At: now, Kind: flight.Budget, Peer: l.anchor.Node(0), Value: uint64(l.fitted)})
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
