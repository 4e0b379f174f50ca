package mesh

import "baton/internal/base/mono"

// steer chooses the primary and the alternate from what is known now.
func (t *table) steer(now mono.Time) {
	t.choosePrimary(now)
	t.chooseAlternate()
	t.adjustGates(now)
	if !t.answering() {
		return
	}
	// A detour that has been measured and not chosen makes room for the next.
	for i := 1; i < maxRoutes; i++ {
		r := &t.routes[i]
		if r.state == live && r != t.primary && r != t.alternate && r != t.first() && now.Sub(r.since) > maxRoundTrip {
			r.state = unused
		}
	}
}

func (t *table) adjustGates(now mono.Time) {
	first, second := t.gates[0].senses(t.primary), t.gates[1].senses(t.alternate) || t.alternateLoses()
	// Once the alternate has shed, a full primary shows that there is still no room, though a new detour may not.
	second = second || t.primary.full() && t.gates[1].shed > 0
	if t.crowded(now) {
		t.gates[0].close(now)
		t.gates[1].close(now)
		return
	}
	refill := slowRefill
	if t.gates[0].wide() {
		refill = quickRefill
	}
	t.gates[0].adjust(now, first, second || t.primary.overflows(), slowRefill)
	t.gates[1].adjust(now, second, t.primary.full() || t.alternate != nil && t.alternate.overflows(), refill)
}

// displaces reports whether r should be the primary rather than best.
func (t *table) displaces(now mono.Time, r, best *route) bool {
	better := r.state == live && (r == best || best.state != live || r.beats(best) || r.precedes(best))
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
	case t.crowded(now) && (r == t.direct() || best == t.direct()):
		return r == t.direct()
	case r == t.direct():
		detoursFull := t.gates[1].shed > 0 && best.wasFull(now)
		return better && (trusted || best.congested()) || detoursFull && !r.congested()
	default:
		// If detours have no room for leg 1, leg 0 would only push other calls off their own links.
		hasRoom := t.gates[1].wide() && !r.wasFull(now)
		notForRoom := !best.wasFull(now) && t.gates[1].shed < 1
		return better && trusted && (hasRoom || notForRoom)
	}
}

// answers reports whether a route has been echoed since the last primary fell silent.
func (t *table) answers(r *route) bool { return r.echoed >= t.troubleAt }

func (t *table) choosePrimary(now mono.Time) {
	old := t.primary
	for i := range t.routes {
		r := &t.routes[i]
		r.bypassed = r.state == silent && (r.bypassed || r.marks.len > 0 && t.reported >= r.marks.at(0).Add(alibi))
		if r.bypassed && r.full() && t.roomy() {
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
	if old.state == live && old.poor() {
		old.blame(now)
	}
}

// chooseAlternate moves leg 1 only to a route that is known to work, unless none is.
func (t *table) chooseAlternate() {
	best := t.alternate
	if best != nil && !t.mayStay(best) {
		best = nil
	}
	for i := range t.routes {
		r := &t.routes[i]
		candidate := r != t.primary && r.standsBy && (r.state == live || r.state != unused && !t.up())
		if candidate && (best == nil || r.state > best.state || r.state == live && t.standsBetter(r, best)) {
			best = r
		}
	}
	t.alternate = best
}

// mayStay reports whether the alternate is still fit. One that has just fallen silent may be the only route that works.
func (t *table) mayStay(a *route) bool {
	disproved := a.state != live && t.up() && t.primary.echoed >= max(a.lostAt, a.since).Add(alibi)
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
