package orbit

import (
	"cmp"
	"math"
)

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

// vector is a direction from the Earth's centre. The axes are fixed among the
// stars, and match the Earth's own at time zero. Times here are sky seconds.
type vector struct{ x, y, z float64 }

func (p Position) vector() vector {
	sinLat, cosLat := math.Sincos(p.LatDeg * degree)
	sinLon, cosLon := math.Sincos(p.LonDeg * degree)
	return vector{cosLat * cosLon, cosLat * sinLon, sinLat}
}

func (v vector) position() Position {
	return Position{math.Atan2(v.z, math.Hypot(v.x, v.y)) / degree, math.Atan2(v.y, v.x) / degree}
}

// Middle returns the mean of some positions, on the sphere.
func Middle(positions []Position) Position {
	var sum vector
	for _, p := range positions {
		v := p.vector()
		sum = vector{sum.x + v.x, sum.y + v.y, sum.z + v.z}
	}
	return sum.position()
}

func (v vector) dot(w vector) float64 { return v.x*w.x + v.y*w.y + v.z*w.z }

func (v vector) minus(w vector) vector { return vector{v.x - w.x, v.y - w.y, v.z - w.z} }

func (v vector) length() float64 { return math.Sqrt(v.dot(v)) }

// after returns where the Earth has carried v in t seconds.
func (v vector) after(t float64) vector { return v.turned(math.Sincos(earthSpin * t)) }

// turned returns v turned eastwards by the angle with that sine and cosine.
func (v vector) turned(sin, cos float64) vector {
	return vector{v.x*cos - v.y*sin, v.x*sin + v.y*cos, v.z}
}

// reach is the greatest angle, at the Earth's centre, between a satellite and a place that it can talk to.
type reach struct{ angle, sin, cos float64 }

// reachAt is the reach to the places that see a satellite at that elevation.
func reachAt(orbitRadiusKm, elevationDeg float64) reach {
	angle := math.Acos(earthRadiusKm/orbitRadiusKm*math.Cos(elevationDeg*degree)) - elevationDeg*degree
	return reach{angle, math.Sin(angle), math.Cos(angle)}
}

func meanMotion(radiusKm float64) float64 { return math.Sqrt(earthGM/radiusKm) / radiusKm }

// plane is one circular orbit with evenly spaced satellites.
type plane struct {
	// The orbit passes node, then apex a quarter of a circle later, turning about normal.
	node, apex, normal vector
	radiusKm           float64
	rate               float64 // rad/s
	satellites         int
	anomaly            float64 // how far satellite 0 is past the node at time zero
	service, feeder    reach
}

// planes lays out a shell.
func (s Shell) planes(serviceElevationDeg, feederElevationDeg float64) []plane {
	spacingDeg := cmp.Or(s.SpacingDeg, 360/float64(s.Planes))
	radiusKm := earthRadiusKm + s.AltitudeKm
	sinI, cosI := math.Sincos(*s.InclinationDeg * degree)
	planes := make([]plane, s.Planes)
	for i := range planes {
		sin, cos := math.Sincos((s.NodeDeg + spacingDeg*float64(i)) * degree)
		planes[i] = plane{
			node: vector{cos, sin, 0}, apex: vector{-sin * cosI, cos * cosI, sinI}, normal: vector{sin * sinI, -cos * sinI, cosI},
			radiusKm: radiusKm, rate: meanMotion(radiusKm), satellites: s.Satellites,
			anomaly: s.AnomalyDeg*degree + circle*float64(i*s.Phasing)/float64(s.Planes*s.Satellites),
			service: reachAt(radiusKm, serviceElevationDeg), feeder: reachAt(radiusKm, feederElevationDeg),
		}
	}
	return planes
}

func (p *plane) spacing() float64 { return circle / float64(p.satellites) }

// satellite returns the direction of one of the plane's satellites.
func (p *plane) satellite(slot int, t float64) vector {
	sin, cos := math.Sincos(p.anomaly + p.rate*t + float64(slot)*p.spacing())
	return vector{p.node.x*cos + p.apex.x*sin, p.node.y*cos + p.apex.y*sin, p.apex.z * sin}
}

// abeam returns how far along the orbit from satellite 0 a direction lies, and the cosine of its angle to the orbit.
func (p *plane) abeam(v vector, t float64) (along, cosAside float64) {
	x, y := v.dot(p.node), v.dot(p.apex)
	return math.Atan2(y, x) - p.anomaly - p.rate*t, math.Sqrt(x*x + y*y)
}

func (p *plane) slot(n float64) int { return (int(n)%p.satellites + p.satellites) % p.satellites }

// nearest returns the satellite that is nearest to a direction, and the cosine of the angle to it.
func (p *plane) nearest(v vector, t float64) (slot int, cos float64) {
	along, cosAside := p.abeam(v, t)
	n := math.Round(along / p.spacing())
	return p.slot(n), min(cosAside*math.Cos(along-n*p.spacing()), 1)
}

// hindmost returns, of the satellites that can serve a direction, the one that will do so the longest.
func (p *plane) hindmost(v vector, t float64) (slot int, found bool) {
	if math.Abs(v.dot(p.normal)) >= p.service.sin {
		return 0, false
	}
	along, cosAside := p.abeam(v, t)
	halfWidth := math.Acos(min(p.service.cos/cosAside, 1))
	n := math.Ceil((along - halfWidth) / p.spacing())
	return p.slot(n), n*p.spacing() <= along+halfWidth
}

// longestPass bounds how long one satellite can serve one place. It is under half an orbit.
func (p *plane) longestPass() float64 { return 2 * p.service.angle / (p.rate - earthSpin) }

// lastTrue returns the time nearest to outside at which a condition holds,
// given that it holds at inside and changes once between them.
func lastTrue(inside, outside float64, holds func(t float64) bool) float64 {
	for math.Abs(outside-inside) > 1e-3 {
		middle := (inside + outside) / 2
		if holds(middle) {
			inside = middle
		} else {
			outside = middle
		}
	}
	return inside
}
