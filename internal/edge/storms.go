package edge

import (
	"time"

	"baton/internal/base/mono"
)

// sampledUEs is how many of a lane's are looked at. A storm has enough among them.
const sampledUEs = 256

// SoonLeaving returns a lower bound on the UEs whose windows open within so long.
func (s *Lanes) SoonLeaving(now mono.Time, within time.Duration) (count int) {
	for _, l := range s.lanes {
		for _, u := range l.residents[:min(len(l.residents), sampledUEs)] {
			if opens := l.plan.at(u.window.opensUnixMs); u.window.to != 0 && now <= opens && opens <= now.Add(within) {
				count++
			}
		}
	}
	return count
}

// Moves counts the UEs that have moved to or from the edge.
func (s *Lanes) Moves() (count uint64) {
	for _, l := range s.lanes {
		c := &l.counters
		count += c[HandoversIn] + c[HandoversOut] + c[IdleMovesIn] + c[IdleMovesOut]
	}
	return count
}
