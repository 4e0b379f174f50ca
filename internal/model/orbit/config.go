package orbit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
)

// Limits of a sky.
const (
	MaxCells       = 250_000
	MaxFleet       = 2000 // satellites with their own elements
	MaxStations    = 1000
	MaxWeight      = 1_000_000_000
	maxSatellites  = 1000   // in one plane of a shell
	maxListedCells = 20_000 // more are packed
)

// Config describes a constellation and the ground under it. The zero value is the
// ring: a field that is left out takes its default. Angles that may be zero are pointers.
type Config struct {
	// Sky names a shipped sky, which gives the defaults of the other fields.
	Sky string `yaml:"sky,omitempty"`
	// Start is the orbital epoch: the wall clock time of the sky's time zero (default: the start of 1970).
	Start time.Time `yaml:"start,omitempty"`
	// Speed is how many seconds the sky moves in one real second (default 1).
	Speed float64 `yaml:"speed,omitempty"`
	// Shells take the federation's planes in order. Without any, the planes form the ring.
	Shells []Shell `yaml:"shells,omitempty"`
	// Fleet takes the place of Shells: it lists each plane's real satellites. See Group.
	Fleet []ListedPlane `yaml:"planes,omitempty"`
	// AltitudeKm (default 780) and InclinationDeg (default 4) shape the ring.
	AltitudeKm     float64  `yaml:"altitude_km,omitempty"`
	InclinationDeg *float64 `yaml:"inclination_deg,omitempty"`
	// MinElevationDeg is how high a satellite must stand to serve a phone (default 20).
	MinElevationDeg *float64 `yaml:"min_elevation_deg,omitempty"`
	// FeederElevationDeg is how high it must stand to reach a station (default 12, or MinElevationDeg if less).
	FeederElevationDeg *float64 `yaml:"feeder_elevation_deg,omitempty"`
	// CrosslinkKm is the range of a crosslink (default: every two planes always have one).
	CrosslinkKm float64 `yaml:"crosslink_km,omitempty" number:"large"`
	// Overlap is how long, before Speed shortens it, two satellites should share a cell (default 45s).
	Overlap  time.Duration `yaml:"overlap,omitempty"`
	Cells    []Place       `yaml:"cells,omitempty"`
	Stations []Place       `yaml:"stations,omitempty"`
	// PackedCells takes the place of Cells when they are many. See SetCells.
	PackedCells string `yaml:"packed_cells,omitempty"`
	// Vacant lists the planes of the shells or the fleet, from 0, in which no core flies. The sky numbers the others without gaps.
	Vacant []int `yaml:"-"`
}

// Shell is the Walker pattern i:T/P/F, where T is Planes times Satellites.
type Shell struct {
	Planes         int      `yaml:"planes"`
	Satellites     int      `yaml:"satellites"` // in each plane
	AltitudeKm     float64  `yaml:"altitude_km"`
	InclinationDeg *float64 `yaml:"inclination_deg"`
	// Phasing puts a plane's satellites Phasing/T of a circle ahead of those of the plane before.
	Phasing int `yaml:"phasing,omitempty"`
	// SpacingDeg is the angle between neighbouring planes at the equator (default: 360° shared evenly). Polar planes span only half of it.
	SpacingDeg float64 `yaml:"spacing_deg,omitempty"`
	// At time zero, the first plane crosses the equator northwards at the longitude
	// NodeDeg, and its first satellite is AnomalyDeg past that crossing.
	NodeDeg    float64 `yaml:"node_deg,omitempty"`
	AnomalyDeg float64 `yaml:"anomaly_deg,omitempty"`
}

// Place is a cell or a ground station.
type Place struct {
	Name   string   `yaml:"name,omitempty"`
	LatDeg *float64 `yaml:"lat"`
	LonDeg *float64 `yaml:"lon"`
	Weight int      `yaml:"weight,omitempty" number:"nonzero"` // of a cell: its phones, relative to other cells (default 1)
	Ground int      `yaml:"ground,omitempty" number:"nonzero"` // of a station: the ground core that it is wired to, from 1 (default: each in turn)
}

// Check reports what is wrong with p, under any sky.
func (p Place) Check() error {
	if p.LatDeg == nil || p.LonDeg == nil {
		return errors.New("a place needs `lat` and `lon`")
	}
	if strings.ContainsFunc(p.Name, unicode.IsControl) {
		return errors.New("its name has a control character in it")
	}
	return cmp.Or(
		within("the latitude", *p.LatDeg, -90, 90),
		within("the longitude", *p.LonDeg, -180, 360),
		within("the weight", cmp.Or(p.Weight, 1), 1, MaxWeight),
		within("the ground core", cmp.Or(p.Ground, 1), 1, MaxPlanes),
	)
}

// Names lists the shipped skies.
func Names() []string { return slices.Sorted(maps.Keys(shipped)) }

// Planes returns how many planes the sky has, or zero for the ring, which takes any number.
func (c Config) Planes() (planes int) {
	if len(c.Fleet) > 0 {
		return len(c.Fleet)
	}
	shells := c.Shells
	if shells == nil {
		shells = shipped[c.Sky].Shells
	}
	for _, shell := range shells {
		planes += shell.Planes
	}
	return planes
}

// withDefaults fills in every field but the ring's shell, cells and stations, and checks the numbers.
func (c Config) withDefaults() (Config, error) {
	base, known := shipped[cmp.Or(c.Sky, "ring")]
	if !known {
		return c, fmt.Errorf("no sky is named %.40q; there are %s", c.Sky, strings.Join(Names(), ", "))
	}
	if len(c.Fleet) > 0 && len(c.Shells) > 0 || len(c.Cells) > 0 && c.PackedCells != "" {
		return c, errors.New("give only one of `shells` and `planes`, and only one of `cells` and `packed_cells`")
	}
	if len(c.Cells) > maxListedCells {
		return c, fmt.Errorf("`cells` lists %d, and may list %d; give up to %d in a file, with --cells", len(c.Cells), maxListedCells, MaxCells)
	}
	if c.PackedCells != "" {
		cells, err := unpack(c.PackedCells)
		if err != nil {
			return c, err
		}
		c.Cells = cells
	}
	c.Shells, c.Cells, c.Stations = orList(c.Shells, base.Shells), orList(c.Cells, base.Cells), orList(c.Stations, base.Stations)
	if (c.Shells != nil || len(c.Fleet) > 0) && (c.AltitudeKm != 0 || c.InclinationDeg != nil) {
		return c, errors.New("altitude_km and inclination_deg shape only the ring; give them in each of `shells`")
	}
	if c.Start.IsZero() {
		c.Start = time.Unix(0, 0)
	}
	c.Speed = cmp.Or(c.Speed, 1)
	c.AltitudeKm = cmp.Or(c.AltitudeKm, 780)
	c.InclinationDeg = cmp.Or(c.InclinationDeg, new(4.0))
	c.MinElevationDeg = cmp.Or(c.MinElevationDeg, base.MinElevationDeg, new(20.0))
	c.FeederElevationDeg = cmp.Or(c.FeederElevationDeg, new(min(*cmp.Or(base.FeederElevationDeg, new(12.0)), *c.MinElevationDeg)))
	c.CrosslinkKm = cmp.Or(c.CrosslinkKm, base.CrosslinkKm)
	c.Overlap = cmp.Or(c.Overlap, base.Overlap, 45*time.Second)
	return c, cmp.Or(
		within("the year of start", c.Start.UTC().Year(), 1970, 2200),
		within("speed", c.Speed, 0.01, 1000),
		within("altitude_km", c.AltitudeKm, 200, 2000),
		within("overlap, in seconds,", c.Overlap.Seconds(), 1, 600),
		within("inclination_deg", *c.InclinationDeg, 0, 90),
		within("min_elevation_deg", *c.MinElevationDeg, 0, 80),
		within("feeder_elevation_deg", *c.FeederElevationDeg, 0, *c.MinElevationDeg),
		within("crosslink_km", c.CrosslinkKm, 0, 20_000),
		within("the number of stations", len(c.Stations), 0, MaxStations),
	)
}

func (s Shell) check() error {
	if s.InclinationDeg == nil {
		return errors.New("it needs inclination_deg")
	}
	return cmp.Or(
		within("planes", s.Planes, 1, MaxPlanes),
		within("satellites", s.Satellites, 1, maxSatellites),
		within("altitude_km", s.AltitudeKm, 200, 2000),
		within("inclination_deg", *s.InclinationDeg, 0, 180),
		within("phasing", s.Phasing, 0, s.Planes-1),
		within("spacing_deg", s.SpacingDeg, 0, 360),
		within("node_deg", s.NodeDeg, -360, 360),
		within("anomaly_deg", s.AnomalyDeg, -360, 360),
	)
}

func orList[T any](given, otherwise []T) []T {
	if len(given) == 0 {
		return otherwise
	}
	return given
}

func within[T int | float64](name string, value, least, most T) error {
	if value >= least && value <= most { // false for NaN
		return nil
	}
	return fmt.Errorf("%s is %v; it must be from %v to %v", name, value, least, most)
}

// HasLists reports whether the sky lists real satellites or many cells, and so can be large.
func (c Config) HasLists() bool { return len(c.Fleet) > 0 || c.PackedCells != "" }
