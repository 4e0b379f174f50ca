package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// WindowOpens reports whether the plan has UEs begin to leave the edge within so long.
func (s *Lanes) WindowOpens(now mono.Time, within time.Duration) bool {
	return slices.ContainsFunc(s.lanes[:], func(l *lane) bool {
		return slices.ContainsFunc(l.plan.moves, func(m session.Move) bool {
			opens := l.plan.at(m.OpensUnixMs)
			return now <= opens && opens <= now.Add(within)
		})
	})
}

// Moves counts the UEs that have moved to or from the edge.
func (s *Lanes) Moves() (count uint64) {
	for _, l := range s.lanes {
		c := &l.counters
		count += c[HandoversIn] + c[HandoversOut] + c[IdleMovesIn] + c[IdleMovesOut]
	}
	return count
}
