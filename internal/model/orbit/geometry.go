package orbit

import "math"

// The Earth is a turning sphere.
const (
	earthRadiusKm = 6371.0
	earthGM       = 398600.4418  // km³/s²
	earthSpin     = 7.2921159e-5 // rad/s
	degree        = math.Pi / 180
	circle        = 2 * math.Pi
)

// Position is a point on the ground, or the point under a satellite.
type Position struct {
	LatDeg float64 `json:"lat_deg"`
	LonDeg float64 `json:"lon_deg"` // from -180 to 180
}

// vector is a direction from the Earth's centre, in axes that turn with it.
type vector struct{ x, y, z float64 }

func (p Position) vector() vector {
	sinLat, cosLat := math.Sincos(p.LatDeg * degree)
	sinLon, cosLon := math.Sincos(p.LonDeg * degree)
	return vector{cosLat * cosLon, cosLat * sinLon, sinLat}
}

func (v vector) position() Position {
	return Position{math.Asin(v.z) / degree, math.Atan2(v.y, v.x) / degree}
}

func (v vector) dot(w vector) float64 { return v.x*w.x + v.y*w.y + v.z*w.z }

// reachAt is the angle, at the Earth's centre, from a satellite to the places
// that see it at that elevation.
func reachAt(orbitRadiusKm, elevation float64) float64 {
	return math.Acos(earthRadiusKm/orbitRadiusKm*math.Cos(elevation)) - elevation
}

// halfPasses bounds how far in mean longitude a satellite is from a place in
// the band when it rises or sets. The least is NaN if it may not rise at all.
//
// The shortest pass has the place at one edge of the band and the satellite at
// its furthest on the other side. A tilted orbit also runs ahead of and behind
// its mean longitude, by at most the wobble.
func halfPasses(reach, inclination float64) (least, most float64) {
	const lat = bandDeg * degree
	wobble := math.Asin(math.Pow(math.Tan(inclination/2), 2))
	least = math.Acos((math.Cos(reach) + math.Sin(lat)*math.Sin(inclination)) / (math.Cos(lat) * math.Cos(inclination)))
	most = math.Asin(math.Sin(reach) / math.Cos(lat))
	return least - wobble, most + wobble
}

// satellite returns the direction of satellite n at sky time t, in seconds.
// Satellites are numbered westwards round the ring, as many times as needed,
// and satellite n flies in plane n mod planes.
func (s *Sky) satellite(n int, t float64) vector {
	node := circle*float64(n%s.planes)/float64(s.planes) - earthSpin*t
	sinNode, cosNode := math.Sincos(node)
	sinU, cosU := math.Sincos(s.meanLongitude(n, t) - node)
	sinI, cosI := math.Sincos(s.inclination)
	return vector{
		cosNode*cosU - sinNode*sinU*cosI,
		sinNode*cosU + cosNode*sinU*cosI,
		sinU * sinI,
	}
}

// meanLongitude is where satellite n would be if its plane were not tilted. It is not wrapped.
func (s *Sky) meanLongitude(n int, t float64) float64 {
	return s.firstLongitude - float64(n)*s.spacing + s.groundRate*t
}

// abeam returns the sky time when satellite n reaches a longitude.
func (s *Sky) abeam(n int, longitude float64) float64 {
	return (longitude - s.meanLongitude(n, 0)) / s.groundRate
}

// lastAbeam returns the last satellite to have reached a longitude by sky time t.
func (s *Sky) lastAbeam(longitude, t float64) int {
	return int(math.Floor((s.meanLongitude(0, t) - longitude) / s.spacing))
}

// pass returns the sky times between which a place in the band is within reach
// of satellite n, on the pass that has it abeam at sky time mid.
func (s *Sky) pass(n int, place Position, reach, mid float64) (rises, sets float64) {
	at, cosReach := place.vector(), math.Cos(reach)
	_, most := halfPasses(reach, s.inclination)
	edge := func(outside float64) float64 {
		inside := mid
		for range 24 { // leaves under 0.1 ms of a pass
			if t := (inside + outside) / 2; s.satellite(n, t).dot(at) >= cosReach {
				inside = t
			} else {
				outside = t
			}
		}
		return inside
	}
	return edge(mid - most/s.groundRate), edge(mid + most/s.groundRate)
}
