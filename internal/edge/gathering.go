package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
)

// A turn wakes six threads of the two members, and costs as much as about a hundred frames. So an edge with many calls or UEs waits
// longer between turns. It does not near a call's handover, whose gap would grow at each step that waits for one.
const (
	shortTurn = time.Millisecond
	longTurn  = 4 * time.Millisecond
	// manyCalls bring twenty frames in a shortTurn.
	manyCalls = 200
	// manyUEs, with the copies of other edges' UEs, bring something in nearly every turn.
	manyUEs        = 2000
	handoversEndIn = time.Second
)

// LeastTurn returns how long packets may now wait to share a system call and a datagram.
func (s *Lanes) LeastTurn(now mono.Time) time.Duration {
	if s.MovesCalls(now) {
		return shortTurn
	}
	ues := 0
	for _, l := range s.lanes {
		ues += len(l.residents) + len(l.dormants)
	}
	if s.Calls() < manyCalls && ues < manyUEs {
		return shortTurn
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
