package orbit

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/model/session"
)

// Move passes cells from one plane to another. To covers them from Opens, and
// From until Closes. A cell's next move opens no earlier than this one closes.
type Move struct {
	Cells         []session.Cell
	From, To      int
	Opens, Closes time.Duration
}

// Plan turns m into a line of its source's coverage plan, given the core that
// is plane m.To and the wall clock time of time zero.
func (m Move) Plan(to session.CoreID, start time.Time) session.Move {
	return session.Move{
		Cells:        m.Cells,
		To:           to,
		OpensUnixMs:  start.Add(m.Opens).UnixMilli(),
		ClosesUnixMs: start.Add(m.Closes).UnixMilli(),
	}
}

// Moves returns, in order of opening, the moves that open at or after from and
// before to. Adjoining spans therefore give each move once.
func (s *Sky) Moves(from, to time.Duration) []Move {
	var moves []Move
	for _, c := range s.columns {
		for turn := s.turnAt(c, from); ; turn++ {
			m := s.move(c, turn)
			if m.Opens >= to {
				break
			}
			if m.Opens >= from {
				moves = append(moves, m)
			}
		}
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(a.Opens, b.Opens) })
	return moves
}

// NextMove returns the cell's first move that has not closed at that time. Its
// From is the plane that serves the cell then.
func (s *Sky) NextMove(cell session.Cell, at time.Duration) Move {
	c := s.columns[cell/cellsPerColumn]
	return s.move(c, s.turnAt(c, at))
}

// turnAt returns the column's first turn that has not ended at that time.
func (s *Sky) turnAt(c column, at time.Duration) int {
	// No satellite still covers the column when the second after it is abeam.
	turn := max(0, (s.lastAbeam(c.longitude, s.skyTime(at))-c.plane)/s.stride-1)
	for {
		if _, sets := s.cover(c, turn); sets > at {
			return turn
		}
		turn++
	}
}

// move returns the move that ends the column's turn.
func (s *Sky) move(c column, turn int) Move {
	m := Move{Cells: c.cells, From: s.server(c, turn) % s.planes, To: s.server(c, turn+1) % s.planes}
	if turn > 0 {
		_, m.Opens = s.cover(c, turn-1)
	}
	rises, _ := s.cover(c, turn+1)
	m.Opens = max(m.Opens, rises)
	_, m.Closes = s.cover(c, turn)
	return m
}

// server returns the satellite that serves the column in that turn.
func (s *Sky) server(c column, turn int) int { return c.plane + turn*s.stride }

// cover returns the times between which the turn's satellite covers the whole column.
func (s *Sky) cover(c column, turn int) (rises, sets time.Duration) {
	n := s.server(c, turn)
	mid := s.abeam(n, c.longitude)
	southRises, southSets := s.pass(n, s.cells[c.cells[0]].Position, s.reach, mid)
	northRises, northSets := s.pass(n, s.cells[c.cells[1]].Position, s.reach, mid)
	return s.realTime(max(southRises, northRises)), s.realTime(min(southSets, northSets))
}

// Outage is a span in which a plane sees no gateway. Some other plane always does.
type Outage struct {
	Plane       int
	From, Until time.Duration
}

// Outages returns the feeder outages between two times, cut to fit, in order of their start.
func (s *Sky) Outages(from, to time.Duration) []Outage {
	var outages []Outage
	for plane := range s.planes {
		fedUntil := from
		for _, f := range s.feeds(plane, from, to) {
			if until := min(f.rises, to); until > fedUntil {
				outages = append(outages, Outage{plane, fedUntil, until})
			}
			fedUntil = max(fedUntil, f.sets)
		}
	}
	slices.SortStableFunc(outages, func(a, b Outage) int { return cmp.Compare(a.From, b.From) })
	return outages
}

// Feeder returns the gateway that has had the plane in sight the longest at that time, or false in an outage.
func (s *Sky) Feeder(plane int, at time.Duration) (Gateway, bool) {
	for _, f := range s.feeds(plane, at, at) {
		if f.rises <= at && at < f.sets {
			return f.gateway, true
		}
	}
	return Gateway{}, false
}

// feed is a pass over a gateway.
type feed struct {
	gateway     Gateway
	rises, sets time.Duration
}

// feeds returns, in order of rising, the plane's passes over gateways between
// two times, with at least one more that rises later.
func (s *Sky) feeds(plane int, from, to time.Duration) []feed {
	var feeds []feed
	_, most := halfPasses(s.feederReach, s.inclination)
	for _, g := range s.gateways {
		longitude := g.LonDeg * degree
		for n := s.nearest(plane, longitude+most, s.skyTime(from)); ; n += s.planes {
			rises, sets := s.pass(n, g.Position, s.feederReach, s.abeam(n, longitude))
			feeds = append(feeds, feed{g, s.realTime(rises), s.realTime(sets)})
			if s.realTime(rises) > to {
				break
			}
		}
	}
	slices.SortStableFunc(feeds, func(a, b feed) int { return cmp.Compare(a.rises, b.rises) })
	return feeds
}
