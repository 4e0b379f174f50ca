package triage

import (
	"math"
	"time"

	"baton/internal/base/mono"
)

const (
	// window is one frame of every call. Windows are cut by when the packets arrived, so a stall of this process changes no count.
	window = 20 * time.Millisecond
	// A sender that has stalled fills one window with its backlog, or two. So a load must last for three.
	windows = 3
	// Capacity is an average over this time. A real host is three times slower than its average for 200 ms now and then.
	remembered = 2 * time.Second
	// While a storm fills a loop, that average is of a time when it was partly idle. So what it has carried in recentFor counts too.
	recentFor = 400 * time.Millisecond
	// A stall counts against capacity up to this long. Repeated ones then show, and a single pause does not.
	longestTurn = Prompt
	// leastCapacity is in packets a second. A loop that cannot carry so many is slow for some reason that shedding would not cure.
	leastCapacity = 40_000
	// Dropping so many packets takes about as long as carrying one.
	dropsPerCarry = 5
	// A queue stands if no turn found less than this in it.
	standing = 15 * time.Millisecond
)

// Turn is what a loop has to say of one of its turns.
type Turn struct {
	Queue   time.Duration // how much longer than it should its oldest datagram had waited
	Spare   time.Duration // how long it will now sleep at least
	Packets int           // that it read
	Late    int           // of those, how many it dropped for their wait
	Unread  int           // how many of the late it dropped with no look at their rank
	Shed    int           // and how many it dropped for its own level
	// DataBytes is the size of the packets that are not voice.
	DataBytes int
}

// tally is the turns of one window.
type tally struct {
	span, busy          time.Duration // by the arrivals, and by the work
	queue               time.Duration // the least
	offered, late, shed int           // what the level let pass, the part of that which was late, and what it shed
	unread              int
	carried             int // what the loop could have carried, had it dropped nothing
}

// Gauge counts one loop's packets for a Governor, and measures how many the loop can carry.
type Gauge struct {
	// Weight is how many packets each counts for, if it is not zero. Only the simulation sets it.
	Weight int

	last           Turn
	lastAt, readTo mono.Time // when the last turn began, and when its oldest datagram had arrived
	open           tally
	closed         [windows]tally                  // the latest first
	losingFor      time.Duration                   // for how long first legs have been dropped as late
	carried, busy  float64                         // fading sums, in packets and seconds
	recent         struct{ carried, busy float64 } // the same, over recentFor
}

// reading is what the last windows show. A load is a count of packets over a capacity.
type reading struct {
	span   time.Duration // of the latest window
	readTo mono.Time
	// leastLoad is the least count over the most that the loop may be able to carry, and mostLoad the greatest over what it usually can.
	leastLoad, mostLoad float64
	// strain is the least count over what it has just carried, if that was all that it could.
	strain float64
	stood  time.Duration // the queue that stood throughout, unless it is draining
	clear  bool          // none stood in the latest window
}

// Turned takes a turn of the loop, which began now. Only the next turn shows how long it took, and up to when it read.
func (q *Gauge) Turned(g *Governor, now mono.Time, t Turn) {
	readTo := max(q.readTo, now.Add(-max(t.Queue, 0)))
	w, last, weight := &q.open, q.last, max(q.Weight, 1)
	if w.span == 0 || last.Queue < w.queue {
		w.queue = last.Queue
	}
	w.span += readTo.Sub(q.readTo)
	w.busy += min(max(now.Sub(q.lastAt)-max(last.Spare, 0), 0), longestTurn)
	w.offered, w.late, w.shed = w.offered+(last.Packets-last.Shed)*weight, w.late+last.Late*weight, w.shed+last.Shed*weight
	w.unread += last.Unread * weight
	q.last, q.lastAt, q.readTo = t, now, readTo
	if w.span >= window {
		if w.unread > 0 {
			obeyed, _ := g.obeyed(readTo.Add(-w.span), readTo)
			shed := int(float64(w.unread) * max(1-share(float64(g.Level()))/share(float64(obeyed)), 0)) // as the level would have
			w.offered, w.late, w.shed = w.offered-shed, w.late-shed, w.shed+shed
		}
		q.close(g.settling(now))
		g.adjust(now, q.read())
	}
}

// close ends a window. What is still being shed once the senders know the level is a lasting cost, and no part of the capacity.
func (q *Gauge) close(settling bool) {
	w := q.open
	w.carried = w.offered - w.late + w.late/dropsPerCarry
	if settling {
		w.carried += w.shed / dropsPerCarry
	}
	copy(q.closed[1:], q.closed[:])
	q.closed[0], q.open = w, tally{}
	q.losingFor += w.busy
	if !Hopeless(w.queue + window) {
		q.losingFor = 0
	}
	keep := float64(remembered) / float64(remembered+max(w.span, w.busy))
	if q.losingFor > LateAfter { // every call is about to drop, so this is no passing spell
		keep = 0.5
	}
	q.carried, q.busy = q.carried*keep, q.busy*keep
	r, keepRecent := &q.recent, float64(recentFor)/float64(recentFor+max(w.span, w.busy))
	r.carried, r.busy = r.carried*keepRecent+float64(w.carried), r.busy*keepRecent+w.busy.Seconds()
	if perSecond(w.offered, w.span) >= leastCapacity/2 { // an idle loop sleeps for longer than it says
		q.carried, q.busy = q.carried+float64(w.carried), q.busy+w.busy.Seconds()
	}
}

func perSecond(packets int, d time.Duration) float64 { return float64(packets) / max(d, 1).Seconds() }

// read gives rates in packets a second. A loop with time to spare wastes some, so it can carry at least as many as it just has.
func (q *Gauge) read() reading {
	latest := q.closed[0]
	r := reading{span: latest.span, readTo: q.readTo, stood: latest.queue, clear: latest.queue < standing}
	var sum tally
	least, most, flatOut := math.Inf(1), 0.0, true
	for _, w := range q.closed {
		rate := perSecond(w.offered, w.span)
		least, most, r.stood = min(least, rate), max(most, rate), min(r.stood, w.queue)
		sum.carried, sum.busy = sum.carried+w.carried, sum.busy+w.busy
		flatOut = flatOut && (w.busy > w.span || w.late > 0)
	}
	usually, lately := max(q.carried/max(q.busy, window.Seconds()), leastCapacity), max(perSecond(sum.carried, sum.busy), leastCapacity)
	r.leastLoad, r.mostLoad = least/max(usually, lately), most/usually
	if flatOut {
		r.strain = least / lately
	}
	if latest.queue < q.closed[windows-1].queue-standing/3 {
		r.stood = 0
	}
	return r
}

// Capacity returns the packets a second that the loop can carry.
// One with time to spare spends that on more turns, or waiting for its processor, and seems far slower than it is.
func (q *Gauge) Capacity() float64 {
	usually, recently := q.carried/max(q.busy, window.Seconds()), q.recent.carried/max(q.recent.busy, window.Seconds())
	return max(usually, recently, leastCapacity) / float64(max(q.Weight, 1))
}

// Busy returns the count of packets over the capacity, in the busiest of the last few windows.
func (q *Gauge) Busy() float64 { return q.read().mostLoad }

// Queue returns the queue that has stood through the last few windows, whatever its cause, or zero if none has.
func (q *Gauge) Queue() time.Duration {
	if stood := q.read().stood; stood >= standing {
		return stood
	}
	return 0
}

// Waited returns the queue of the last turn.
func (q *Gauge) Waited() time.Duration { return q.last.Queue }

// Drowning reports whether the loop drops every ordinary packet as late, and has not begun to catch up by that.
func (q *Gauge) Drowning() bool { return q.read().drowning() }

func (r reading) drowning() bool { return Hopeless(r.stood - 2*window) }
