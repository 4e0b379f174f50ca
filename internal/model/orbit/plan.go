package orbit

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/model/session"
)

// Move passes a cell from one plane to another. To covers it from Opens, and From
// until Closes. A cell's next move opens no earlier than this one closes. There is
// no move between satellites of one plane, nor across a gap in the cover.
type Move struct {
	Cell          session.Cell
	From, To      int
	Opens, Closes time.Duration
}

// Plan turns m into a line of its source's coverage plan, given the core that
// is plane m.To and the wall clock time of time zero.
func (m Move) Plan(to session.CoreID, start time.Time) session.Move {
	return session.Move{
		Cells:        []session.Cell{m.Cell},
		To:           to,
		OpensUnixMs:  start.Add(m.Opens).UnixMilli(),
		ClosesUnixMs: start.Add(m.Closes).UnixMilli(),
	}
}

// Moves returns, in order of opening, the moves that open at or after from and
// before to. Adjoining spans therefore give each move once.
func (s *Sky) Moves(from, to time.Duration) []Move {
	var moves []Move
	for _, c := range s.cells {
		moves = append(moves, s.CellMoves(c.ID, from, to)...)
	}
	return byOpening(moves)
}

// MovesFrom returns those of Moves that leave one plane. It looks only at the cells near that plane's orbit.
func (s *Sky) MovesFrom(plane int, from, to time.Duration) []Move {
	near := s.motion.near(plane, s.skyTime(from), s.skyTime(to))
	var moves []Move
	for _, c := range s.cells {
		if near(c.Position) {
			moves = append(moves, slices.DeleteFunc(s.CellMoves(c.ID, from, to), func(m Move) bool { return m.From != plane })...)
		}
	}
	return byOpening(moves)
}

func byOpening(moves []Move) []Move {
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(a.Opens, b.Opens) })
	return moves
}

// CellMoves returns those of Moves that are of one cell.
func (s *Sky) CellMoves(cell session.Cell, from, to time.Duration) []Move {
	return movesOf(cell, s.Passes(cell, from, to), from, to)
}

func movesOf(cell session.Cell, passes []Pass, from, to time.Duration) []Move {
	var moves []Move
	for i := 1; i < len(passes); i++ {
		old, next := passes[i-1], passes[i]
		if old.Plane != next.Plane && next.From < old.Until && from <= next.From && next.From < to {
			moves = append(moves, Move{cell, old.Plane, next.Plane, next.From, old.Until})
		}
	}
	return moves
}

// Span is a stretch of time.
type Span struct{ From, Until time.Duration }

// Gaps returns the spans between two times in which no satellite serves a cell.
func (s *Sky) Gaps(cell session.Cell, from, to time.Duration) []Span {
	return gapsOf(s.Passes(cell, from, to), from, to)
}

func gapsOf(passes []Pass, from, to time.Duration) []Span {
	var gaps []Span
	for _, p := range passes {
		if p.From > from {
			gaps = append(gaps, Span{from, p.From})
		}
		from = p.Until
	}
	if from < to {
		gaps = append(gaps, Span{from, to})
	}
	return gaps
}

// FirstCells returns, for each plane, the cells that it serves at time zero. In the ring, every plane has some.
func (s *Sky) FirstCells() [][]Cell {
	cells := make([][]Cell, len(s.planes))
	for _, c := range s.cells {
		passes := s.Passes(c.ID, 0, 0)
		if len(passes) > 0 {
			cells[passes[0].Plane] = append(cells[passes[0].Plane], c)
		}
	}
	return cells
}
