package sgp4

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"
)

func lines(t *testing.T, name string) []string {
	t.Helper()
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(text)), "\n")
}

// verificationOrbits returns the published cases by catalogue number, with nil for those in deep space.
func verificationOrbits(t *testing.T) map[int]*Orbit {
	orbits := map[int]*Orbit{}
	all := lines(t, "SGP4-VER.TLE")
	for i, line := range all {
		if !strings.HasPrefix(line, "1 ") || strings.HasPrefix(line, "1 3333") { // 33333 to 33335 were edited without their checksums
			continue
		}
		e, err := ParseTLE(line[:tleColumns], all[i+1][:tleColumns])
		if err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		orbits[e.Catalog], err = New(e)
		if err != nil && !errors.Is(err, ErrDeepSpace) {
			t.Fatal(err)
		}
	}
	return orbits
}

func TestPositionsAreThePublishedOnes(t *testing.T) {
	orbits := verificationOrbits(t)
	var catalog int
	var worstKm float64
	compared := map[int]int{}
	for _, line := range lines(t, "positions.txt") {
		if number, isTitle := strings.CutSuffix(line, " xx"); isTitle {
			catalog = int(decimal(number))
			continue
		}
		var minutes, x, y, z float64
		if _, err := fmt.Sscan(line, &minutes, &x, &y, &z); err != nil {
			t.Fatal(err)
		}
		got, flying := orbits[catalog].Position(minutes)
		offKm := math.Hypot(math.Hypot(got[0]-x, got[1]-y), got[2]-z)
		if !flying || !(offKm < 1e-6) {
			t.Errorf("satellite %d after %v minutes is %g km off; flying: %v", catalog, minutes, offKm, flying)
		}
		worstKm = max(worstKm, offKm)
		compared[catalog]++
	}
	for catalog, o := range orbits {
		if (o != nil) != (compared[catalog] > 0) {
			t.Errorf("satellite %d has %d positions to compare; taken as near the Earth: %v", catalog, compared[catalog], o != nil)
		}
	}
	t.Logf("positions by satellite: %v; the worst is %.3f mm off", compared, worstKm*1e6)
}

// The published positions of these cases end at the step before, where the reference program reports an error.
func TestSatellitesDecayWhenThePublishedOnesDo(t *testing.T) {
	orbits := verificationOrbits(t)
	for catalog, minutes := range map[int]float64{22312: 494.2028672, 28350: 1560, 28872: 55, 29141: 440} {
		if _, flying := orbits[catalog].Position(minutes); flying {
			t.Errorf("satellite %d still flies after %v minutes", catalog, minutes)
		}
	}
}

func TestSiderealAngle(t *testing.T) {
	got := SiderealAngle(time.Date(1992, 8, 20, 12, 14, 0, 0, time.UTC)) / degree
	if math.Abs(math.Remainder(got-152.578787810, 360)) > 1e-6 {
		t.Errorf("got %v°", got)
	}
}

func TestTLEsAreReadByTheirColumns(t *testing.T) {
	const first, second = "1 44057U 19010A   27002.21321212  .00000038  00000+0  65760-4 0  9994", "2 44057  87.9142 189.3295 0001641 110.1329 249.9979 13.16595181377757"
	got, err := ParseTLE(first, second)
	want := Elements{"", 44057, time.Date(2027, 1, 2, 5, 7, 1, 527168000, time.UTC), 13.16595181, 0.0001641, 87.9142, 189.3295, 110.1329, 249.9979, 0.6576e-4}
	if err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
	// Each change but the first keeps the checksum.
	for change, want := range map[[2]string]string{
		{"87.9142", "87.9143"}:     "second line fails its checksum",
		{"  87.9142", " 87.9142"}:  "has 68 columns",
		{"  87.9142", " 87.9142 "}: "fields in their columns",
		{"2 44057", "2 44075"}:     "its second of 44075",
		{"0  9994", "4  9954"}:     `ephemeris type is "4"`,
		{"27002.", "07400."}:       "day 400",
		{"44057", "J8057"}:         "Catalog:188057",
		{" 65760-4", "-65660-4"}:   "Drag:-6.566e-05",
	} {
		e, err := ParseTLE(strings.Replace(first, change[0], change[1], 1), strings.Replace(second, change[0], change[1], 1))
		if got := fmt.Sprintf("%+v %v", e, err); !strings.Contains(got, want) {
			t.Errorf("with %q: got %s, want %s", change[1], got, want)
		}
	}
}
