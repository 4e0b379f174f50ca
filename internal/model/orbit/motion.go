package orbit

import "math"

// motion says where a sky's satellites are, at times in sky seconds. A sky's passes, moves and outages
// all follow from it. It is either the even circles of walker, or a fleet of satellites with their own elements.
type motion interface {
	// lastToSet returns the satellite of a range of planes that is in sight of a place
	// at time t and sets last, unless none is still up at the time outlast.
	lastToSet(place *site, t, outlast float64, first, after int) (best choice, found bool)
	// near returns a test that is true of every place which a plane can serve between two times, and of few others.
	near(plane int, from, to float64) func(Position) bool
	// feeder returns a plane's best link to any of the stations, and its margin.
	feeder(plane int, stations []site, t float64) (Feeder, float64)
	// closest returns the cosine of the least angle between satellites of two planes, or any that is ample.
	closest(a, b int, t, ample float64) float64
	// under returns the point under a satellite.
	under(sat Satellite, t float64) Position
	// keeping returns the same motion, fit to be asked about a span from time zero again and again.
	keeping(seconds float64) motion
}

// The WGS 84 ellipsoid, which latitudes refer to.
const (
	equatorKm           = 6378.137
	eccentricitySquared = 6.69437999014e-3
)

// site is a place on the ground, in the Earth's own axes.
type site struct {
	up   vector // to the zenith; on a sphere, also the direction from the centre
	km   vector // on the ellipsoid
	tile int
}

func (p Position) site() site {
	up := p.vector()
	n := equatorKm / math.Sqrt(1-eccentricitySquared*up.z*up.z)
	return site{up, vector{n * up.x, n * up.y, n * (1 - eccentricitySquared) * up.z}, p.tile()}
}

// walker is the motion of Walker shells, over a spherical Earth.
type walker []plane

func (w walker) lastToSet(place *site, t, outlast float64, first, after int) (best choice, found bool) {
	now := place.up.after(t)
	best.sets = max(t, outlast)
	for i := first; i < after; i++ {
		p := &w[i]
		slot, inSight := p.hindmost(now, t)
		if !inSight {
			continue
		}
		serves := p.serves(slot, place.up)
		if serves(best.sets) {
			best, found = choice{Satellite: Satellite{i, slot}, sets: lastTrue(best.sets, t+p.longestPass(), serves)}, true
		}
	}
	if found {
		p := &w[best.Plane]
		best.rises = lastTrue(t, t-p.longestPass(), p.serves(best.Slot, place.up))
	}
	return best, found
}

func (p *plane) serves(slot int, place vector) func(t float64) bool {
	return func(t float64) bool { return p.satellite(slot, t).dot(place.after(t)) >= p.service.cos }
}

func (w walker) near(plane int, from, to float64) func(Position) bool {
	p := &w[plane]
	aside := math.Sin(min(p.service.angle+earthSpin*(to-from), math.Pi/2))
	sinTurn, cosTurn := math.Sincos(earthSpin * from)
	return func(at Position) bool { return math.Abs(at.vector().turned(sinTurn, cosTurn).dot(p.normal)) <= aside }
}

func (w walker) feeder(plane int, stations []site, t float64) (best Feeder, margin float64) {
	p := &w[plane]
	sinTurn, cosTurn := math.Sincos(earthSpin * t)
	bestCos := -1.0
	for i := range stations {
		slot, cos := p.nearest(stations[i].up.turned(sinTurn, cosTurn), t)
		if cos > bestCos {
			best, bestCos = Feeder{Satellite{plane, slot}, i}, cos
		}
	}
	return best, p.feeder.angle - math.Acos(bestCos)
}

func (w walker) closest(a, b int, t, ample float64) float64 {
	bestCos := -1.0
	for slot := 0; slot < w[a].satellites && bestCos < ample; slot++ {
		_, cos := w[b].nearest(w[a].satellite(slot, t), t)
		bestCos = max(bestCos, cos)
	}
	return bestCos
}

func (w walker) under(sat Satellite, t float64) Position {
	return w[sat.Plane].satellite(sat.Slot, t).after(-t).position()
}

func (w walker) keeping(float64) motion { return w }
