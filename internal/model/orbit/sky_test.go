package orbit

import (
	"math"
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

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if !(math.Abs(got-want) <= tolerance) {
		t.Errorf("%s is %v, want %v ± %v", what, got, want, tolerance)
	}
}

func TestPeriodFollowsKepler(t *testing.T) {
	for altitudeKm, minutes := range map[float64]float64{420: 92.82, 780: 100.30, 1414: 113.93} {
		s := mustSky(t, Config{AltitudeKm: altitudeKm, MinElevationDeg: new(10.0)}, 40)
		near(t, "the period in minutes", s.Period().Minutes(), minutes, 0.01)

		// One orbit later the satellite is back, and the Earth has turned under it.
		before, after := s.Satellite(7, time.Hour), s.Satellite(7, time.Hour+s.Period())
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

	s := mustSky(t, Config{InclinationDeg: new(0.0)}, 40)
	near(t, "the footprint", s.FootprintDeg()*degree, footprint, 1e-9)
	place := Position{0, 30}
	mid := s.abeam(50, 30*degree)
	rises, sets := s.pass(50, place, s.reach, mid)
	near(t, "the pass in seconds", sets-rises, wantPass, 0.1)
	for _, c := range []struct{ at, elevationDeg, rangeKm float64 }{{rises, 20, wantRange}, {mid, 90, h}, {sets, 20, wantRange}} {
		elevationDeg, rangeKm := s.Look(10, place, s.realTime(c.at))
		near(t, "the elevation", elevationDeg, c.elevationDeg, 0.001)
		near(t, "the slant range", rangeKm, c.rangeKm, 0.01)
	}
}

func TestTidewaterPassesLastAboutSevenMinutes(t *testing.T) {
	s := mustSky(t, Config{}, 40)
	shortest, longest, sum, count := time.Hour, time.Duration(0), time.Duration(0), 0
	for _, c := range s.columns {
		for turn := range 50 {
			rises, sets := s.cover(c, turn)
			shortest, longest, sum, count = min(shortest, sets-rises), max(longest, sets-rises), sum+sets-rises, count+1
		}
	}
	mean := sum / time.Duration(count)
	t.Logf("passes: %v to %v, mean %v; turn %v", shortest, longest, mean, s.Turn())
	near(t, "the shortest pass in minutes", shortest.Minutes(), 7, 1)
	near(t, "the longest pass in minutes", longest.Minutes(), 7, 1)
}

// The ring must be the Walker pattern i:T/P/F with F = -1 - T/P, here built from its definition.
func TestRingIsAWalkerDelta(t *testing.T) {
	for _, planes := range []int{2, 3, 5, 13, 40} {
		s := mustSky(t, Config{}, planes)
		total := planes * s.perPlane
		phasing := ((-1-s.perPlane)%planes + planes) % planes
		const at = 5000.0
		for plane := range planes {
			for slot := range s.perPlane {
				node := 2 * math.Pi * float64(plane) / float64(planes)
				u := s.firstLongitude + 2*math.Pi*(float64(slot*planes+phasing*plane)/float64(total)+at/s.Period().Seconds())
				want := Position{
					math.Asin(math.Sin(4*degree)*math.Sin(u)) / degree,
					(node + math.Atan2(math.Cos(4*degree)*math.Sin(u), math.Cos(u)) - 2*math.Pi*at/86164.09) / degree,
				}
				_, rangeKm := s.Look(plane, want, at*time.Second)
				near(t, "the range from under a Walker slot", rangeKm, 780, 0.001)
			}
		}
	}
}

func TestFootprintStaysOverTheCells(t *testing.T) {
	s := mustSky(t, Config{}, 5)
	for at := time.Duration(0); at < 3*time.Hour; at += time.Minute {
		for plane := range s.Planes() {
			near(t, "the longitude", s.Satellite(plane, at).LonDeg, westEndDeg+45, 45.1)
		}
	}
}

func TestGroundLiesInTheBand(t *testing.T) {
	s := mustSky(t, Config{}, 40)
	kinds, places := map[CellKind]int{}, map[[2]int]bool{}
	for i, c := range s.Cells() {
		kinds[c.Kind]++
		places[[2]int{int(math.Round(c.LatDeg * 10)), int(math.Round(c.LonDeg * 10))}] = true
		if int(c.ID) != i || c.Weight < 1 || math.Abs(c.LatDeg) > bandDeg || math.Abs(c.LonDeg) > 180 {
			t.Errorf("cell %d is %+v", i, c)
		}
	}
	if len(kinds) != 3 || len(places) != len(s.Cells()) {
		t.Errorf("%d cells are in %d places, of kinds %v", len(s.Cells()), len(places), kinds)
	}
	grounds := map[int]bool{}
	for _, g := range s.Gateways() {
		grounds[g.Ground] = true
		near(t, g.Name, g.LatDeg, 0, bandDeg)
	}
	if len(grounds) != 6 {
		t.Errorf("gateways reach ground cores %v, want all six", grounds)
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
		"{overlap: 5m}":                 "cannot keep cells",
	} {
		var cfg Config
		if err := yamlfile.Decode("orbit", []byte(text), &cfg, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		if err := cfg.Validate(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestConfigSurvivesSaving(t *testing.T) {
	for _, cfg := range []Config{{}, {Start: time.Unix(1800000000, 0), Speed: 20, InclinationDeg: new(0.0), Overlap: time.Minute}} {
		text, err := yamlfile.Encode(cfg)
		if err != nil {
			t.Fatal(err)
		}
		var again Config
		if err := yamlfile.Decode("orbit", text, &again, func() error { return nil }); err != nil {
			t.Fatal(err)
		}
		a, b := mustSky(t, cfg, 3), mustSky(t, again, 3)
		if !a.Start().Equal(b.Start()) || a.Satellite(1, time.Hour) != b.Satellite(1, time.Hour) {
			t.Errorf("the sky changed on its way through:\n%s", text)
		}
	}
}

func TestTooFewOrTooManyCores(t *testing.T) {
	for _, c := range [][2]int{{1, 1}, {0, 1}, {2, 0}, {maxPlanes + 1, 1}} {
		if _, err := New(Config{}, c[0], c[1]); err == nil {
			t.Errorf("%d planes and %d ground cores were accepted", c[0], c[1])
		}
	}
}
