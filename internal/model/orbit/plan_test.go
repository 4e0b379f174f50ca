package orbit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

var planeCounts = []int{2, 3, 4, 5, 7, 13, 19, 20, 40, 300}

// checkPlan follows every cell through the moves up to a time, and checks by
// looking at the sky that it is always covered. It returns each cell's moves.
func checkPlan(t *testing.T, cfg Config, planes int, until time.Duration) [][]Move {
	t.Helper()
	s := mustSky(t, cfg, planes)
	set, _ := cfg.settings()
	visible := func(plane int, c Cell, from, to time.Duration) {
		for step := range time.Duration(9) {
			at := from + (to-from)*step/8
			if elevation, _ := s.Look(plane, c.Position, at); !(elevation >= set.elevationDeg-0.001) {
				t.Fatalf("%+v, %d planes: cell %d sees plane %d at %.3f° at %v", set, planes, c.ID, plane, elevation, at)
			}
		}
	}
	byCell := make([][]Move, len(s.Cells()))
	for _, m := range s.Moves(0, until) {
		for _, c := range m.Cells {
			byCell[c] = append(byCell[c], m)
		}
	}
	for plane := range planes {
		for _, c := range s.FirstCells(plane) {
			last := Move{To: plane}
			for _, m := range byCell[c.ID] {
				if m.From != last.To || m.To == m.From || m.Opens < last.Closes || m.Closes-m.Opens < s.realTime(set.overlapS) {
					t.Fatalf("%+v, %d planes: %+v follows %+v", set, planes, m, last)
				}
				visible(m.From, c, last.Opens, m.Closes)
				visible(m.To, c, m.Opens, m.Closes)
				for _, at := range []time.Duration{last.Closes, m.Closes - 1} {
					if next := s.NextMove(c.ID, at); !reflect.DeepEqual(next, m) {
						t.Fatalf("at %v the next move is %+v, want %+v", at, next, m)
					}
				}
				last = m
			}
			if last.Closes < until-2*s.Turn() {
				t.Fatalf("cell %d has no move after %v", c.ID, last.Closes)
			}
		}
	}
	return byCell
}

func TestCoverIsContinuous(t *testing.T) {
	for _, planes := range planeCounts {
		checkPlan(t, Config{}, planes, 48*time.Hour/time.Duration(planes)+20*time.Minute)
	}
}

func TestEveryAcceptedGeometryGivesCover(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for accepted := 0; accepted < 100; {
		cfg := Config{
			AltitudeKm:      200 + 1800*random.Float64(),
			InclinationDeg:  new(40 * random.Float64()),
			MinElevationDeg: new(60 * random.Float64()),
			Overlap:         time.Duration(1+random.IntN(300)) * time.Second,
		}
		if cfg.Validate() == nil {
			accepted++
			planes := 2 + random.IntN(1+random.IntN(30))
			checkPlan(t, cfg, planes, time.Hour)
			checkOutages(t, mustSky(t, cfg, planes), 0, time.Hour)
		}
	}
}

func TestFastSkyMovesEveryCellThreeTimes(t *testing.T) {
	const run = 70 * time.Second
	for _, planes := range planeCounts {
		for cell, moves := range checkPlan(t, Config{Speed: 20}, planes, run) {
			if len(moves) < 3 || moves[2].Closes > run {
				t.Fatalf("%d planes: cell %d makes only the moves %+v", planes, cell, moves)
			}
		}
	}
}

func TestAdjoiningSpansGiveEachMoveOnce(t *testing.T) {
	s := mustSky(t, Config{}, 5)
	for _, start := range []time.Duration{0, 60 * 365 * 24 * time.Hour} {
		var pieces []Move
		for at := start; at < start+time.Hour; at += time.Minute {
			pieces = append(pieces, s.Moves(at, at+time.Minute)...)
		}
		if whole := s.Moves(start, start+time.Hour); len(whole) < 250 || !reflect.DeepEqual(pieces, whole) {
			t.Errorf("from %v: %d moves by the minute, %d by the hour", start, len(pieces), len(whole))
		}
	}
}

func gatewaysInSight(s *Sky, plane int, at time.Duration) (found []Gateway) {
	for slot := range s.perPlane {
		satellite := s.satellite(plane+slot*s.planes, s.skyTime(at))
		for _, g := range s.Gateways() {
			if math.Acos(satellite.dot(g.vector())) <= s.feederReach {
				found = append(found, g)
			}
		}
	}
	return found
}

// checkOutages compares the outages with where the satellites are, and returns their share of the time.
func checkOutages(t *testing.T, s *Sky, from, to time.Duration) float64 {
	t.Helper()
	outages := s.Outages(from, to)
	out, samples := 0, 0
	for at := from; at < to; at += 17 * time.Second {
		fed := 0
		for plane := range s.Planes() {
			listed := slices.ContainsFunc(outages, func(o Outage) bool { return o.Plane == plane && o.From <= at && at < o.Until })
			inSight := gatewaysInSight(s, plane, at)
			if g, ok := s.Feeder(plane, at); ok == listed || ok != (len(inSight) > 0) || ok && !slices.Contains(inSight, g) {
				t.Fatalf("plane %d of %d at %v sees %v; its feeder is %q; in an outage: %v", plane, s.Planes(), at, inSight, g.Name, listed)
			}
			if !listed {
				fed++
			}
		}
		if fed == 0 {
			t.Fatalf("none of %d planes has a feeder at %v", s.Planes(), at)
		}
		out, samples = out+s.Planes()-fed, samples+s.Planes()
	}
	return float64(out) / float64(samples)
}

func TestPlanesLoseTheirFeederInTurn(t *testing.T) {
	for _, planes := range []int{2, 3, 5, 40} {
		s := mustSky(t, Config{}, planes)
		share := checkOutages(t, s, time.Hour, 7*time.Hour)
		t.Logf("%d planes of %d satellites, %d gateways: no feeder %.0f%% of the time; turn %v", planes, s.perPlane, len(s.Gateways()), 100*share, s.Turn())
		if share < 0.01 || share > 0.5 {
			t.Errorf("%d planes have no feeder %.0f%% of the time", planes, 100*share)
		}
	}
}

func TestPlanUsesTheWallClock(t *testing.T) {
	m := Move{Cells: []session.Cell{4, 5}, From: 0, To: 1, Opens: time.Second, Closes: time.Minute}
	want := session.Move{Cells: m.Cells, To: 8, OpensUnixMs: 1_001_000, ClosesUnixMs: 1_060_000}
	if got := m.Plan(8, time.Unix(1000, 0)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func BenchmarkAnHourOfPlan(b *testing.B) {
	for _, planes := range []int{40, 300} {
		b.Run(fmt.Sprint(planes), func(b *testing.B) {
			s := mustSky(b, Config{}, planes)
			for b.Loop() {
				s.Moves(0, time.Hour)
				s.Outages(0, time.Hour)
			}
		})
	}
}
