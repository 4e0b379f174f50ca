package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
)

// A turn wakes six threads of the two members, and costs as much as about a hundred frames. So an edge with many calls or UEs waits
// longer between turns. It waits less near a call's handover, whose gap grows at each step that waits for one.
const (
	shortTurn   = time.Millisecond
	movingTurn  = 2 * time.Millisecond // near a handover, with manyCalls
	longTurn    = 4 * time.Millisecond
	keepersTurn = 8 * time.Millisecond // with many copies, and no UE of its own
	// manyCalls bring twenty frames in a shortTurn.
	manyCalls = 200
	// manyUEs, with the copies of other edges' UEs, bring something in nearly every turn.
	manyUEs        = 2000
	handoversEndIn = time.Second
)

// LeastTurn returns how long packets may now wait to share a system call and a datagram.
func (s *Lanes) LeastTurn(now mono.Time) time.Duration {
	ues, hasOwn := 0, false
	for _, l := range s.lanes {
		ues += len(l.residents) + len(l.dormants)
		hasOwn = hasOwn || l.population()+len(l.connections) > 0
	}
	switch moves, busy := s.MovesCalls(now), s.Calls() >= manyCalls; {
	case moves && busy:
		return movingTurn
	case moves || !busy && ues < manyUEs:
		return shortTurn
	case !hasOwn:
		return keepersTurn
	}
	return longTurn
}

// MovesCalls reports whether some call's handover is under way, or has only just ended.
func (s *Lanes) MovesCalls(now mono.Time) bool {
	return slices.ContainsFunc(s.lanes[:], func(l *lane) bool { return now < l.hurriesUntil })
}

// hurryFor follows each step of a UE's handover.
func (e *Edge) hurryFor(u *ue) {
	for _, s := range u.sessions {
		if u.voice.inCall || s.flows.Has(n2.VoiceFlow) {
			e.hurriesUntil = e.now.Add(handoversEndIn)
		}
	}
}
