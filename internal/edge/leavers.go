package edge

import (
	"slices"

	"baton/internal/base/mono"
)

// A source learns on N2 that a UE has left, and its target goes on by itself 100 ms after that. An edge that has been paused, or is
// behind, comes to its packets first. So it holds the downlink of the UEs that may leave until it has caught up on N2.
//
// Invariant: a packet for a UE that is lent is counted only if the edge has acted on each status transfer that came seenWithin before.

// leavers is the UEs that are served after their commands, and may be at another edge by now.
type leavers struct {
	ues   []*ue // some have left or stayed since
	tidy  int   // how many there were when those were last taken out
	deaf  bool
	heard mono.Time // see HeardN2
}

func (l *leavers) add(u *ue) {
	if d := u.departure; !d.local && !d.lingers {
		if len(l.ues) >= 2*l.tidy {
			l.prune()
		}
		d.lingers, l.ues = true, append(l.ues, u)
	}
}

func (l *leavers) prune() {
	l.ues = slices.DeleteFunc(l.ues, func(u *ue) bool { return u.gone || u.departure == nil || !u.departure.lingers || u.departure.frozen })
	l.tidy = len(l.ues)
}

// HeardN2 says that N2 has been given each message which ends a handover, and which had reached the machine by some time.
func (s *Lanes) HeardN2(upTo mono.Time) {
	s.heardN2 = upTo
	for _, l := range s.lanes {
		if l.leavers.deaf {
			l.dueAt = 0
		}
	}
}

// mindLeavers precedes all else that can deliver a packet.
func (l *lane) mindLeavers(now mono.Time) {
	waiting := &l.leavers
	if len(l.signals) == 0 {
		waiting.heard = l.whole.heardN2
	}
	deaf := now.Sub(waiting.heard) > seenWithin
	if deaf == waiting.deaf {
		return
	}
	l.now, waiting.deaf = now, deaf
	waiting.prune()
	for _, u := range waiting.ues {
		l.steerDownlink(u)
	}
}
