package admission

import (
	"cmp"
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
//	for provedAfter     if thinning has helped (trial.go), those calls lose their places, and what is left is the link's limit
const (
	// For cautiousFor after a faint queue, reservations add at most cautiousGrowth of the link's calls in a second.
	cautiousFor    = 100 * time.Millisecond
	cautiousGrowth = 0.15
	// Once a queue has lasted at only one node, reservations wait for none but a shared queue for this long.
	sickFor = 5 * time.Second
	// A queue that has outlasted the siblings' by this much is one node's. It may have calls thinned, which keep their other legs, but ends none.
	outlastsBy = 200 * time.Millisecond
	// A queue hardly drains while the calls take more than drainsAt of the link.
	drainsAt = 0.95
	// A call that was admitted within youngFor, or during a shortage, is its likely cause, and is thinned at once.
	// Older calls wait at least thinOldAfter: see harmful.
	youngFor     = 2 * time.Second
	thinOldAfter = 300 * time.Millisecond
	// A single measure may be of a stall. So a link's room is a mean over roomRemembered, which begins at no less than firstRoom of the calls.
	roomRemembered = 250 * time.Millisecond
	firstRoom      = 0.8
	// A change of route looks like a queue that empties at once, so no measure counts for more than mostRoom of the calls.
	mostRoom = 1.4

	// Bursts of messages are no smaller on a small link. So a cut leaves them the room of this many calls, or a fifth of the link if that is less.
	messagesTake = 4

	// A limit grows, slowly at first, to find any new room. It has doubled after a span, and ends after two.
	// The span doubles whenever the link proves as thin again, since each trial ends some calls that it had let in.
	firstSpan, longestSpan = 16 * time.Second, 64 * time.Second
	// A limit that has ended still warns of moves for this long.
	limitRemembered = 15 * time.Minute
)

// link is a replica's way to one anchor.
type link struct {
	anchor     session.ShardID
	load       Load
	thinned    int                         // of its calls
	callsVia   [federation.MaxReplicas]int // by the anchor's replica
	admittedAt mono.Time

	queue     session.Queue // the worst that this replica has
	queued    bool          // this replica has one, or its siblings have
	swelledAt mono.Time     // when it last had any
	fullAt    mono.Time     // when its queue was last full
	drains    bool          // its queue is getting shorter
	strays    int           // Way.Spare, of its ways that have too few calls to be in the sample
	sample    float64       // the calls that fit by the mesh's latest measure, or zero
	room      float64       // the mean of those, or zero while there is no queue to tell by
	shortage  shortage
	roomyAt   mono.Time // when that began
	trial     trial
	findings
	thinnedAt mono.Time
	spares    bool      // it then thinned fewer calls than it was to
	curable   bool      // a sibling has ended its own queue by thinning or ending calls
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
func (l *link) full() bool { return l.load.Calls >= l.limit || l.queued && l.limit != Unlimited }

// defers reports whether a reservation is to wait. At the first sign of a queue they slow down, so that a thin link is overfilled by little.
// Those that have been deferred all ask again within a quarter of a second. So they keep to that pace, unless the link's stated rate bounds them.
func (l *link) defers(now mono.Time, p *Place, stated bool) bool {
	cautious := within(now, l.swelledAt, cautiousFor) || l.suspect(now) || p.deferred(now) && !stated
	return l.queued || cautious && now.Sub(l.admittedAt).Seconds()*cautiousGrowth*float64(l.load.Calls) < 1
}

// suspect reports whether thinning has lately helped the link, and it has more calls than fitted then.
func (l *link) suspect(now mono.Time) bool {
	return (within(now, l.measuredAt, youngFor) || l.limit != Unlimited) && l.lacks(l.lastRoom)
}

func (l *link) carries(p *Place) bool { return p.via.Shard() == l.anchor }

// appendWays adds a link's ways to a report, and notes what the mesh has just measured of them.
func (b *Book) appendWays(ways []Way, l *link) []Way {
	var measured, fitting float64 // calls
	l.queue, l.drains, l.strays = session.NoQueue, false, 0
	for replica, calls := range l.callsVia {
		if calls == 0 && replica >= b.host.Replicas(l.anchor) {
			continue
		}
		w := Way{Via: l.anchor.Node(replica), Calls: calls}
		passage, room := l.narrower(b.host.Passes(w.Via))
		w.Spare = max(int(room)-calls, 0)
		if calls > 0 && 2*calls*b.host.Replicas(l.anchor) >= l.load.Calls {
			l.queue, l.drains = max(l.queue, passage.Queue), l.drains || passage.Drains
			w.Queued, w.Relieved = passage.Queue >= session.ShortQueue, l.thinned > 0 || l.limit != Unlimited
			if room > 0 {
				measured, fitting = measured+float64(calls), fitting+room
			}
		} else { // a few stray calls show no shortage
			l.strays += w.Spare
		}
		if calls > 0 || w.Spare > 0 {
			ways = append(ways, w)
		}
	}
	l.sample = float64(l.load.Calls) * fitting / max(measured, 1)
	return ways
}

// narrower returns the direction of a way that has room for fewer calls, with the worse queue of the two. Its room is zero if neither is measured.
func (l *link) narrower(up, down session.Passage) (passage session.Passage, room float64) {
	for d, p := range [...]session.Passage{Up: up, Down: down} {
		fits := p.BytesPerS / l.load.bytesPerS(Direction(d), frameOverhead)
		if fits > 0 && (room == 0 || fits < room) {
			passage, room = p, fits
		}
	}
	passage.Queue = max(up.Queue, down.Queue)
	return passage, room
}

// addSpare adds to the sample this replica's part of the room that data and second legs take on the shard's other ways.
// The replicas share the link, so those are to be shed before any call of theirs is.
func (l *link) addSpare(reports []*Report) {
	if l.sample == 0 {
		return
	}
	spare := l.strays
	for _, r := range reports[1:] {
		for _, w := range r.Ways {
			if w.Via.Shard() == l.anchor {
				spare += w.Spare
			}
		}
	}
	l.sample = min(l.sample+float64(spare)/float64(max(len(reports)-1, 1)), mostRoom*float64(l.load.Calls))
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

// keptDownBySibling reports whether a sibling has thinned or limited its calls on the link, and has no queue.
func (l *link) keptDownBySibling(reports []*Report) bool {
	for _, r := range reports[1:] {
		for _, w := range r.Ways {
			if w.Via.Shard() == l.anchor && w.Relieved && !w.Queued {
				return true
			}
		}
	}
	return false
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
	shared = shared || own && l.thinned > 0 // a queue that was shared counts until it has gone, though a sibling's goes first
	sick := l.sickAt != 0 && now.Sub(l.sickAt) < sickFor
	l.queued = shared || own && !sick
	if l.queue != session.NoQueue && !sick {
		l.swelledAt = now
	}
	if l.queue == session.FullQueue {
		l.fullAt = now
	}
	l.curable = l.keptDownBySibling(reports)
	l.addSpare(reports)
	l.measure(now, tick, shared, b.capacity.FeederMbit != 0)
	l.followTrial(now, tick)
	short := l.lacks(l.room) && !l.acquitted(now)
	if l.shortage.lasted == 0 {
		l.roomyAt = now
	}
	lasting := l.shortage.count(tick, short)
	switch {
	case !short:
		b.thin(now, l, 0)
	case lasting && l.proved(now) && l.alone.lasted < outlastsBy:
		b.cut(now, l)
	case now.Sub(l.thinnedAt) >= reportTakes:
		b.thin(now, l, l.toThin())
	}
	l.growLimit(now)
	if l.limit == Unlimited && l.cutAt != 0 {
		b.recorder.Set(flight.Event{At: now, Kind: flight.Budget, Peer: l.anchor.Node(0)})
	}
}

// lacks reports whether a measure of the link's room, if there is one, is too little for its calls.
func (l *link) lacks(room float64) bool { return room != 0 && drainsAt*room < float64(l.load.Calls) }

// excess returns how many of the link's calls do not fit.
func (l *link) excess() int { return l.load.Calls - int(usable*l.room+0.5) }

// measure follows the link's room. Where the budget allows for the link's stated rate, a queue that loses nothing is a burst of messages.
// A link that is suspect goes back to its last room at the first sign of a queue.
func (l *link) measure(now mono.Time, tick time.Duration, queued, stated bool) {
	alarming := l.queue == session.FullQueue || l.queue == session.LongQueue && !stated
	switch again := l.queue != session.NoQueue && l.suspect(now); {
	case again && l.room == 0:
		l.room = l.lastRoom
	case l.sample == 0 && l.thinned > 0 && l.trial.helped > 0 && !l.trial.helps(): // the queue has drained away, and the trial is about to show that
	case !again && !queued:
		l.room = 0
	case l.sample == 0, l.room == 0 && !alarming:
	case l.room == 0:
		l.room = max(l.sample, firstRoom*float64(l.load.Calls))
	default:
		if l.lacks(l.sample) && l.queue == session.FullQueue { // any more was data and second legs, which have been shed
			l.room = min(l.room, float64(l.load.Calls))
		}
		l.room += (l.sample - l.room) * float64(tick) / float64(roomRemembered)
	}
	if l.room != 0 && l.trial.helps() {
		l.lastRoom, l.measuredAt = l.room, now
	}
}

// harmful reports whether a shortage is bad enough to thin older calls for.
func (l *link) harmful(now mono.Time) bool {
	overflows := l.shortage.lasted >= thinOldAfter && within(now, l.fullAt, thinOldAfter)
	wouldOverflow := l.trial.share != 0 && l.room < firstRoom*float64(l.load.Calls) // if the trial ended
	limitTooHigh := l.limit != Unlimited && l.shortage.lasted >= thinOldAfter && l.queue >= session.LongQueue
	tooFewYoung := l.trial.share != 0 && l.curable && l.queue >= session.LongQueue
	return overflows || wouldOverflow || limitTooHigh || tooFewYoung
}

// thin leaves up to so many of a link's newest calls thinned, and the others whole.
func (b *Book) thin(now mono.Time, l *link, calls int) {
	if calls == 0 && l.thinned == 0 {
		return
	}
	l.thinnedAt = now
	harmful := l.harmful(now)
	for i, p := range b.newestFirst(l.carries) {
		young := now.Sub(p.since) < youngFor || p.since > l.roomyAt || l.limit != Unlimited && p.since > l.cutAt
		b.setThinned(now, p, i < calls && (p.thinned || young || harmful))
	}
	l.spares = l.thinned < calls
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

// cut takes the thinned calls that do not fit off a link, and keeps what is left as its limit.
func (b *Book) cut(now mono.Time, l *link) {
	l.room = min(l.room, cmp.Or(l.trial.room, l.room)) // words about thinned calls add to the later measures
	excess := max(l.excess(), l.load.Calls-int(max(l.room-messagesTake, firstRoom*l.room)+0.5))
	b.thin(now, l, excess)
	b.displace(now, excess, func(p *Place) bool { return p.thinned && l.carries(p) })
	if l.limit == Unlimited {
		l.span = firstSpan
	} else if l.admittedAt > l.cutAt {
		l.span = min(2*l.span, longestSpan)
	}
	l.fitted, l.cutAt, l.shortage, l.trial = max(l.load.Calls, 1), now, shortage{}, trial{}
	b.recorder.Set(flight.Event{At: now, Kind: flight.Budget, Peer: l.anchor.Node(0), Value: uint64(l.fitted)})
}

func (l *link) growLimit(now mono.Time) {
	if l.cutAt != 0 && now.Sub(l.cutAt) < 2*l.span {
		age := float64(now.Sub(l.cutAt)) / float64(l.span)
		l.limit = int(float64(l.fitted) * (1 + age*age*age))
		return
	}
	l.limit = Unlimited
	if disproved := !l.queued && 2*l.load.Calls > 3*l.fitted; disproved || now.Sub(l.cutAt) > limitRemembered {
		l.fitted = 0
	}
}

// linkBudget returns about how many calls the shard's thin links have lately had room for, or Unlimited if none has been thin.
func (b *Book) linkBudget() int {
	fitted, others := 0, 0
	for _, l := range b.links {
		fitted += l.fitted
		if l.fitted == 0 {
			others += l.load.Calls
		}
	}
	if fitted == 0 {
		return Unlimited
	}
	return (fitted + others) * b.host.Replicas(b.self.Shard())
}
