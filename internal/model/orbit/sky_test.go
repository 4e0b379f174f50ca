package orbit

import (
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"baton/internal/base/yamlfile"
)

func mustSky(t testing.TB, cfg Config, planes int) *Sky {
	t.Helper()
	s, err := New(cfg, planes, 6)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func shippedSky(t testing.TB, name string) *Sky {
	t.Helper()
	return mustSky(t, Config{Sky: name}, Config{Sky: name}.Planes())
}

// look returns the elevation and slant range of a satellite from a place.
func look(s *Sky, sat Satellite, from Position, at time.Duration) (elevationDeg, rangeKm float64) {
	radiusKm := s.planes[sat.Plane].radiusKm
	along := radiusKm * s.Under(sat, at).vector().dot(from.vector())
	rangeKm = math.Sqrt(radiusKm*radiusKm + earthRadiusKm*earthRadiusKm - 2*earthRadiusKm*along)
	return math.Asin(min(1, (along-earthRadiusKm)/rangeKm)) / degree, rangeKm
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %v, want %v ± %v", what, got, want, tolerance)
	}
}

func TestPeriodFollowsKepler(t *testing.T) {
	for altitudeKm, minutes := range map[float64]float64{420: 92.82, 780: 100.30, 1414: 113.93} {
		s := mustSky(t, Config{AltitudeKm: altitudeKm, MinElevationDeg: new(10.0)}, 40)
		near(t, "the period in minutes", s.Period(7).Minutes(), minutes, 0.01)

		// One orbit later the satellite is back, and the Earth has turned under it.
		before, after := s.Under(Satellite{Plane: 7}, time.Hour), s.Under(Satellite{Plane: 7}, time.Hour+s.Period(7))
		near(t, "the latitude", after.LatDeg, before.LatDeg, 1e-6)
		near(t, "the drift west", math.Remainder(before.LonDeg-after.LonDeg, 360), 360*minutes/1436.07, 0.01)
	}
}

func TestOverheadPassAndSlantRange(t *testing.T) {
	const r, h, elevation = 6371.0, 780.0, 20 * math.Pi / 180
	nadirAngle := math.Asin(r / (r + h) * math.Cos(elevation))
	footprint := math.Pi/2 - elevation - nadirAngle
	wantPass := footprint / math.Pi / (1/(100.30*60) - 1/86164.1)
	wantRange := math.Sqrt(math.Pow(r*math.Sin(elevation), 2)+2*r*h+h*h) - r*math.Sin(elevation)

	place := Position{0, 30}
	s := mustSky(t, Config{InclinationDeg: new(0.0), Cells: []Place{cell("", 0, 30)}}, 40)
	near(t, "the footprint", s.FootprintDeg(0)*degree, footprint, 1e-9)
	p := s.Passes(0, time.Hour, time.Hour)[0]
	near(t, "the pass in seconds", (p.Sets - p.Rises).Seconds(), wantPass, 0.1)
	for at, want := range map[time.Duration][2]float64{p.Rises: {20, wantRange}, (p.Rises + p.Sets) / 2: {90, h}, p.Sets: {20, wantRange}} {
		elevationDeg, rangeKm := look(s, p.Satellite, place, at)
		near(t, "the elevation", elevationDeg, want[0], 0.001)
		near(t, "the slant range", rangeKm, want[1], 0.01)
	}
}

func TestTheRingsPassesLastAboutSevenMinutes(t *testing.T) {
	passes := mustSky(t, Config{}, 40).Survey(4 * time.Hour).Passes
	near(t, "the shortest pass in minutes", passes.Least.Minutes(), 7, 1)
	near(t, "the longest pass in minutes", passes.Most.Minutes(), 7, 1)
}

// The positions here are built from the definition of the pattern i:T/P/F.
func TestShellsAreWalkerPatterns(t *testing.T) {
	shells := []Shell{
		{Planes: 5, Satellites: 7, AltitudeKm: 550, InclinationDeg: new(53.0), Phasing: 3, NodeDeg: 20, AnomalyDeg: -10},
		{Planes: 6, Satellites: 11, AltitudeKm: 1200, InclinationDeg: new(97.6), Phasing: 1, SpacingDeg: 30},
	}
	s := mustSky(t, Config{Sky: "polar", Shells: shells}, 11)
	const at = 5000.0
	for i, shell := range shells {
		tilt, spacingDeg := *shell.InclinationDeg*degree, []float64{72, 30}[i]
		for n := range shell.Planes * shell.Satellites {
			plane, slot := n/shell.Satellites, n%shell.Satellites
			sat := Satellite{5*i + plane, slot}
			node := (shell.NodeDeg + spacingDeg*float64(plane)) * degree
			u := shell.AnomalyDeg*degree + 2*math.Pi*(float64(slot*shell.Planes+shell.Phasing*plane)/float64(shell.Planes*shell.Satellites)+at/s.Period(sat.Plane).Seconds())
			want := Position{
				math.Asin(math.Sin(tilt)*math.Sin(u)) / degree,
				(node + math.Atan2(math.Cos(tilt)*math.Sin(u), math.Cos(u)) - 2*math.Pi*at/86164.09) / degree,
			}
			_, rangeKm := look(s, sat, want, at*time.Second)
			near(t, "the range from under a Walker slot", rangeKm, shell.AltitudeKm, 0.001)
		}
	}
}

// Federations of the first release have phones that name the ring's cells. These figures are that release's.
func TestTheRingIsWhereItAlwaysWas(t *testing.T) {
	for _, c := range []struct {
		planes, stations int
		satellite, cell  Position // of plane 1, and cell 13
	}{
		{2, 1, Position{0.3416, -19.9316}, Position{-1.8500, -42.6000}},
		{3, 1, Position{-2.8810, -29.0133}, Position{-0.0345, -25.7143}},
		{5, 3, Position{-1.5556, 34.1065}, Position{1.3000, 11.4000}},
		{13, 5, Position{3.5430, 130.3447}, Position{2.1903, 108.4615}},
		{40, 10, Position{2.3726, 137.6232}, Position{2.9977, -65.1000}},
	} {
		s := mustSky(t, Config{}, c.planes)
		nearestKm := math.Inf(1)
		for slot := range s.planes[1].satellites {
			_, rangeKm := look(s, Satellite{1, slot}, c.satellite, time.Hour)
			nearestKm = min(nearestKm, rangeKm)
		}
		near(t, "the range from under the satellite", nearestKm, 780, 0.001)
		near(t, "the cell's latitude", s.Cells()[13].LatDeg, c.cell.LatDeg, 0.001)
		near(t, "the cell's longitude", s.Cells()[13].LonDeg, c.cell.LonDeg, 0.001)
		near(t, "the stations", float64(len(s.Stations())), float64(c.stations), 0)
	}
}

func TestGroundLiesInTheBand(t *testing.T) {
	s := mustSky(t, Config{}, 40)
	kinds, places := map[int]int{}, map[[2]int]bool{}
	for i, c := range s.Cells() {
		kinds[c.Weight]++
		places[[2]int{int(math.Round(c.LatDeg * 10)), int(math.Round(c.LonDeg * 10))}] = true
		if int(c.ID) != i || c.Weight < 1 || math.Abs(c.LatDeg) > bandDeg || math.Abs(c.LonDeg) > 180 {
			t.Errorf("cell %d is %+v", i, c)
		}
	}
	if len(kinds) != 3 || len(places) != len(s.Cells()) {
		t.Errorf("%d cells are in %d places, of kinds %v", len(s.Cells()), len(places), kinds)
	}
	grounds := map[int]bool{}
	for _, g := range s.Stations() {
		grounds[g.Ground] = true
		near(t, g.Name, g.LatDeg, 0, bandDeg)
	}
	if len(grounds) != 6 {
		t.Errorf("stations reach ground cores %v, want all six", grounds)
	}
}

func TestConfigFromYAML(t *testing.T) {
	for text, want := range map[string]string{
		"{}": "",
		"{speed: 20, start: 2027-01-01T00:00:00Z}":                       "",
		"{inclination_deg: 0, min_elevation_deg: 0}":                     "",
		"{altitude_km: 2000, inclination_deg: 15, min_elevation_deg: 5}": "",
		"{speed: -1}":                   "speed is -1",
		"{speed: .nan}":                 "speed is NaN",
		"{altitude_km: 36000}":          "altitude_km is 36000",
		"{overlap: -5s}":                "overlap",
		"{start: 1066-10-14T00:00:00Z}": "start",
		"{feeder_elevation_deg: 30}":    "feeder_elevation_deg is 30",
		"{inclination_deg: 53}":         "cannot keep cells",
		"{inclination_deg: 90}":         "cannot keep cells",
		"{min_elevation_deg: 60}":       "cannot keep cells",
		"{sky: mars}":                   "there are low, polar, ring, tidewater",
		"{sky: polar}":                  "the sky has 6 planes, and the federation has 2",
		"{sky: low, altitude_km: 500}":  "shape only the ring",
		"{shells: [{planes: 2, satellites: 9, altitude_km: 500}]}":                                            "shell 1: it needs inclination_deg",
		"{shells: [{planes: 2, satellites: 9, altitude_km: 500, inclination_deg: 97}]}":                       "needs `cells` and `stations`",
		"{sky: low, shells: [{planes: 2, satellites: 9, altitude_km: 500, inclination_deg: 97}]}":             "",
		"{sky: low, shells: [{planes: 2, satellites: 9, altitude_km: 500, inclination_deg: 97, phasing: 2}]}": "phasing is 2",
		"{cells: [{name: Oslo, lat: 60, lon: 11}]}":                                                           `"Oslo" is at latitude 60, and no satellite serves beyond 17.2`,
		"{cells: [{lat: 0}]}":                       "needs `lat` and `lon`",
		"{stations: [{lat: 0, lon: 0, ground: 3}]}": "the ground core is 3",
		"{overlap: 5m}":                             "cannot keep cells",
	} {
		var cfg Config
		if err := yamlfile.Decode("orbit", []byte(text), &cfg, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		_, err := New(cfg, 2, 2)
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestConfigSurvivesSaving(t *testing.T) {
	for _, cfg := range []Config{{}, {Start: time.Unix(1800000000, 0), Speed: 20, InclinationDeg: new(0.0), Overlap: time.Minute},
		{Shells: []Shell{{Planes: 3, Satellites: 30, AltitudeKm: 1200, InclinationDeg: new(0.0)}}, Cells: []Place{cell("null island", 0, 0)}, Stations: ringStations}} {
		text, err := yamlfile.Encode(cfg)
		if err != nil {
			t.Fatal(err)
		}
		var again Config
		if err := yamlfile.Decode("orbit", text, &again, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		a, b := mustSky(t, cfg, 3), mustSky(t, again, 3)
		if !a.Start().Equal(b.Start()) || !reflect.DeepEqual(a.Moves(0, time.Hour), b.Moves(0, time.Hour)) {
			t.Errorf("the sky changed on its way through:\n%s", text)
		}
	}
}

func TestTooFewOrTooManyCores(t *testing.T) {
	for _, c := range [][2]int{{1, 1}, {0, 1}, {2, 0}, {MaxPlanes + 1, 1}} {
		if _, err := New(Config{}, c[0], c[1]); err == nil {
			t.Errorf("%d planes and %d ground cores were accepted", c[0], c[1])
		}
	}
}
