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

// checkPlan follows every cell through its passes up to a time, and checks by looking
// at the sky that it is always served, with that overlap at least. It returns each cell's moves.
func checkPlan(t *testing.T, s *Sky, overlap, until time.Duration) [][]Move {
	t.Helper()
	byCell := make([][]Move, len(s.Cells()))
	for _, m := range s.Moves(0, until) {
		byCell[m.Cell] = append(byCell[m.Cell], m)
	}
	for plane, cells := range s.FirstCells() {
		for _, c := range cells {
			var want []Move
			passes := s.Passes(c.ID, 0, until)
			for i, p := range passes {
				for step := range time.Duration(9) {
					at := p.From + (p.Until-p.From)*step/8
					elevation, _ := look(s, p.Satellite, c.Position, at)
					if !(elevation >= *s.config.MinElevationDeg-0.001) {
						t.Fatalf("%+v: cell %d sees %+v at %.3f° at %v", s.Shells(), c.ID, p, elevation, at)
					}
				}
				if i == 0 {
					continue
				}
				last := passes[i-1]
				if last.Until-p.From < overlap-time.Millisecond || p.Until <= last.Until || i > 1 && p.From < passes[i-2].Until {
					t.Fatalf("%+v: at cell %d, %+v follows %+v", s.Shells(), c.ID, p, passes[:i])
				}
				if p.Plane != last.Plane && p.From < until {
					want = append(want, Move{c.ID, last.Plane, p.Plane, p.From, last.Until})
				}
			}
			if passes[0].Plane != plane || passes[0].From != 0 || passes[len(passes)-1].Until <= until || !slices.Equal(byCell[c.ID], want) {
				t.Fatalf("cell %d of plane %d has the passes %+v and the moves %+v", c.ID, plane, passes, byCell[c.ID])
			}
		}
	}
	if first := slices.Concat(s.FirstCells()...); len(first) != len(s.Cells()) {
		t.Fatalf("%d of %d cells are served at time zero", len(first), len(s.Cells()))
	}
	return byCell
}

func checkRing(t *testing.T, s *Sky, until time.Duration) [][]Move {
	t.Helper()
	for plane, cells := range s.FirstCells() {
		if len(cells) != 10 || int(cells[0].ID) != 10*plane {
			t.Fatalf("%+v: plane %d starts with the cells %v", s.Shells(), plane, cells)
		}
	}
	return checkPlan(t, s, s.Overlap(), until)
}

func TestTheRingsCoverIsContinuous(t *testing.T) {
	t.Parallel()
	for _, planes := range planeCounts {
		checkRing(t, mustSky(t, Config{}, planes), 48*time.Hour/time.Duration(planes)+20*time.Minute)
	}
}

func TestEveryAcceptedRingGivesCover(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for accepted := 0; accepted < 100; {
		cfg := Config{
			AltitudeKm:      200 + 1800*random.Float64(),
			InclinationDeg:  new(40 * random.Float64()),
			MinElevationDeg: new(60 * random.Float64()),
			Overlap:         time.Duration(1+random.IntN(300)) * time.Second,
		}
		_, err := New(cfg, MinPlanes, 1)
		if err == nil {
			accepted++
			s := mustSky(t, cfg, 2+random.IntN(1+random.IntN(30)))
			checkRing(t, s, time.Hour)
			checkOutages(t, s, 0, time.Hour)
		}
	}
}

func TestShippedSkiesCoverTheirCells(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name               string
		overlap            time.Duration
		meanPass, tolerate float64 // in minutes
		inPlane            bool    // most changes of satellite need no move
	}{
		{"tidewater", 45 * time.Second, 7, 0.5, false},
		{"polar", 5 * time.Second, 10, 1, true},
		{"low", 45 * time.Second, 2.8, 0.2, true},
	} {
		s := shippedSky(t, c.name)
		checkPlan(t, s, c.overlap, 12*time.Hour)
		v := s.Survey(12 * time.Hour)
		near(t, c.name+"'s mean pass", v.Passes.Mean().Minutes(), c.meanPass, c.tolerate)
		if v.Gaps.Count > 0 || v.Isolated+v.Isolations.Count > 0 || v.InPlane > v.Windows.Count != c.inPlane || c.name == "low" && v.Passes.Most >= 3*time.Minute {
			t.Errorf("%s: gaps %+v, isolations %+v, %d in plane, moves %+v, passes %+v", c.name, v.Gaps, v.Isolations, v.InPlane, v.Windows, v.Passes)
		}
	}
}

func TestGapsAreWhereNoSatelliteIsInSight(t *testing.T) {
	s := mustSky(t, Config{Sky: "tidewater", Shells: []Shell{{Planes: 6, Satellites: 8, AltitudeKm: 780, InclinationDeg: new(53.0), Phasing: 1}}}, 6)
	for _, c := range s.Cells()[:3] {
		gaps, unserved := s.Gaps(c.ID, 0, 6*time.Hour), 0
		for at := time.Duration(0); at < 6*time.Hour; at += 19 * time.Second {
			highest := -90.0
			for n := range 48 {
				elevation, _ := look(s, Satellite{n / 8, n % 8}, c.Position, at)
				highest = max(highest, elevation)
			}
			listed := slices.ContainsFunc(gaps, func(g Span) bool { return g.From <= at && at < g.Until })
			if listed && highest > 20.01 || !listed && highest < 19.99 {
				t.Fatalf("at %v, %s sees a satellite at %.2f°; in a gap: %v", at, c.Name, highest, listed)
			}
			if listed {
				unserved++
			}
		}
		if unserved == 0 {
			t.Errorf("48 satellites always cover %s", c.Name)
		}
		for _, m := range s.CellMoves(c.ID, 0, 6*time.Hour) {
			if m.Closes <= m.Opens {
				t.Errorf("%+v crosses a gap", m)
			}
		}
	}
}

func TestFastSkyMovesEveryCellThreeTimes(t *testing.T) {
	t.Parallel()
	const run = 70 * time.Second
	for _, planes := range planeCounts {
		for cell, moves := range checkRing(t, mustSky(t, Config{Speed: 20}, planes), run) {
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
		if whole := s.Moves(start, start+time.Hour); len(whole) < 500 || !reflect.DeepEqual(pieces, whole) {
			t.Errorf("from %v: %d moves by the minute, %d by the hour", start, len(pieces), len(whole))
		}
	}
}

func TestAPlanesOwnMovesAreThoseOfTheWholeSky(t *testing.T) {
	t.Parallel()
	s := shippedSky(t, "tidewater")
	for _, span := range []time.Duration{time.Second, 6 * time.Minute, time.Hour} {
		for from := time.Hour; from < time.Hour+10*span; from += span {
			whole := s.Moves(from, from+span)
			for plane := 0; plane < s.Planes(); plane += 7 {
				want := slices.DeleteFunc(slices.Clone(whole), func(m Move) bool { return m.From != plane })
				if got := s.MovesFrom(plane, from, from+span); !slices.Equal(got, want) {
					t.Fatalf("plane %d has %v, want %v", plane, got, want)
				}
			}
		}
	}
}

func feedersInSight(s *Sky, plane int, at time.Duration) (found []Feeder) {
	for slot := range s.planes[plane].satellites {
		under := s.Under(Satellite{plane, slot}, at).vector()
		for i, station := range s.stationSites {
			if under.dot(station.up) >= s.planes[plane].feeder.cos {
				found = append(found, Feeder{Satellite{plane, slot}, i})
			}
		}
	}
	return found
}

func TestCrosslinksNeedRangeAndSight(t *testing.T) {
	for _, cfg := range []Config{{Sky: "tidewater"}, {CrosslinkKm: 20_000}} {
		s := mustSky(t, cfg, 40)
		states := map[bool]int{}
		for b := 1; b < 40; b++ {
			outages := s.CrosslinkOutages(b, 0, 0, time.Hour)
			for at := time.Duration(0); at < time.Hour; at += 97 * time.Second {
				nearestKm, n := math.Inf(1), s.planes[0].satellites
				for i := range n * n {
					cos := s.Under(Satellite{0, i / n}, at).vector().dot(s.Under(Satellite{b, i % n}, at).vector())
					nearestKm = min(nearestKm, 7151*math.Sqrt(2-2*cos))
				}
				want := nearestKm <= min(s.config.CrosslinkKm, 2*math.Sqrt(7151*7151-6451*6451))
				listed := slices.ContainsFunc(outages, func(o Span) bool { return o.From <= at && at < o.Until })
				if s.Crosslinked(0, b, at) != want || listed == want {
					t.Fatalf("%+v: planes 0 and %d are %.0f km apart at %v; in an outage: %v", cfg, b, nearestKm, at, listed)
				}
				states[want]++
			}
		}
		if states[true] < 50 || states[false] < 50 {
			t.Errorf("%+v: linked or not: %v", cfg, states)
		}
	}
}

func TestRelaysCountThePlanesOnTheWayDown(t *testing.T) {
	// Forty satellites 9° apart, each in range of its neighbours only, and a station that sees three of them.
	ring := Shell{Planes: 40, Satellites: 1, AltitudeKm: 780, InclinationDeg: new(0.0)}
	here := []Place{station("", 0, 0)}
	relays := mustSky(t, Config{Shells: []Shell{ring}, Cells: here, Stations: here, FeederElevationDeg: new(20.0), CrosslinkKm: 1200}, 40).Relays(0)
	if !slices.Equal(relays[:4], []int{0, 0, 1, 2}) || relays[20] != 19 || relays[39] != 0 {
		t.Errorf("relays are %v", relays)
	}
	relays = mustSky(t, Config{Shells: []Shell{ring}, Cells: here, Stations: here, FeederElevationDeg: new(20.0), CrosslinkKm: 1000}, 40).Relays(0)
	if !slices.Equal(relays[:3], []int{0, 0, -1}) {
		t.Errorf("out of range, relays are %v", relays)
	}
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
			inSight := feedersInSight(s, plane, at)
			if g, ok := s.Feeder(plane, at); ok == listed || ok != (len(inSight) > 0) || ok && !slices.Contains(inSight, g) {
				t.Fatalf("plane %d of %d at %v sees %v; its feeder is %v; in an outage: %v", plane, s.Planes(), at, inSight, g, listed)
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
		t.Logf("%d planes of %d satellites, %d stations: no feeder %.0f%% of the time", planes, s.planes[0].satellites, len(s.Stations()), 100*share)
		if share < 0.01 || share > 0.5 {
			t.Errorf("%d planes have no feeder %.0f%% of the time", planes, 100*share)
		}
	}
}

func TestTidewatersFeedersComeAndGo(t *testing.T) {
	near(t, "the share of time without a feeder", checkOutages(t, shippedSky(t, "tidewater"), 0, 2*time.Hour), 0.3, 0.15)
}

func TestPlanUsesTheWallClock(t *testing.T) {
	m := Move{Cell: 4, From: 0, To: 1, Opens: time.Second, Closes: time.Minute}
	want := session.Move{Cells: []session.Cell{4}, To: 8, OpensUnixMs: 1_001_000, ClosesUnixMs: 1_060_000}
	if got := m.Plan(8, time.Unix(1000, 0)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func BenchmarkAnHourOfPlan(b *testing.B) {
	for _, planes := range []int{40, 300} {
		b.Run(fmt.Sprint(planes), func(b *testing.B) {
			for b.Loop() {
				s := mustSky(b, Config{}, planes)
				s.Moves(0, time.Hour)
				s.Outages(0, time.Hour)
			}
		})
	}
}
