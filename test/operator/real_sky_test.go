package operator

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// elements returns OMMs, as CSV, for three planes of twelve satellites and one that is in none.
func elements(epoch time.Time, firstNodeDeg int) string {
	text := "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,NORAD_CAT_ID,BSTAR\n"
	at := epoch.UTC().Format("2006-01-02T15:04:05.000000")
	for i := range 36 {
		text += fmt.Sprintf("BIRD-%d,%s,12.6,.0002,12,%d,0,%d,%d,.1E-4\n", i, at, (firstNodeDeg+i/12*120)%360, i%12*30+i/12*10, 100+i)
	}
	return text + "SPARE," + at + ",15,.0002,12,0,0,0,99,0\n"
}

func TestRealSatellitesAreFlownOverPackedCells(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	var grid strings.Builder
	grid.WriteString("lat,lon\n")
	for i := range 21_600 {
		fmt.Fprintf(&grid, "%.1f,%d\n", float64(i/360)/5-6, i%360)
	}
	ground := []string{"--cells", write(t, grid.String()), "--stations", write(t, "lat,lon\n0,0\n0,120\n0,240")}
	start := []string{"init", "--ground", "1", "--replicas", "1", "--port", fmt.Sprint(freePorts(t))}
	today := write(t, elements(time.Now(), 0))
	s.says(2, "more than 30 days from now", append(append(start, ground...), "--satellites", write(t, elements(time.Now().AddDate(0, -2, 0), 0)))...)
	s.says(2, `no satellite has "fish"`, append(append(start, ground...), "--satellites", today, "--named", "fish")...)
	var named strings.Builder
	named.WriteString("name,lat,lon\n")
	for i := range 30_000 {
		fmt.Fprintf(&named, "%x,0,0\n", sha256.Sum256(fmt.Append(nil, i)))
	}
	s.says(2, "may take 1200", append(append(start, ground...), "--satellites", today, "--cells", write(t, named.String()))...)
	s.says(0, "too few others share its orbit: SPARE (99)", append(append(start, ground...), "--satellites", today)...)
	s.up()
	eventually(t, func() error {
		for _, core := range []string{"plane-1", "plane-2", "plane-3"} {
			if len(s.moves(core)) == 0 {
				return errors.New(core + " has announced no move")
			}
		}
		return nil
	})

	first := s.topology().Orbit.Fleet[0].Satellites[0]
	s.says(0, "3 planes, 21600 cells", "sky", "set", "--satellites", write(t, elements(time.Now(), 120)), "--named", "bird")
	if now := s.topology().Orbit.Fleet[0].Satellites[0]; now.Catalog != first.Catalog || now.NodeDeg == first.NodeDeg {
		t.Errorf("plane 1 began with %+v, and now begins with %+v", first, now)
	}
	if !strings.Contains(read(t, filepath.Join(s.dir, "federation.yaml")), "packed_cells:") {
		t.Error("the file does not pack its cells")
	}
}
