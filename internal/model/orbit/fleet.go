package orbit

import (
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"baton/internal/model/sgp4"
)

// fleet is the motion of satellites that each have their own elements, over the ellipsoid.
// A satellite's index counts through the planes in order.
type fleet struct {
	*ephemeris
	satellites []Satellite // by index
	firsts     []int       // the index of each plane's first satellite, and then the number of satellites
	sinService float64     // of the least elevation for a phone
	// feederElevation is the least for a station. A margin of elevation, times a plane's
	// marginScale, changes no faster than the plane's satellites circle the Earth.
	feederElevation float64
	marginScale     []float64
}

// newFleet also returns, for each plane, the circle that is most like it.
func newFleet(c Config) (*fleet, []Shell, error) {
	f := &fleet{
		ephemeris:  &ephemeris{start: c.Start, elevationDeg: *c.MinElevationDeg, hours: make([]atomic.Pointer[hour], hoursKept)},
		firsts:     []int{0},
		sinService: math.Sin(*c.MinElevationDeg * degree), feederElevation: *c.FeederElevationDeg * degree,
	}
	var shells []Shell
	listed := map[int]bool{}
	for p, plane := range c.Fleet {
		n := len(plane.Satellites)
		if err := within("the number of satellites", n, 1, MaxFleet); err != nil {
			return nil, nil, fmt.Errorf("plane %d: %w", p+1, err)
		}
		var altitudeKm, inclinationDeg float64
		lowestKm := math.Inf(1)
		for slot, e := range plane.Satellites {
			o, err := lowOrbit(e)
			if err != nil {
				return nil, nil, fmt.Errorf("plane %d: satellite %d: %w", p+1, e.Catalog, err)
			}
			if listed[e.Catalog] {
				return nil, nil, fmt.Errorf("plane %d: satellite %d is listed twice", p+1, e.Catalog)
			}
			listed[e.Catalog] = true
			f.add(Satellite{p, slot}, o, c.Start.Sub(e.Epoch))
			perigeeKm, apogeeKm := o.AltitudesKm()
			lowestKm = min(lowestKm, perigeeKm)
			altitudeKm += (perigeeKm + apogeeKm) / 2 / float64(n)
			inclinationDeg += e.InclinationDeg / float64(n)
		}
		f.firsts = append(f.firsts, len(f.satellites))
		f.marginScale = append(f.marginScale, 0.8*lowestKm/(earthRadiusKm+lowestKm))
		shells = append(shells, Shell{Planes: 1, Satellites: n, AltitudeKm: altitudeKm + sgp4.EarthRadiusKm - earthRadiusKm, InclinationDeg: &inclinationDeg})
	}
	return f, shells, within("the number of satellites", len(f.satellites), 1, MaxFleet)
}

func (f *fleet) add(sat Satellite, o *sgp4.Orbit, age time.Duration) {
	f.satellites = append(f.satellites, sat)
	f.orbits = append(f.orbits, o)
	f.ageMinutes = append(f.ageMinutes, age.Minutes())
	_, apogeeKm := o.AltitudesKm()
	radiusKm := sgp4.EarthRadiusKm + apogeeKm + 50 // a real orbit strays from its mean one, and is slowest at the top
	f.longestPass = max(f.longestPass, 2*widestReach(radiusKm, f.elevationDeg)/(0.98*meanMotion(radiusKm)-earthSpin))
}

// clearance is above zero where a satellite at that position stands higher over a place than the elevation with that sine.
func (s *site) clearance(km vector, sinElevation float64) float64 {
	line := km.minus(s.km)
	return line.dot(s.up) - sinElevation*line.length()
}

// sees is whether the clearance is zero or more, for an elevation that is not below the horizon. It takes no root.
func (s *site) sees(km vector, sinElevation float64) bool {
	line := km.minus(s.km)
	height := line.dot(s.up)
	return height*math.Abs(height) >= sinElevation*sinElevation*line.dot(line)
}

func (f *fleet) lastToSet(place *site, t, outlast float64, first, after int) (best choice, found bool) {
	h := f.hourAt(t)
	now, sets := h.x(t), h.x(max(t, outlast))
	if sets-now > f.longestPass/sampleSeconds {
		return best, false
	}
	var chosen track
	for _, c := range h.candidates(place.tile, now) {
		if float64(c.leaves)+0.5 < sets {
			break
		}
		tr := h.tracks[c.index]
		// One that is up now and at `sets` is up at the samples between, which are quicker to look at.
		if next, last := int(now)+1, int(sets); next <= last && (!place.sees(tr[next], f.sinService) || !place.sees(tr[last], f.sinService)) {
			continue
		}
		sat := f.satellites[c.index]
		if sat.Plane < first || sat.Plane >= after || place.clearance(tr.at(sets), f.sinService) < 0 || place.clearance(tr.at(now), f.sinService) < 0 {
			continue
		}
		best.Satellite, chosen, sets = sat, tr, f.endOfPass(tr, place, sets, 1)
	}
	if chosen == nil {
		return best, false
	}
	best.rises = h.origin + f.endOfPass(chosen, place, now, -1)*sampleSeconds
	best.sets = h.origin + sets*sampleSeconds
	return best, true
}

// endOfPass returns the last x, going forwards (1) or backwards (-1) from one at which a
// satellite serves a place, at which it still does. It is right to a millisecond or two.
func (f *fleet) endOfPass(tr track, place *site, inside float64, direction int) float64 {
	const tolerance = 1e-3 / sampleSeconds
	above := place.clearance(tr.at(inside), f.sinService)
	sample := int(inside) + max(direction, 0)
	below := place.clearance(tr[sample], f.sinService)
	for below >= 0 {
		inside, above = float64(sample), below
		sample += direction
		if sample < 2 || sample >= len(tr)-3 { // only elements that are long out of date give so long a pass
			return inside
		}
		below = place.clearance(tr[sample], f.sinService)
	}
	// This is false position with the Illinois rule: an end that stays twice running counts for half.
	outside, stayed := float64(sample), 0
	for math.Abs(outside-inside) > 2*tolerance {
		x := inside + (outside-inside)*above/(above-below)
		x = min(max(x, min(inside, outside)+tolerance), max(inside, outside)-tolerance)
		clearance := place.clearance(tr.at(x), f.sinService)
		if clearance >= 0 {
			inside, above, stayed = x, clearance, max(stayed, 0)+1
		} else {
			outside, below, stayed = x, clearance, min(stayed, 0)-1
		}
		switch {
		case stayed > 1:
			below /= 2
		case stayed < -1:
			above /= 2
		}
	}
	return inside
}

func (f *fleet) near(plane int, from, to float64) func(Position) bool {
	var looked, near [tiles]bool
	return func(at Position) bool {
		tile := at.tile()
		if !looked[tile] {
			looked[tile], near[tile] = true, f.passesNear(plane, tile, from, to)
		}
		return near[tile]
	}
}

func (f *fleet) passesNear(plane, tile int, from, to float64) bool {
	for t := from; t < to+sampleSeconds; t += sampleSeconds {
		h := f.hourAt(t)
		for _, c := range h.candidates(tile, h.x(t)) {
			if f.satellites[c.index].Plane == plane {
				return true
			}
		}
	}
	return false
}

func (f *fleet) feeder(plane int, stations []site, t float64) (best Feeder, margin float64) {
	h := f.hourAt(t)
	bestSin := -1.0
	for slot, tr := range h.tracks[f.firsts[plane]:f.firsts[plane+1]] {
		if tr == nil {
			continue
		}
		km := tr.at(h.x(t))
		for i := range stations {
			line := km.minus(stations[i].km)
			if sin := line.dot(stations[i].up) / line.length(); sin > bestSin {
				best, bestSin = Feeder{Satellite{plane, slot}, i}, sin
			}
		}
	}
	return best, (math.Asin(min(bestSin, 1)) - f.feederElevation) * f.marginScale[plane]
}

func (f *fleet) closest(a, b int, t, ample float64) float64 {
	others := f.directions(b, t)
	bestCos := -1.0
	for _, v := range f.directions(a, t) {
		for _, w := range others {
			bestCos = max(bestCos, v.dot(w))
		}
		if bestCos >= ample {
			break
		}
	}
	return min(bestCos, 1)
}

// directions returns those of a plane's satellites that are flying.
func (f *fleet) directions(plane int, t float64) []vector {
	h := f.hourAt(t)
	tracks := h.tracks[f.firsts[plane]:f.firsts[plane+1]]
	directions := make([]vector, 0, len(tracks))
	for _, tr := range tracks {
		if tr != nil {
			v := tr.at(h.x(t))
			length := v.length()
			directions = append(directions, vector{v.x / length, v.y / length, v.z / length})
		}
	}
	return directions
}

func (f *fleet) under(sat Satellite, t float64) Position {
	i := f.firsts[sat.Plane] + sat.Slot
	km, _ := f.orbits[i].Position(f.ageMinutes[i] + t/60) // one that has fallen serves nobody, and may be anywhere
	v := vector{km[0], km[1], km[2]}.turned(math.Sincos(-sgp4.SiderealAngle(f.start.Add(time.Duration(t * float64(time.Second))))))
	v.z /= 1 - eccentricitySquared*equatorKm/max(v.length(), equatorKm) // towards the zenith of the point under it
	return v.position()
}

func (f *fleet) keeping(seconds float64) motion {
	wide := *f
	wide.ephemeris = &ephemeris{
		start: f.start, orbits: f.orbits, ageMinutes: f.ageMinutes, longestPass: f.longestPass, elevationDeg: f.elevationDeg,
		hours: make([]atomic.Pointer[hour], hoursKept+int(seconds/3600)),
	}
	return &wide
}
