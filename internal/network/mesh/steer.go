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
	refill := slowRefill
	if t.gates[0].wide() {
		refill = quickRefill
	}
	t.gates[0].adjust(now, first, second || t.primary.overflows(), slowRefill)
	t.gates[1].adjust(now, second, t.primary.full() || t.alternate != nil && t.alternate.overflows(), refill)
}

// displaces reports whether r should be the primary rather than best.
func (t *table) displaces(now mono.Time, r, best *route) bool {
	better := r.state == live && (r == best || best.state != live || r.beats(best))
	trusted := r.state == live && r.probation.serve(now, better, r.loaded())
	switch {
	case r.state != best.state:
		return r.state > best.state
	case r.state == untried:
		return r.promise() > best.promise()
	case r.state != live:
		return false
	case (r.echoed >= t.troubleAt) != (best.echoed >= t.troubleAt):
		return r.echoed >= t.troubleAt
	case r == t.direct():
		return better && (trusted || best.congested()) || t.gates[1].shed > 0 && best.wasFull(now) && !r.congested()
	default:
		// If detours have no room for leg 1, leg 0 would only push other calls off their own links.
		return better && trusted && (t.gates[1].wide() && !r.wasFull(now) || !best.wasFull(now) && t.gates[1].shed < 1)
	}
}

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
// A route that has just fallen silent may be the only one that does.
func (t *table) chooseAlternate() {
	best := t.alternate
	if best == t.primary || best != nil && (!best.standsBy || best.state == unused ||
		best.state != live && t.up() && t.primary.echoed >= max(best.lostAt, best.since).Add(alibi)) {
		best = nil
	}
	for i := range t.routes {
		r := &t.routes[i]
		if r == t.primary || !r.standsBy || r.state == unused || r.state != live && t.up() {
			continue
		}
		if best == nil || r.state > best.state || r.state == live && best.poor() && r.beats(best) {
			best = r
		}
	}
	t.alternate = best
}

// lacksAlternate reports whether another standing alternate should be tried.
func (t *table) lacksAlternate() bool {
	for i := range t.routes {
		if t.routes[i].state == untried {
			return false
		}
	}
	a := t.alternate
	return a == nil || a.state != live || a.delay.queues() || t.alternateLoses()
}

// alternateLoses reports whether the alternate loses more than two links like the primary would.
func (t *table) alternateLoses() bool {
	a := t.alternate
	return a != nil && a.loss.lately(relapse) && a.loss.atLeast() > poorLoss/2+2*t.primary.loss.atMost()
}
