package mesh

import "baton/internal/base/mono"

// steer chooses the primary and the alternate from what is known now.
func (t *table) steer(now mono.Time) {
	t.setGate(now)
	t.choosePrimary(now)
	t.chooseAlternate(now)
	t.tendThrottle(now)
	if !t.answering() {
		return
	}
	// A detour that has been measured and not chosen makes room for the next. After a stall the
	// guesses through siblings all answer, and they must not keep out the search for an alternate.
	wantsRoom := !t.standsBy() && t.primary == t.direct() && within(now, t.primary.framesAt, busyFor)
	for i := 1; i < maxRoutes; i++ {
		r := &t.routes[i]
		if r.state == live && r != t.primary && r != t.alternate && r != t.first() && (wantsRoom || now.Sub(r.since) > maxRoundTrip) {
			r.state = unused
		}
	}
}

// displaces reports whether r should be the primary rather than best.
func (t *table) displaces(now mono.Time, r, best *route) bool {
	better := r.state == live && (r == best || best.state != live || r.beats(best) || r.precedes(best) || t.throttled(now, best) && !r.poor())
	trusted := r.state == live && r.probation.serve(now, better, r.loaded())
	switch {
	case r.state != best.state:
		return r.state > best.state
	case r.state == untried:
		return r.promise() > best.promise()
	case r.state != live:
		return false
	case t.answers(r) != t.answers(best):
		return t.answers(r)
	case best == t.direct() && r.outruns(best) || r == t.direct() && best.outruns(r):
		return best == t.direct()
	case r == t.direct():
		return better && (trusted || best.congested()) || t.gate.state != open && !r.congested()
	default:
		// Where there is no room for leg 1, leg 0 on a detour would only push other calls off their own links.
		// A link that is only just full is no worse than a detour that would have to carry both legs.
		return better && trusted && !best.creeps(now) && t.gate.state == open && !r.wasFull(now) && (!best.wasFull(now) || !r.delay.swells())
	}
}

// answers reports whether a route has been echoed since the last primary fell silent.
func (t *table) answers(r *route) bool { return r.echoed >= t.troubleAt }

func (t *table) choosePrimary(now mono.Time) {
	old := t.primary
	for i := range t.routes {
		r := &t.routes[i]
		r.bypassed = r.state == silent && (r.bypassed || r.marks.len > 0 && t.reported >= r.marks.at(0).Add(alibi))
		if r.bypassed && r.full() && t.gate.state == open {
			r.blame(now)
		}
		if t.displaces(now, r, t.primary) {
			t.primary = r
		}
	}
	if t.primary.state == silent {
		t.primary = t.direct()
	}
	if t.primary == old {
		return
	}
	if old.state == live && (old.poor() || t.throttled(now, old)) {
		old.blame(now)
	}
}

// chooseAlternate moves leg 1 only to a route that is known to work, unless none is.
func (t *table) chooseAlternate(now mono.Time) {
	best := t.alternate
	if best != nil && !t.mayStay(now, best) {
		best = nil
	}
	for i := range t.routes {
		r := &t.routes[i]
		candidate := r != t.primary && r.standsBy && (r.state == live || r.state != unused && !t.up())
		if candidate && (best == nil || r.state > best.state || r.state == live && t.standsBetter(r, best)) {
			best = r
		}
	}
	t.alternate, t.hadAlternate = best, t.hadAlternate || best != nil
}

// mayStay reports whether the alternate is still fit. One that has just fallen silent may be the only route that works,
// or its relay may only have stalled. So leg 1 keeps to one that has ever answered, for a while or until another does.
func (t *table) mayStay(now mono.Time, a *route) bool {
	mayBeLate := a.echoed != 0 && now.Sub(a.lostAt) <= starvedPatience
	disproved := a.state != live && !mayBeLate && t.up() && t.primary.echoed >= max(a.lostAt, a.since).Add(alibi)
	return a != t.primary && a.standsBy && a.state != unused && !disproved
}

// standsBetter reports whether r should be the alternate rather than best. Both are live.
func (t *table) standsBetter(r, best *route) bool {
	switch {
	case best.poor():
		return r.beats(best)
	case t.apart(r) != t.apart(best):
		return t.apart(r) && !r.poor()
	default:
		return r.order == best.order && r.precedes(best)
	}
}

// lacksAlternate reports whether another route that stands by should be tried, with that many cores fit for one.
func (t *table) lacksAlternate(cores int) bool {
	for i := range t.routes {
		if t.routes[i].state == untried {
			return false
		}
	}
	a := t.alternate
	if a == nil || a.state != live {
		return true
	}
	poor, couldBeApart := a.delay.queues() || t.alternateLoses(), cores > 1 && !t.apart(a)
	return poor || couldBeApart || t.foreignRoute() != nil
}

// foreignRoute returns the primary or the alternate if it goes through another pair's relay, and no route in use goes through this pair's in that core.
func (t *table) foreignRoute() *route {
	switch a := t.alternate; {
	case t.primary.foreign && (a == nil || t.apart(a) || !a.own):
		return t.primary
	case a != nil && a.foreign && t.apart(a):
		return a
	default:
		return nil
	}
}

// alternateLoses reports whether the alternate loses more than two links like the primary would.
func (t *table) alternateLoses() bool {
	a := t.alternate
	return a != nil && a.loss.lately(relapse) && a.loss.atLeast() > poorLoss/2+2*t.primary.loss.atMost()
}
