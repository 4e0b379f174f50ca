package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

const (
	// overtaking is how long a packet of one core may trail a later one, besides the radio's own delay.
	overtaking = 20 * time.Millisecond
)

// sightings says when each value of a number that may only rise was first and last seen.
type sightings[K cmp.Ordered] map[K]period

func (s sightings[K]) see(k K, first, last mono.Time) {
	if p, ok := s[k]; ok {
		first, last = min(first, p.From), max(last, p.Until)
	}
	s[k] = period{first, last}
}

// each calls visit for every value, from the highest down, with when it was last
// seen, and when a higher one first was: forever for the highest.
func (s sightings[K]) each(visit func(k K, last, superseded mono.Time)) {
	superseded := forever
	for _, k := range slices.Backward(slices.Sorted(maps.Keys(s))) {
		visit(k, s[k].Until, superseded)
		superseded = min(superseded, s[k].From)
	}
}

// judgeOwners judges single_owner, and stale_rejected at the phone.
func (l *life) judgeOwners() {
	single, stale := &l.out.Promises.SingleOwner, &l.out.Promises.StaleRejected
	epochs, owner, rival := sightings[session.Epoch]{}, map[session.Epoch]session.CoreID{}, map[session.Epoch]answer{}
	for _, a := range l.answers {
		epochs.see(a.epoch, a.first, a.last)
		if owner[a.epoch] == 0 {
			owner[a.epoch] = a.core
		} else if owner[a.epoch] != a.core {
			rival[a.epoch] = a
		}
	}
	epochs.each(func(epoch session.Epoch, last, superseded mono.Time) {
		single.Checked++
		if a, ok := rival[epoch]; ok {
			l.fail(single, a.first, "both %s and %s answered under epoch %d", l.world.name(owner[epoch]), l.world.name(a.core), epoch)
		} else if last > superseded {
			l.fail(single, last, "%s served under epoch %d, %v after a later epoch was heard", l.world.name(owner[epoch]), epoch, last.Sub(superseded))
		}
	})

	// A ticket raises the phone's fence before the new owner has said a word.
	for _, t := range l.transfers {
		if t.ticket != nil {
			epochs.see(t.ticket.NextEpoch, t.ticket.At, t.ticket.At)
		}
	}
	epochs.each(func(epoch session.Epoch, last, superseded mono.Time) {
		if superseded == forever {
			return
		}
		stale.Checked++
		if last > superseded {
			l.fail(stale, last, "the phone accepted epoch %d, %v after it was superseded", epoch, last.Sub(superseded))
		}
	})
	for range l.each(history.Stale) {
		stale.Checked++
		l.out.StaleMessages++
	}
}

// judgeFarEnd judges stale_rejected at each last receiver of the phone's packets: each start of a gateway node, and the phone that it sends to.
func (l *life) judgeFarEnd() {
	stale := &l.out.Promises.StaleRejected
	type receiver struct {
		phone   bool
		gateway uint32
	}
	highest := map[receiver]session.Epoch{}
	for e := range l.each(history.Carried) {
		at := receiver{e.ToPhone, e.Units}
		before := highest[at]
		highest[at] = max(before, e.Epoch)
		if before == 0 || e.Epoch == before {
			continue
		}
		stale.Checked++
		if e.Epoch < before {
			l.fail(stale, e.At, "the other end took a packet carried under epoch %d after one carried under %d", e.Epoch, before)
		}
	}
}

// judgeProfileOrder requires that no answer quotes an older profile than an earlier one did.
func (l *life) judgeProfileOrder() {
	order := &l.out.Promises.ProfileOrder
	versions := sightings[session.Version]{}
	type stamp struct {
		epoch   session.Epoch
		version session.Version
	}
	latest := map[stamp]answer{}
	var stamps []stamp
	for _, a := range l.answers {
		versions.see(a.version, a.first, a.last)
		s := stamp{a.epoch, a.version}
		before, seen := latest[s]
		if !seen {
			stamps = append(stamps, s)
		}
		if !seen || a.last > before.last {
			latest[s] = a
		}
	}
	superseded := map[session.Version]mono.Time{}
	versions.each(func(v session.Version, _, at mono.Time) { superseded[v] = at })
	for _, s := range stamps {
		order.Checked++
		if a, at := latest[s], superseded[s.version]; a.last > at.Add(l.transit(a.core)+overtaking) {
			l.fail(order, a.last, "%s quoted profile version %d, %v after a later one was heard", l.world.name(a.core), a.version, a.last.Sub(at))
		} else if l.quotedAbove(s.version, s.epoch) {
			l.fail(order, a.first, "%s began epoch %d with profile version %d, older than its predecessor's", l.world.name(a.core), s.epoch, a.version)
		}
	}
}

// quotedAbove reports whether a version above v was quoted under an epoch before this one.
func (l *life) quotedAbove(v session.Version, epoch session.Epoch) bool {
	return slices.ContainsFunc(l.answers, func(a answer) bool { return a.version > v && a.epoch < epoch })
}
