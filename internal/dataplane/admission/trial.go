package admission

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Delay and loss do not show that calls overfill a link: its path may have got longer, it may lose at random, or others may fill it.
// So thinning is a trial. It leaves the calls a little less than the link delivers, and a queue of theirs then drains, by that little.
//
//	the queue drains so    the calls are its cause, and some may be ended
//	it drains faster       somebody else has yielded, and all the calls fit
//	it does not drain      the calls are acquitted, and are whole again
const (
	// thinnedShare is how much of its rate a thinned call keeps.
	thinnedShare = 0.2
	// Thinning has helped once the queue has drained under it for helpsAfter.
	helpsAfter = 160 * time.Millisecond
	// Thinned calls still send, and the room is known only roughly. So for each round in which the queue stands, the calls are left deeperShare as much of it.
	round       = 600 * time.Millisecond
	deeperShare = 0.8
	// Calls that pass whole with no queue for fitsAfter fit.
	fitsAfter = 400 * time.Millisecond
	// An acquittal holds for firstSpan, unless the queue's grade gets worse, or the link comes to deliver under worseShare of the share that it did.
	worseShare = 0.8
)

// trial is what thinning has shown of one shortage.
type trial struct {
	helped, stood time.Duration // for how long the queue has drained with calls thinned, and has not since
	share         float64       // of the room that the calls are left, or zero in the first round
	room          float64       // as the round began

	// These are of the last acquittal.
	acquittedAt mono.Time
	queue       session.Queue
	delivered   float64 // as link.delivered
}

// findings is what a link keeps from one trial to the next.
type findings struct {
	lastRoom   float64 // its room when thinning last helped, at measuredAt, or any more calls that have fitted since
	measuredAt mono.Time
	outran     int // its calls when its queue last drained faster than thinning explains, at outranAt
	outranAt   mono.Time
	troubledAt mono.Time // when it last had any queue, or a thinned call
}

func (t *trial) helps() bool { return t.helped >= helpsAfter }

// proved reports whether the trial has shown which calls do not fit. Those that have been let in beyond a proved limit need no new one.
// Nothing is proved against about as many calls as have just been seen to fit.
func (l *link) proved(now mono.Time) bool {
	if within(now, l.outranAt, youngFor) && usable*float64(l.load.Calls-1) <= float64(l.outran) {
		return false
	}
	steady := l.sample == 0 || l.sample >= drainsAt*l.room // or the mean has yet to fall to the link's room
	return steady && (l.trial.helps() || l.limit != Unlimited && l.thinned > 0 && l.spares)
}

// toThin returns how many of the calls of a link that is short of room are to be thinned.
func (l *link) toThin() int {
	switch {
	case l.trial.share != 0:
		return int((float64(l.load.Calls)-l.trial.share*l.room)/(1-thinnedShare) + 0.5)
	case l.queue >= session.LongQueue: // it must drain, and what thinned calls still send would keep it at the brink
		return int(float64(l.excess())/(1-thinnedShare) + 0.5)
	}
	return l.excess()
}

// delivered returns the share that so much room is of what the link's calls now send.
func (l *link) delivered(room float64) float64 {
	return min(room/(float64(l.load.Calls)-(1-thinnedShare)*float64(l.thinned)), 1)
}

// acquitted reports whether thinning has lately been in vain against a queue like the present one.
func (l *link) acquitted(now mono.Time) bool { return within(now, l.trial.acquittedAt, firstSpan) }

// outruns reports whether the queue drains faster than thinning explains: the link delivers enough for its calls to be whole.
func (l *link) outruns() bool {
	room := l.sample
	if l.thinned == 0 { // nothing is being tried, so it takes room to spare
		room *= usable
	}
	return l.drains && room != 0 && !l.lacks(room)
}

// followTrial takes one tick, once the link has been measured.
func (l *link) followTrial(now mono.Time, tick time.Duration) {
	if l.queue != session.NoQueue || l.thinned > 0 {
		l.troubledAt = now
	}
	switch t := &l.trial; {
	case l.acquitted(now):
		settled := now.Sub(t.acquittedAt) >= provedAfter // the measure is no longer of thinned calls
		if l.queue > t.queue || settled && l.room != 0 && l.delivered(l.room) < worseShare*t.delivered {
			*t = trial{}
		}
	case l.outruns():
		l.outranAt, l.outran = now, l.load.Calls
		*t, l.measuredAt = trial{}, 0
	case !within(now, l.troubledAt, fitsAfter):
		*t, l.shortage = trial{}, shortage{}
		l.lastRoom = max(l.lastRoom, float64(l.load.Calls)) // it may have been measured in a stall, or behind second legs
	case l.shortage.lasted == 0:
		*t = trial{}
	case l.thinned == 0:
	case l.room == 0: // a short queue goes before it is seen to drain. That may be chance, so it has to happen twice.
		t.helped, t.stood = t.helped+helpsAfter/2, 0
	case l.drains, l.queue < session.ShortQueue:
		t.helped, t.stood = t.helped+tick, 0
	case t.stood < round:
		t.stood += tick
	case t.share != 0 && (l.spares || l.room < t.room*(1+deeperShare)/2): // what the link delivers has only fallen with what it is sent
		*t = trial{acquittedAt: now, queue: l.queue, delivered: l.delivered(l.sample)}
	default:
		*t = trial{share: cmp.Or(t.share, 1) * deeperShare, room: l.room}
	}
}
