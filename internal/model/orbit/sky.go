// Package orbit models a Walker constellation over a turning Earth. It yields
// the cells that phones live in, the plan of which plane serves which cell, and
// the spans when a plane has no feeder. It is pure computation.
//
// A plane is one footprint, and footprints that pass in seven minutes are too
// few to cover the globe, so the planes are tilted only slightly and their
// satellites form one evenly spaced ring over a tropical band. Where the planes
// are too few to close the ring, each holds several satellites, and the cells
// lie along just the stretch of the band that has one of each above it.
//
// Planes and ground cores are numbered from 0, in the order of the federation
// file. Times are real durations since Config.Start, so Config.Speed is already
// applied. Any time can be asked about at the same cost; none is before zero.
package orbit

import (
	"fmt"
	"math"
	"time"
)

// The limits on the number of planes. Cover cannot be handed on with only one.
const (
	minPlanes = 2
	maxPlanes = 10000
)

// Sky is a constellation with its cells and gateways. It never changes, so
// goroutines may share it; they must not change the slices that it returns.
type Sky struct {
	start  time.Time
	speed  float64
	planes int
	// perPlane satellites in each plane make the ring. A cell goes from one
	// satellite to the one stride places behind it.
	perPlane, stride int

	radiusKm   float64
	groundRate float64 // rad/s at which the ring moves east over the ground
	// Angles are in radians. firstLongitude is that of satellite 0 at time zero.
	inclination, reach, feederReach, spacing, firstLongitude float64

	cells    []Cell
	columns  []column
	gateways []Gateway
}

// New lays out the sky for a federation with that many plane and ground cores.
// It refuses a geometry that would ever leave a cell without cover.
func New(cfg Config, planes, grounds int) (*Sky, error) {
	set, err := cfg.settings()
	if err != nil {
		return nil, err
	}
	if planes < minPlanes || planes > maxPlanes || grounds < 1 {
		return nil, fmt.Errorf("orbit: it takes %d to %d planes and at least one ground core, not %d and %d", minPlanes, maxPlanes, planes, grounds)
	}
	radiusKm := earthRadiusKm + set.altitudeKm
	s := &Sky{
		start:       set.start,
		speed:       set.speed,
		planes:      planes,
		radiusKm:    radiusKm,
		groundRate:  math.Sqrt(earthGM/radiusKm)/radiusKm - earthSpin,
		inclination: set.inclinationDeg * degree,
		reach:       reachAt(radiusKm, set.elevationDeg*degree),
		feederReach: reachAt(radiusKm, set.feederElevationDeg*degree),
	}

	// A turn, the stride between two satellites that serve a cell, is at most
	// the shortest pass less the overlap, and more than half of that. Even then
	// the next satellite must outlast the longest pass by a whole overlap.
	overlap := set.overlapS * s.groundRate
	least, most := halfPasses(s.reach, s.inclination)
	longestTurn := 2*least - overlap
	if covered := longestTurn/2 >= most-least+overlap; !covered {
		return nil, fmt.Errorf("orbit: footprints of radius %.1f° on planes tilted by %v° cannot keep cells within %d° of the equator covered with an overlap of %vs; "+
			"raise altitude_km, or lower inclination_deg, min_elevation_deg or overlap", s.reach/degree, set.inclinationDeg, bandDeg, set.overlapS)
	}
	s.perPlane = int(math.Ceil(circle / longestTurn / float64(planes)))
	s.spacing = circle / float64(planes*s.perPlane)
	s.stride = max(1, int(longestTurn/s.spacing))
	s.firstLongitude = westEndDeg*degree + s.stretch() - s.spacing/2 - overlap/2
	s.placeCells(overlap)
	s.placeGateways(grounds)
	return s, nil
}

// stretch is how much longitude has cells in it.
func (s *Sky) stretch() float64 { return circle / float64(s.perPlane) }

func (s *Sky) skyTime(t time.Duration) float64 { return t.Seconds() * s.speed }

func (s *Sky) realTime(t float64) time.Duration {
	return time.Duration(t / s.speed * float64(time.Second))
}

// Planes returns the number of planes.
func (s *Sky) Planes() int { return s.planes }

// Start returns the wall clock time of time zero.
func (s *Sky) Start() time.Time { return s.start }

// Period returns how long one orbit takes.
func (s *Sky) Period() time.Duration { return s.realTime(circle / (s.groundRate + earthSpin)) }

// Turn returns how long a cell stays with one plane, on average.
func (s *Sky) Turn() time.Duration { return s.realTime(float64(s.stride) * s.spacing / s.groundRate) }

// FootprintDeg returns the radius of a footprint, as an angle at the Earth's centre.
func (s *Sky) FootprintDeg() float64 { return s.reach / degree }

// Satellite returns the centre of a plane's footprint: the point under
// whichever of its satellites is over the cells.
func (s *Sky) Satellite(plane int, at time.Duration) Position {
	t := s.skyTime(at)
	return s.satellite(s.nearest(plane, westEndDeg*degree+s.stretch()/2, t), t).position()
}

// Look returns the elevation and slant range, from a place, of the plane's nearest satellite.
func (s *Sky) Look(plane int, from Position, at time.Duration) (elevationDeg, rangeKm float64) {
	t := s.skyTime(at)
	along := s.radiusKm * s.satellite(s.nearest(plane, from.LonDeg*degree, t), t).dot(from.vector())
	rangeKm = math.Sqrt(s.radiusKm*s.radiusKm + earthRadiusKm*earthRadiusKm - 2*earthRadiusKm*along)
	return math.Asin(min(1, (along-earthRadiusKm)/rangeKm)) / degree, rangeKm
}

// nearest returns the plane's satellite that is closest to a longitude at sky time t.
func (s *Sky) nearest(plane int, longitude, t float64) int {
	return plane + s.planes*int(math.Round((s.meanLongitude(plane, t)-longitude)/s.stretch()))
}
