package host

import (
	"time"

	"baton/internal/base/mono"
)

// An edge does without a slow mirror only while it has no time to spare, since its calls would then end with its machine.
const (
	// It is in a storm if it has stormMoves between two of its reports, or the windows of so many UEs open within stormLead.
	stormMoves, stormLead = 50, reportEvery * 3 / 2
	// Fewer than backlogCalls catch up at once after any stall.
	backlogCalls = 200
	// It has time again once spareAfter has passed with no strain.
	spareAfter = 3 * time.Second
)

// strain judges whether it has none.
type strain struct {
	moves       uint64 // at its last report
	soonLeaving int    // likewise
	stale       bool   // the last turn had a packet that was
	staleAt     mono.Time
}

// note takes a turn, and reports whether the edge is in a storm, or keeps falling behind. One stall is no reason to give a mirror up.
func (s *strain) note(now mono.Time, waited time.Duration, pressed bool, calls int, moves uint64) bool {
	stale := waited >= staleAfter
	again := stale && !s.stale && s.staleAt != 0 && now.Sub(s.staleAt) < spareAfter
	if s.stale = stale; stale {
		s.staleAt = now
	}
	return (again || pressed) && calls >= backlogCalls || s.soonLeaving >= stormMoves || moves-s.moves >= stormMoves
}
