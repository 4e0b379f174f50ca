package serving

import "baton/internal/model/session"

const (
	// An edge is told of a move from when its grants may be staged, to nearBehindMs after it closes.
	nearAheadMs  = stageAheadMs
	nearBehindMs = 15_000
	// nearCells bounds the cells' moves that are looked at for that. Those that close first come first.
	nearCells = 8192
)

// NearMoves returns the moves whose windows are open at a time, or nearly so, in the order in which they close.
func (s *State) NearMoves(unixMs int64) (moves []session.Move) {
	first, looked := earliestOf(0), 0
	first.ClosesUnixMs = unixMs - nearBehindMs
	for m := range from(s.plan.byWindow, first) {
		if looked == nearCells {
			break
		}
		looked++
		if m.OpensUnixMs <= unixMs+nearAheadMs {
			moves = appendCell(moves, m)
		}
	}
	return moves
}
