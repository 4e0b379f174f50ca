// Package orbit models Walker shells or real satellites over a turning Earth, with cells and ground
// stations under them. It yields which satellite serves which cell, the moves
// between planes that follow from that, and the spans when a plane has no feeder
// or two planes no crosslink. It is pure computation.
//
// Planes and ground cores are numbered from 0, in the order of the federation
// file. Times are real durations since Config.Start, so Config.Speed is already
// applied. Any time can be asked about at the same cost; none is before zero.
package orbit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"baton/internal/model/session"
)

// The limits on the number of planes. Cover cannot be handed on with only one.
const (
	MinPlanes = 2
	MaxPlanes = 10000
)

// ErrNoGround is the error of New for shells with nothing under them.
var ErrNoGround = errors.New("a constellation needs `cells` and `stations`, or a `sky` to take them from")

// Sky is a constellation with its cells and stations. Its answers never change,
// and goroutines may share it; they must not change the slices that it returns.
type Sky struct {
	config       Config  // with its defaults filled in
	planes       []plane // for a fleet, the circles that are most like its planes
	motion       motion
	cells        []Cell
	stations     []Station
	stationSites []site
	// longestPass bounds the passes of every plane, in sky seconds.
	longestPass float64
	// firstPlanes says, for the ring's own cells, which plane serves each at time zero.
	firstPlanes []int
	memories    []cellMemory // by cell
}

// Cell is a patch of ground with phones in it, taken as a point.
type Cell struct {
	ID   session.Cell `json:"id"`
	Name string       `json:"name"`
	Position
	Weight int `json:"weight"` // its phones, relative to other cells
}

// Station is a ground station, at the far end of the planes' feeders.
type Station struct {
	Name string `json:"name"`
	Position
	Ground int `json:"ground"` // the ground core that it is wired to
}

// New lays out the sky for a federation with that many plane and ground cores.
// It refuses a cell that no satellite can reach. Survey tells whether the cover has gaps.
func New(cfg Config, planes, grounds int) (*Sky, error) {
	s := &Sky{}
	if err := s.layOut(cfg, planes, grounds); err != nil {
		return nil, fmt.Errorf("orbit: %w", err)
	}
	s.memories = make([]cellMemory, len(s.cells))
	return s, nil
}

func (s *Sky) layOut(cfg Config, planes, grounds int) error {
	c, err := cfg.withDefaults()
	if err != nil {
		return err
	}
	if err := cmp.Or(within("the number of planes", planes, MinPlanes, MaxPlanes), within("the number of ground cores", grounds, 1, MaxPlanes)); err != nil {
		return err
	}
	if c.Shells == nil && len(c.Fleet) == 0 {
		r, err := newRing(c, planes)
		if err != nil {
			return err
		}
		if c.Cells == nil {
			c.Cells, s.firstPlanes = r.cells()
		}
		c.Shells, c.Stations = []Shell{r.shell}, orList(c.Stations, r.stations())
	}
	s.config = c
	if err := s.placePlanes(planes); err != nil {
		return err
	}
	if c.Cells == nil || c.Stations == nil {
		return ErrNoGround
	}
	return cmp.Or(s.placeCells(), s.placeStations(grounds))
}

func (s *Sky) placePlanes(planes int) error {
	place := s.placeShells
	if len(s.config.Fleet) > 0 {
		place = s.placeFleet
	}
	return place(planes)
}

func (s *Sky) checkPlanes(planes int) error {
	if s.config.Planes()-len(s.config.Vacant) != planes {
		return fmt.Errorf("the sky has %d planes, and the federation has %d", s.config.Planes(), planes)
	}
	return nil
}

func (s *Sky) placeShells(planes int) error {
	for i, shell := range s.config.Shells {
		if err := shell.check(); err != nil {
			return fmt.Errorf("shell %d: %w", i+1, err)
		}
	}
	if err := s.checkPlanes(planes); err != nil {
		return err
	}
	for _, shell := range s.config.Shells {
		s.planes = append(s.planes, shell.planes(*s.config.MinElevationDeg, *s.config.FeederElevationDeg)...)
		s.longestPass = max(s.longestPass, s.planes[len(s.planes)-1].longestPass())
	}
	s.planes, s.config.Shells = flown(s.planes, s.config.Vacant), flownShells(s.config.Shells, s.config.Vacant)
	s.motion = walker(s.planes)
	return nil
}

func (s *Sky) placeFleet(planes int) error {
	s.config.Fleet, s.config.Vacant = flown(s.config.Fleet, s.config.Vacant), nil
	f, circles, err := newFleet(s.config)
	if err != nil {
		return err
	}
	for _, shell := range circles {
		s.planes = append(s.planes, shell.planes(*s.config.MinElevationDeg, *s.config.FeederElevationDeg)...)
	}
	s.motion, s.longestPass, s.config.Shells = f, f.longestPass, circles
	return s.checkPlanes(planes)
}

func (s *Sky) placeCells() error {
	var highestDeg float64
	for _, p := range s.planes {
		highestDeg = max(highestDeg, (math.Asin(p.apex.z)+p.service.angle)/degree)
	}
	for i, p := range s.config.Cells {
		name := cmp.Or(p.Name, fmt.Sprint("cell ", i))
		if err := p.Check(); err != nil {
			return fmt.Errorf("cells: %.40q: %w", name, err)
		}
		if math.Abs(*p.LatDeg) >= highestDeg {
			return fmt.Errorf("cells: %.40q is at latitude %v, and no satellite serves beyond %.1f", name, *p.LatDeg, highestDeg)
		}
		s.cells = append(s.cells, Cell{session.Cell(i), name, p.position(), cmp.Or(p.Weight, 1)})
	}
	return nil
}

func (s *Sky) placeStations(grounds int) error {
	for i, p := range s.config.Stations {
		name := cmp.Or(p.Name, fmt.Sprint("station ", i+1))
		ground := cmp.Or(p.Ground, i%grounds+1)
		if err := cmp.Or(p.Check(), within("the ground core", ground, 1, grounds)); err != nil {
			return fmt.Errorf("stations: %.40q: %w", name, err)
		}
		s.stations = append(s.stations, Station{name, p.position(), ground - 1})
		s.stationSites = append(s.stationSites, p.position().site())
	}
	return nil
}

func (p Place) position() Position { return Position{*p.LatDeg, math.Remainder(*p.LonDeg, 360)} }

func (s *Sky) skyTime(t time.Duration) float64 { return t.Seconds() * s.config.Speed }

func (s *Sky) realTime(t float64) time.Duration {
	return time.Duration(t / s.config.Speed * float64(time.Second))
}

// Planes returns the number of planes.
func (s *Sky) Planes() int { return len(s.planes) }

// Shells returns the shells, which hold the planes in order. Each plane of a fleet is given as a shell of its own, with its mean altitude and inclination.
func (s *Sky) Shells() []Shell { return s.config.Shells }

// Fleet returns the planes' real satellites, or nil for a sky of shells.
func (s *Sky) Fleet() []ListedPlane { return s.config.Fleet }

// Cells returns every cell, indexed by its ID.
func (s *Sky) Cells() []Cell { return s.cells }

// Stations returns the ground stations.
func (s *Sky) Stations() []Station { return s.stations }

// Start returns the wall clock time of time zero.
func (s *Sky) Start() time.Time { return s.config.Start }

// Overlap returns how long two satellites share a cell, wherever the geometry allows it.
func (s *Sky) Overlap() time.Duration { return s.realTime(s.config.Overlap.Seconds()) }

// Period returns how long one orbit of a plane takes.
func (s *Sky) Period(plane int) time.Duration { return s.realTime(circle / s.planes[plane].rate) }

// FootprintDeg returns the radius of the footprints of a plane, as an angle at the Earth's centre.
func (s *Sky) FootprintDeg(plane int) float64 { return s.planes[plane].service.angle / degree }

// Satellite names one satellite.
type Satellite struct {
	Plane int `json:"plane"`
	Slot  int `json:"slot"` // from 0: in the direction of flight, or as a fleet lists them
}

// Under returns the point under a satellite.
func (s *Sky) Under(sat Satellite, at time.Duration) Position {
	return s.motion.under(sat, s.skyTime(at))
}
