package mesh

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
)

const (
	maxRoutes = 4 // the direct link and three detours

	quietProbe     = 500 * time.Millisecond // for the primary route
	quietAlternate = 3 * time.Second
	reserveProbe   = 25 * time.Millisecond // while frames go by another route

	// A silent route is at fault, and not the peer, once a datagram that left this much later has been reported.
	alibi = answerDelay + pingEvery
	// hopGuess is what a relay is assumed to add to a round trip, until measured.
	hopGuess = 50 * time.Millisecond
	// thinRest is how long leg 1 keeps off an alternate that has had a long queue. That lets a storm onto the relay's core find its links' room undisturbed.
	thinRest = 5 * time.Second
)

// table holds the routes to one peer, and steers between them. Each direction has
// its own, so a fault one way moves only the traffic that it harms.
type table struct {
	leastSilence time.Duration // in place of minSilence, if it is not zero
	sibling      bool          // the peer is of this node's shard

	routes [maxRoutes]route // the first is the direct link
	// primary is the best route. It is a guess if no route is live.
	primary *route
	// alternate is the best of the others that stand by, or nil.
	alternate    *route
	hadAlternate bool
	gate         gate
	throttle     *throttle // nil while the primary has room
	// lateness is by how much its answers have lately been overdue, though nothing was lost. That may be a stall or a queue, at either end or between them.
	lateness  mono.Lateness
	copiedAt  mono.Time // when it last carried a copy for a handover
	peerSheds bool      // the peer has a level

	// behindBy is the route of the last report that had waited long for the peer, which came at behindAt.
	behindBy *route
	behindAt mono.Time

	// borrowed stands in for a primary that has not been echoed since borrowedAt. See borrow.
	borrowed   *route
	borrowedAt mono.Time

	echoed    mono.Time // the latest of the routes'
	reported  mono.Time // the same, by reports alone, which cover all routes at once
	directAt  mono.Time // when the peer was last heard by its direct link
	resumedAt mono.Time // and when that was first after a gap
	flowing   bool      // and whether frames were coming by it
	troubleAt mono.Time // when the first unanswered datagram left, of the last live primary to fall silent

	covered, arrived uint64 // see Confirmations
}

// reset forgets all that was measured.
func (t *table) reset(now mono.Time) {
	*t = table{troubleAt: now, leastSilence: t.leastSilence, sibling: t.sibling, covered: t.covered, arrived: t.arrived}
	for i := range t.routes {
		t.routes[i].slot = byte(i)
	}
	t.primary = t.direct()
	t.primary.since = now
	t.primary.fallSilent(now)
}

func (t *table) direct() *route { return &t.routes[0] }

// up reports whether the peer may still be in reach.
func (t *table) up() bool { return t.primary.state == live }

// standsBy reports whether there is an alternate that works.
func (t *table) standsBy() bool { return t.alternate != nil && t.alternate.state == live }

// answering reports whether it is, and has shown that since a route last failed it.
func (t *table) answering() bool { return t.up() && t.echoed >= t.troubleAt }

func (t *table) find(via path) *route {
	for i := range t.routes {
		r := &t.routes[i]
		if r.state != unused && slices.Equal(r.via, via) {
			return r
		}
	}
	return nil
}

// add gives a path a route, in place of one that is trusted less than that. It returns nil if there is none.
func (t *table) add(now mono.Time, via path, s standing, trust routeState) *route {
	r := t.find(via)
	if r != nil {
		return r
	}
	for i := 1; i < maxRoutes; i++ {
		other := &t.routes[i]
		if other.state < trust && (r == nil || other.state < r.state || other.state == r.state && other.since < r.since) {
			r = other
		}
	}
	if r != nil {
		*r = route{via: slices.Clone(via), slot: r.slot, number: r.number, standing: s, since: now, state: silent}
		r.roundTrip = t.direct().roundTrip + time.Duration(len(via))*hopGuess
	}
	return r
}

// try starts to measure a detour, if there is room for it.
func (t *table) try(now mono.Time, via path, s standing) {
	// A long detour was learnt from a path that worked, so it may displace a guess. If long ones displaced
	// each other, two nodes that try each other's paths could drop every one before its answer came.
	trust := untried
	if len(via) > 1 && slices.ContainsFunc(t.routes[1:], func(r route) bool { return r.state == untried && len(r.via) == 1 }) {
		trust = live
	}
	r := t.add(now, via, s, trust)
	if r != nil && r.state == silent && len(via) > 0 {
		r.state, r.marks = untried, queue[mono.Time]{}
	}
}

// borrow is for a peer whose sibling has turned to a detour after a silence that began then. Either the
// sibling is dead, or the way to both is cut. The detour is right in each case, so it is used until more is known.
func (t *table) borrow(now, then mono.Time, via path, s standing) {
	t.add(now, via, s, live)
	t.try(now, via, s)
	t.borrowed, t.borrowedAt = t.find(via), then
}

// heard notes that a datagram has come by one of the peer's routes. If its frames have stopped coming
// direct while a detour still delivers, the link is probably cut both ways. That shows half a round
// trip sooner than a missing report does, so the alternate stands in until the reports can tell.
func (t *table) heard(now mono.Time, route int, frames bool) {
	quiet := now.Sub(t.directAt)
	if route == 0 {
		if quiet >= silentAfter {
			t.resumedAt, t.flowing = now, false
		}
		t.directAt, t.flowing = now, t.flowing || frames
		return
	}
	if !t.flowing || quiet < minSilence {
		return
	}
	t.flowing = false
	if quiet < reportFor+minSilence && t.primary == t.direct() && t.alternate != nil && t.gate.state == open {
		t.borrowed, t.borrowedAt = t.alternate, now
	}
}

// first returns the route for leg 0, data and messages.
func (t *table) first() *route {
	if t.borrowed != nil && t.gate.state != shut && t.borrowed.state > silent && t.primary.echoed < t.borrowedAt {
		return t.borrowed
	}
	return t.primary
}

// triesDirect reports whether the direct link is to be loaded with padding: see probation.onTrial.
func (t *table) triesDirect(now mono.Time) bool {
	d := t.direct()
	return d.probation.onTrial(now) && d.state == live && t.primary != d && t.gate.state == open
}

// second returns the route for leg 1, or nil if that is to be the same.
func (t *table) second(now mono.Time) *route {
	if t.alternate == nil && t.primary.standsBy && t.first() != t.primary {
		return t.primary
	}
	if t.onlyDetourFull(now) {
		return nil
	}
	if t.alternate != nil && t.primary.own && !t.apart(t.alternate) && t.first() == t.primary && t.up() {
		return nil // the alternate's relay is a sibling's own, and may carry leg 0 of the same call
	}
	return t.alternate
}

// onlyDetourFull reports whether the alternate is short of room, and the primary has not been.
func (t *table) onlyDetourFull(now mono.Time) bool {
	const rest = relapse - reopening // so leg 1 is wholly back on it after relapse
	a := t.alternate
	if a == nil || t.primary.wasFull(a.fullAt) || t.primary.wasThin(now) {
		return false
	}
	return within(now, a.fullAt, rest) || within(now, a.thinAt, thinRest)
}

// crowdsOut reports whether leg 1 has lost its alternate, and would join leg 0 on a primary that has lately had no room for it.
func (t *table) crowdsOut(now mono.Time) bool {
	return t.primary.wasThin(now) && t.primary == t.direct() && t.hadAlternate && t.second(now) == nil
}

// secondTwice reports whether leg 1 takes the primary as well as the alternate: see standing.linkOnly.
func (t *table) secondTwice() bool {
	return t.alternate != nil && t.alternate.linkOnly && t.first() == t.direct() && t.gate.state == open
}

// apart reports whether a route that stands by keeps out of the primary's cores.
func (t *table) apart(r *route) bool { return !t.primary.via.crosses(r.via[0].Core()) }

// backup returns the second route for reports, or nil. While the primary is only a guess, that is the direct link.
func (t *table) backup() *route {
	if !t.up() && t.primary != t.direct() {
		return t.direct()
	}
	return t.alternate
}

// detoured reports whether the direct link has been left, and not just for a moment's doubt.
func (t *table) detoured() bool {
	d := t.direct()
	return t.up() && t.primary != d && (d.probation.on || d.bypassed || d.echoed == 0 || d.state == live && d.echoed >= t.troubleAt)
}

// prove notes that a datagram which left at that time has gone by that path and been answered.
func (t *table) prove(now, left mono.Time, via path, s standing, roundTrip time.Duration) {
	r := t.add(now, via, s, live)
	if r != nil && r.state != live && left >= r.lostAt {
		r.state, r.marks, r.pingDue = live, queue[mono.Time]{}, true
		r.roundTrip, r.leastSample = roundTrip, 0
		r.echoed, t.echoed = max(r.echoed, left), max(t.echoed, left)
	}
}

// take learns from one entry of a report. It returns false if that is no news.
func (t *table) take(now mono.Time, e entry, reported stamp) bool {
	r := &t.routes[e.route]
	first := !r.delay.started
	news := r.take(now, e, reported, t)
	if news && first {
		r.delay.jitter = t.direct().delay.jitter
	}
	if news && first && (t.direct().wasFull(now) || t.direct().delay.queues()) {
		// This route may begin behind the same queue, which must not pass for its own delay.
		r.delay.base = lesser(r.delay.base, t.direct().delay.base.add(time.Duration(len(r.via))*hopGuess/2))
		r.baseTrip = min(r.baseTrip, t.direct().baseTrip+time.Duration(len(r.via))*hopGuess/2)
	}
	if news && t.throttle != nil {
		t.throttle.take(now, r, e)
	}
	if news && e.held > overdue && (r == t.direct() || t.behindBy != t.direct() || !within(now, t.behindAt, behindFor/2)) {
		t.behindBy, t.behindAt = r, now
	}
	if news {
		t.echoed, t.reported = max(t.echoed, r.echoed), max(t.reported, r.echoed)
	}
	return news
}

// sent numbers a datagram that leaves by r with those flags.
func (t *table) sent(now mono.Time, r *route, flags byte) uint16 {
	if flags&flagAnswer != 0 {
		r.asked(now, flags&flagPing != 0)
	}
	r.number++
	return r.number
}

// roomy reports whether the detours may have room. With no alternate to show that, the primary is the best guide.
func (t *table) roomy() bool {
	return t.gate.state == open && !cmp.Or(t.alternate, t.primary).delay.swells()
}

// sparesBytes reports whether no route has lately shown any want of room.
func (t *table) sparesBytes(now mono.Time) bool {
	return t.roomy() && t.throttle == nil && !t.primary.wasThin(now) && (t.alternate == nil || !t.alternate.wasThin(now))
}

// keepReserves probes the routes that a datagram of frames by r, if by any, has passed over, so that a fault
// of one is known as soon as a fault of r. Where there is no room for leg 1, it does so seldom.
func (t *table) keepReserves(now mono.Time, r *route) {
	every := reserveProbe
	if !t.roomy() || t.lateness.Lately(now) > minSilence {
		every = probeTick
	}
	for _, other := range [...]*route{t.direct(), t.primary, t.alternate} {
		if other != nil && other != r && other.state == live && now.Sub(other.askedAt) >= every {
			other.pingDue = true
		}
	}
}

// probeAt returns when a route should be pinged. Those of a peer that is not wanted are left to their traffic.
func (t *table) probeAt(r *route, wanted bool) mono.Time {
	switch {
	case r.state == unused:
		return mono.Never
	case wanted && (r == t.primary || r == t.direct() && !r.probation.on):
		return r.probeAt(quietProbe)
	case wanted && r == t.direct():
		return r.probeAt(pingEvery) // which is at every probeTick
	case wanted && r == t.alternate:
		return r.probeAt(quietAlternate)
	default:
		return r.probeAt(0)
	}
}

// silentAt returns when a route will fall silent, if no report comes.
func (t *table) silentAt(now mono.Time, r *route) mono.Time {
	at := r.silentAt(cmp.Or(t.leastSilence, minSilence))
	if r.state != live || r.marks.len == 0 {
		return at
	}
	switch {
	case at == mono.Never && t.answering():
		return at
	case at != mono.Never && !t.roomy() && (r.wasFull(r.echoed) || r.delay.swells()):
		return t.fullSilentAt(at)
	case !t.answering():
		at = r.overdueAt() // another route has already failed
	}
	if at != mono.Never && r != t.direct() && t.reportsRerouted(max(now, at), r) {
		at = at.Add(t.longerBy(r))
	}
	return at
}

// fullSilentAt puts off a verdict while every route is full, since leaving one would gain nothing. But
// calls with one leg cannot wait for a peer of which nothing more is heard: a full link still delivers.
func (t *table) fullSilentAt(usual mono.Time) mono.Time {
	patient := usual.Add(minSilence + alibi)
	if t.gate.state == open {
		return patient
	}
	return max(usual, min(patient, t.directAt.Add(minSilence)))
}

// reportsRerouted reports whether the direct link will then have just gone quiet, or only just come back. A detour is timed by reports that
// come back direct, and its next report will then take as long a way round as the detour does.
func (t *table) reportsRerouted(then mono.Time, r *route) bool {
	quiet := then.Sub(t.directAt) > overdue || then.Sub(t.resumedAt) <= overdue
	lately := r.marks.at(0).Sub(t.directAt) < 2*reportFor || !t.answers(r)
	return quiet && lately
}

// longerBy returns how much longer a detour takes than the direct link, one way.
func (t *table) longerBy(r *route) time.Duration {
	d := t.direct()
	if r.delay.started && d.delay.started {
		return max(r.delay.base.sub(d.delay.base), 0)
	}
	return max(r.roundTrip-d.roundTrip, 0)
}

// verdictAt returns when the next route will fall silent, if no report comes.
func (t *table) verdictAt(now mono.Time) mono.Time {
	next := mono.Never
	for i := range t.routes {
		r := &t.routes[i]
		if r.state > silent {
			next = min(next, t.silentAt(now, r))
		}
	}
	return next
}

// judge gives up the routes that have fallen silent, or all of them.
func (t *table) judge(now mono.Time, all bool) {
	for i := range t.routes {
		r := &t.routes[i]
		if r.state <= silent || !all && now < t.silentAt(now, r) {
			continue
		}
		trouble := r == t.primary && t.answering()
		r.fallSilent(now)
		if trouble {
			t.troubleAt = r.lostAt
			// That datagram may have been lost at the far end. A lone probe that left just after it proves nothing.
			if t.alternate != nil && now.Sub(t.alternate.framesAt) > busyFor {
				t.troubleAt = r.lostAt.Add(r.roundTrip / 2)
			}
		}
		if trouble && !all {
			t.pingLive(now)
		}
	}
}

// pingLive tests the live routes that nothing has just been sent by.
func (t *table) pingLive(now mono.Time) {
	for i := range t.routes {
		r := &t.routes[i]
		r.pingDue = r.pingDue || r.state == live && now.Sub(r.askedAt) > markEvery
	}
}
