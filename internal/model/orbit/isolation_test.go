package orbit

import (
	"slices"
	"testing"
	"time"
)

// shortSighted is a sky in which some passes begin or end out of the station's sight, for seconds.
func shortSighted(crosslinkKm float64) Config {
	return Config{
		Shells:      []Shell{{Planes: 40, Satellites: 9, AltitudeKm: 780, InclinationDeg: new(53.0), Phasing: 14, NodeDeg: -0.175479, AnomalyDeg: 2.512406}},
		CrosslinkKm: crosslinkKm,
		Cells:       []Place{{LatDeg: new(29.3), LonDeg: new(-94.8)}},
		Stations:    []Place{{LatDeg: new(29.8), LonDeg: new(-100.4)}},
	}
}

func TestASurveyFindsAnIsolationBetweenTwoLooks(t *testing.T) {
	v := mustSky(t, shortSighted(1), 40).Survey(24 * time.Hour)
	if v.Isolated != 0 || v.Isolations.Count == 0 || v.Isolations.Most >= time.Minute {
		t.Errorf("%d looks found no path, and the isolations are %+v", v.Isolated, v.Isolations)
	}
}

func TestIsolationsAreWhenNoRelayLeadsDown(t *testing.T) {
	const span = 20 * time.Minute
	s := mustSky(t, shortSighted(150), 40)
	var spans [][]Span
	for plane := range 10 {
		spans = append(spans, s.Isolations(4*plane, 0, span))
	}
	var isolated, relayed int
	for at := time.Duration(0); at < span; at += 7 * time.Second {
		relays := s.Relays(at)
		for plane := range spans {
			n := relays[4*plane]
			if listed := slices.ContainsFunc(spans[plane], func(i Span) bool { return i.From <= at && at < i.Until }); listed != (n < 0) {
				t.Fatalf("at %v plane %d has %d relays, and its isolations are %v", at, 4*plane, n, spans[plane])
			}
			if n < 0 {
				isolated++
			} else if n > 1 {
				relayed++
			}
		}
	}
	if isolated == 0 || relayed == 0 {
		t.Errorf("%d looks found no path, and %d one of several relays", isolated, relayed)
	}
}
