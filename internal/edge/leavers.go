package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// A source learns on N2 that a UE has left, and its target goes on by itself 100 ms after that. An edge that has been paused, or is
// behind, comes to its packets first. So it holds the downlink of the UEs that may leave until it has caught up on N2.
//
// Invariant: a packet for a UE that is lent is counted only if the edge has acted on each status transfer that came seenWithin before.

// After stalledAfter in which N2 was not read, a gNB's SCTP has stopped sending, and the rest of its messages take some round trips.
// Those UEs are then unseen, for half as long as that lasted.
const stalledAfter = 100 * time.Millisecond

// hearing is how far an edge has got on N2.
type hearing struct {
	upTo      mono.Time
	settlesAt mono.Time // after its last stall
}

// leavers is the UEs that have been told to go to other edges.
type leavers struct {
	ues    []*ue // some have left or stayed since
	tidy   int   // how many there were when those were last taken out
	deaf   bool
	wokeAt mono.Time // after its last long stall
	hearing
}

func (l *leavers) add(u *ue) {
	if len(l.ues) >= 2*l.tidy {
		l.prune()
	}
	l.ues = append(l.ues, u)
}

func (l *leavers) prune() {
	l.ues = slices.DeleteFunc(l.ues, func(u *ue) bool { return u.gone || !u.departure.mayLeave() })
	l.tidy = len(l.ues)
}

// mayLeave reports whether a UE is served here, and may be at another edge at any moment. d may be nil.
func (d *departure) mayLeave() bool {
	return d != nil && d.commanded && !d.frozen && !d.local && !d.idle
}

// HeardN2 says that N2 has been given each message which ends a handover, and which had reached the machine by some time.
func (s *Lanes) HeardN2(upTo mono.Time) {
	stall := upTo.Sub(max(s.hearing.upTo, s.idleUntil))
	stalled := s.hearing.upTo != 0 && stall >= stalledAfter
	if s.hearing.upTo = upTo; stalled {
		s.hearing.settlesAt = upTo.Add(min(stall/2, unseenFor))
	}
	for _, l := range s.lanes {
		if l.leavers.deaf || stalled {
			l.dueAt = 0
		}
	}
}

// noteIdle follows a Flush. An edge that sleeps with nothing to read has not stalled.
func (s *Lanes) noteIdle(now, until mono.Time) {
	if now.Sub(s.hearing.upTo) > seenWithin {
		until = min(s.idleUntil, now)
	}
	s.idleUntil = until
}

// mindLeavers precedes all else that can deliver a packet.
func (l *lane) mindLeavers(now mono.Time) {
	lent, before := &l.leavers, l.leavers
	if len(l.signals) == 0 {
		lent.hearing = l.whole.hearing
	}
	lent.deaf = now.Sub(lent.upTo) > seenWithin
	stalled := lent.settlesAt != before.settlesAt
	if lent.deaf == before.deaf && !stalled {
		return
	}
	l.now = now
	lent.prune()
	for _, u := range lent.ues {
		if d := u.departure; stalled {
			d.unseenUntil = max(d.unseenUntil, lent.settlesAt)
			l.awaitMove(u)
		}
		l.steerDownlink(u)
	}
}

// Any UE may have been rescued from an edge that has been silent for a moment, with no word that this one has yet read. So the downlink
// that has waited through a stall is dropped, whatever its age, unless that was short enough for calls to survive.
const longStall = session.DropsAfter

// noteStall precedes the reading of a batch.
func (s *Lanes) noteStall(now mono.Time, batch []udp.Datagram) {
	if len(batch) == 0 {
		return
	}
	if batch[0].Waited >= longStall && now.Sub(s.readCoreAt) >= longStall {
		s.join(now)
		for _, l := range s.lanes {
			l.leavers.wokeAt = now
		}
	}
	s.readCoreAt = now
}

func sparesNone(int, bool) bool { return false }
