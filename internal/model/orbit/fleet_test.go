package orbit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/sgp4"
)

func oneWeb(t testing.TB) (all []sgp4.Elements) {
	t.Helper()
	text, err := os.ReadFile("testdata/oneweb.tle")
	if err != nil {
		t.Fatal(err)
	}
	for lines := range slices.Chunk(strings.Split(strings.TrimSpace(string(text)), "\n"), 3) {
		e, err := sgp4.ParseTLE(lines[1], lines[2])
		if err != nil {
			t.Fatal(err)
		}
		e.Name = strings.TrimSpace(lines[0])
		all = append(all, e)
	}
	return all
}

// oneWebOver returns OneWeb from its epoch, over cells that lie at random all over the Earth.
func oneWebOver(t testing.TB, cells int) Config {
	t.Helper()
	planes, _, err := Group(oneWeb(t), nil)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(3, 4))
	places := []Place{cell("pole", 90, 0), cell("corner", -30, 180)}
	for len(places) < cells {
		places = append(places, cell("", math.Asin(2*random.Float64()-1)/degree, 360*random.Float64()-180))
	}
	c := Config{Fleet: planes, Stations: tidewaterStations}
	c.SetCells(places)
	c.Start = c.Epoch()
	return c
}

// trueKm returns where a satellite is in the Earth's own axes, from SGP4 with no table.
func trueKm(s *Sky, sat Satellite, at time.Duration) vector {
	e := s.Fleet()[sat.Plane].Satellites[sat.Slot]
	o, _ := sgp4.New(e)
	now := s.Start().Add(at)
	km, _ := o.Position(now.Sub(e.Epoch).Minutes())
	return vector{km[0], km[1], km[2]}.turned(math.Sincos(-sgp4.SiderealAngle(now)))
}

func elevationDeg(km vector, from Position) float64 {
	line := km.minus(from.site().km)
	return math.Asin(min(line.dot(from.vector())/line.length(), 1)) / degree
}

func trueKms(s *Sky, plane int, at time.Duration) (kms []vector) {
	for slot := range s.Fleet()[plane].Satellites {
		kms = append(kms, trueKm(s, Satellite{plane, slot}, at))
	}
	return kms
}

func highestDeg(kms []vector, from Position) float64 {
	highest := -90.0
	for _, km := range kms {
		highest = max(highest, elevationDeg(km, from))
	}
	return highest
}

func TestOneWebHasTwelvePlanes(t *testing.T) {
	planes, leftOut, err := Group(oneWeb(t), nil)
	if err != nil || len(planes) != 12 || len(leftOut) > 10 {
		t.Fatalf("%d planes, %d left out, %v", len(planes), len(leftOut), err)
	}
	for p, plane := range planes {
		near(t, fmt.Sprint("the size of plane ", p), float64(len(plane.Satellites)), 55, 6)
		for _, e := range plane.Satellites {
			near(t, e.Name+"'s node", e.NodeDeg, plane.Satellites[0].NodeDeg, 2)
		}
	}
}

func TestNewerElementsKeepThePlanesNumbers(t *testing.T) {
	present, _, _ := Group(oneWeb(t), nil)
	var newer []sgp4.Elements
	for _, e := range oneWeb(t) {
		e.NodeDeg = math.Mod(e.NodeDeg+100, 360) // by themselves, the planes would come in another order
		newer = append(newer, e)
	}
	joiner := newer[0]
	joiner.Catalog = 1
	newer = append(newer, joiner)
	for i := range 40 {
		stranger := joiner
		stranger.Catalog, stranger.InclinationDeg = 2+i, 53
		newer = append(newer, stranger)
	}
	planes, leftOut, err := Group(newer, present)
	if err != nil || len(planes) != len(present) || leftOut[len(leftOut)-1].Why.Error() != errNewPlane.Error() {
		t.Fatalf("%d planes, %v", len(planes), err)
	}
	catalogs := func(p ListedPlane) (numbers []int) {
		for _, e := range p.Satellites {
			numbers = append(numbers, e.Catalog)
		}
		return slices.Sorted(slices.Values(numbers))
	}
	for p := range planes {
		want := catalogs(present[p])
		if slices.Contains(want, newer[0].Catalog) {
			want = slices.Insert(want, 0, joiner.Catalog)
		}
		if got := catalogs(planes[p]); !slices.Equal(got, want) {
			t.Errorf("plane %d has %v, want %v", p, got, want)
		}
	}
	if _, _, err := Group(present[1].Satellites, present); !strings.Contains(fmt.Sprint(err), "plane 1 would have none") {
		t.Errorf("with one plane's satellites: %v", err)
	}
}

// The figures are Skyfield's for ONEWEB-0012, so they check the frames and the ellipsoid too.
func TestASatelliteIsWhereAnotherProgramPutsIt(t *testing.T) {
	c := oneWebOver(t, 2)
	c.Start = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)
	s := mustSky(t, c, 12)
	var sat Satellite
	for p, plane := range c.Fleet {
		if slot := slices.IndexFunc(plane.Satellites, func(e sgp4.Elements) bool { return e.Catalog == 44057 }); slot >= 0 {
			sat = Satellite{p, slot}
		}
	}
	under := s.Under(sat, 0)
	near(t, "the latitude", under.LatDeg, -81.1628, 0.005)
	near(t, "the longitude", under.LonDeg, -106.1078, 0.005)
	near(t, "the elevation", elevationDeg(trueKm(s, sat, 0), Position{-89, -101}), 48.010, 0.01)
}

func TestRealPassesRiseAndSetAtTheLeastElevation(t *testing.T) {
	t.Parallel()
	s := mustSky(t, oneWebOver(t, 60), 12)
	for _, c := range s.Cells() {
		passes := s.Passes(c.ID, 0, 5*time.Hour)
		if gaps := gapsOf(passes, 0, 5*time.Hour); gaps != nil {
			t.Fatalf("%+v has the gaps %v", c, gaps)
		}
		for _, p := range passes {
			near(t, "the elevation at rising", elevationDeg(trueKm(s, p.Satellite, p.Rises), c.Position), 20, 0.002)
			near(t, "the elevation at setting", elevationDeg(trueKm(s, p.Satellite, p.Sets), c.Position), 20, 0.002)
			if middle := elevationDeg(trueKm(s, p.Satellite, (p.Rises+p.Sets)/2), c.Position); middle <= 20 || p.From < p.Rises || p.Until > p.Sets {
				t.Fatalf("%+v has %+v, at %v° in the middle", c, p, middle)
			}
		}
	}
}

// This looks at every satellite, so it fails if the tiles' lists lack one.
func TestTheSatelliteThatIsChosenSetsLast(t *testing.T) {
	t.Parallel()
	c := oneWebOver(t, 1000)
	c.MinElevationDeg = new(55.0) // there are gaps
	s := mustSky(t, c, 12)
	gaps := 0
	for at := 29 * time.Second; at < 2*time.Hour; at += 899 * time.Second {
		var sats []Satellite
		var kms []vector
		for p := range s.Planes() {
			for slot, km := range trueKms(s, p, at) {
				sats, kms = append(sats, Satellite{p, slot}), append(kms, km)
			}
		}
		for _, c := range s.Cells() {
			best, found := s.motion.lastToSet(new(c.site()), at.Seconds(), 0, 0, 12)
			if !found {
				gaps++
			}
			for i, km := range kms {
				if elevationDeg(km, c.Position) > 55.002 && (!found || elevationDeg(trueKm(s, sats[i], s.realTime(best.sets)), c.Position) > 55.002) {
					t.Fatalf("at %v, %+v got %+v, and %+v sets later", at, c, best, sats[i])
				}
			}
		}
	}
	if gaps == 0 || gaps > 6000 {
		t.Errorf("%d looks of 8,000 found no satellite", gaps)
	}
}

func TestARealPlanesOwnMovesAreThoseOfTheWholeSky(t *testing.T) {
	t.Parallel()
	s := mustSky(t, oneWebOver(t, 1000), 12)
	for _, span := range []time.Duration{time.Second, 6 * time.Minute} {
		for from := time.Hour - 3*span; from < time.Hour+3*span; from += span {
			whole := s.Moves(from, from+span)
			for plane := range s.Planes() {
				want := slices.DeleteFunc(slices.Clone(whole), func(m Move) bool { return m.From != plane })
				if got := s.MovesFrom(plane, from, from+span); !slices.Equal(got, want) || span > time.Second && len(got) == 0 {
					t.Fatalf("plane %d has %v, want %v", plane, got, want)
				}
			}
		}
	}
}

func TestRealLinksAreOutWhenNothingIsInReach(t *testing.T) {
	t.Parallel()
	c := oneWebOver(t, 2)
	c.Stations, c.CrosslinkKm = tidewaterStations[:1], 250
	s := mustSky(t, c, 12)
	const span = 12 * time.Hour
	feeder, crosslink := s.PlaneOutages(3, 0, span), s.CrosslinkOutages(3, 8, 0, span)
	seen := map[string]bool{}
	for at := time.Duration(0); at < span; at += 97 * time.Second {
		covers := func(s Span) bool { return s.From <= at && at < s.Until }
		own, nearestKm := trueKms(s, 3, at), math.Inf(1)
		for _, other := range trueKms(s, 8, at) {
			for _, km := range own {
				nearestKm = min(nearestKm, km.minus(other).length())
			}
		}
		highest := highestDeg(own, s.Stations()[0].Position)
		unfed, parted := slices.ContainsFunc(feeder, covers), slices.ContainsFunc(crosslink, covers)
		if unfed && highest > 12.01 || !unfed && highest < 11.99 || parted && nearestKm < 245 || !parted && nearestKm > 255 {
			t.Fatalf("at %v, the feeder is at %v°, out: %v; the crosslink is %v km, out: %v", at, highest, unfed, nearestKm, parted)
		}
		seen[fmt.Sprint("unfed ", unfed)], seen[fmt.Sprint("parted ", parted)] = true, true
	}
	if len(seen) != 4 {
		t.Errorf("only these were seen: %v", seen)
	}
}

func TestAFallenSatelliteServesNobody(t *testing.T) {
	c := oneWebOver(t, 50)
	for i := range c.Fleet[0].Satellites {
		e := &c.Fleet[0].Satellites[i]
		e.MeanMotion, e.Drag = 16.1, 0.01
	}
	s := mustSky(t, c, 12)
	const later = 20 * 24 * time.Hour
	moves := s.Moves(later, later+time.Hour)
	_, fed := s.Feeder(0, later)
	if fed || len(moves) == 0 || slices.ContainsFunc(moves, func(m Move) bool { return m.From == 0 || m.To == 0 }) {
		t.Errorf("fed: %v; moves: %v", fed, moves)
	}
}

func TestTheLargestSkyFitsInAFileAndComesBackTheSame(t *testing.T) {
	t.Parallel()
	c := oneWebOver(t, 2)
	grid := make([]Place, MaxCells)
	for i := range grid {
		grid[i] = Place{Name: fmt.Sprint("Cell ", i), LatDeg: new(float64(i/500)*0.1234 - 30), LonDeg: new(float64(i%500)*0.4321 - 100), Weight: i % 7}
	}
	c.SetCells(grid)
	text, err := yamlfile.Encode(c)
	if err != nil {
		t.Fatal(err)
	}
	var again Config
	if err := yamlfile.Decode("orbit", text, &again, func() error { return nil }); err != nil || !reflect.DeepEqual(again, c) {
		t.Fatalf("the sky changed on its way through %d bytes: %v", len(text), err)
	}
	cells := mustSky(t, again, 12).Cells()
	for i, p := range grid {
		if got := cells[i]; got.Name != p.Name || got.Weight != max(p.Weight, 1) || math.Hypot(got.LatDeg-*p.LatDeg, got.LonDeg-*p.LonDeg) > 0.00071 {
			t.Fatalf("cell %d is %+v", i, got)
		}
	}
}

func TestBadFleetsAndCellsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Config){
		"is listed twice":                func(c *Config) { c.Fleet[1] = c.Fleet[0] },
		"plane 3: the number of sat":     func(c *Config) { c.Fleet[2].Satellites = nil },
		"not nearly a circle":            func(c *Config) { c.Fleet[0].Satellites[0].MeanMotion = 1 },
		"the eccentricity is NaN":        func(c *Config) { c.Fleet[0].Satellites[0].Eccentricity = math.NaN() },
		"the sky has 11 planes":          func(c *Config) { c.Fleet = c.Fleet[1:] },
		"only one of `shells`":           func(c *Config) { c.Shells = shipped["low"].Shells },
		"packed_cells is damaged":        func(c *Config) { c.Cells, c.PackedCells = nil, pack(c.Cells)[:20] },
		"lists 20002, and may list 2000": func(c *Config) { c.Cells = slices.Repeat(c.Cells, 10_001) },
	} {
		c := oneWebOver(t, 2)
		spoil(&c)
		if _, err := New(c, 12, 1); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func BenchmarkADayOfOneWebOverTheMostCells(b *testing.B) {
	c := oneWebOver(b, MaxCells)
	for b.Loop() {
		b.ReportMetric(float64(mustSky(b, c, 12).Survey(24*time.Hour).Passes.Count), "passes")
	}
}
