package orbit

import (
	"cmp"
	"fmt"
	"time"
)

// Config describes a constellation. The zero value is Tidewater's: a field that
// is left out takes its default. The angles are pointers because zero is a real angle.
type Config struct {
	// Start is the orbital epoch: the wall clock time of the sky's time zero (default: the start of 1970).
	Start time.Time `yaml:"start,omitempty"`
	// Speed is how many seconds the sky moves in one real second (default 1).
	Speed float64 `yaml:"speed,omitempty"`
	// AltitudeKm is the height of every orbit (default 780).
	AltitudeKm float64 `yaml:"altitude_km,omitempty"`
	// InclinationDeg is the tilt of every plane to the equator (default 4).
	InclinationDeg *float64 `yaml:"inclination_deg,omitempty"`
	// MinElevationDeg is how high a satellite must stand to serve a phone (default 20).
	MinElevationDeg *float64 `yaml:"min_elevation_deg,omitempty"`
	// FeederElevationDeg is how high it must stand to reach a gateway (default 12, or MinElevationDeg if less).
	FeederElevationDeg *float64 `yaml:"feeder_elevation_deg,omitempty"`
	// Overlap is the least time, before Speed shortens it, that two planes share a cell (default 45s).
	Overlap time.Duration `yaml:"overlap,omitempty"`
}

// settings is a Config with its defaults filled in.
type settings struct {
	start                                            time.Time
	speed, altitudeKm, overlapS                      float64
	inclinationDeg, elevationDeg, feederElevationDeg float64
}

// Validate reports the first thing wrong with c, whatever the number of planes.
func (c Config) Validate() error {
	_, err := New(c, minPlanes, 1)
	return err
}

func (c Config) settings() (settings, error) {
	s := settings{
		start:          c.Start,
		speed:          cmp.Or(c.Speed, 1),
		altitudeKm:     cmp.Or(c.AltitudeKm, 780),
		overlapS:       cmp.Or(c.Overlap.Seconds(), 45),
		inclinationDeg: orDefault(c.InclinationDeg, 4),
		elevationDeg:   orDefault(c.MinElevationDeg, 20),
	}
	s.feederElevationDeg = orDefault(c.FeederElevationDeg, min(12, s.elevationDeg))
	if s.start.IsZero() {
		s.start = time.Unix(0, 0)
	}
	return s, cmp.Or(
		within("the year of start", float64(s.start.UTC().Year()), 1970, 2200),
		within("speed", s.speed, 0.01, 1000),
		within("altitude_km", s.altitudeKm, 200, 2000),
		within("overlap, in seconds,", s.overlapS, 1, 600),
		within("inclination_deg", s.inclinationDeg, 0, 90),
		within("min_elevation_deg", s.elevationDeg, 0, 80),
		within("feeder_elevation_deg", s.feederElevationDeg, 0, s.elevationDeg),
	)
}

func orDefault(given *float64, otherwise float64) float64 {
	if given == nil {
		return otherwise
	}
	return *given
}

func within(name string, value, least, most float64) error {
	if value >= least && value <= most { // false for NaN
		return nil
	}
	return fmt.Errorf("orbit: %s is %v; it must be from %v to %v", name, value, least, most)
}
