package orbit

import (
	"fmt"
	"math"
)

// The ring is the sky that fits any number of planes: one Walker shell, tilted so
// little that its satellites follow each other round the tropics, with neighbours
// in different planes. Where the planes are too few to close it, each holds several
// satellites, and the cells lie along just the stretch that has one of each above it.
// This file only works out its shell, cells and stations.

// Every cell and station of the ring is within bandDeg of the equator. The cells
// start at the mouth of the Amazon, and run east as far as the planes can serve.
const (
	bandDeg    = 4
	westEndDeg = -48
)

// A plane starts with this many columns, of two cells each.
const columnsPerPlane = 5

// ring holds angles in radians of longitude.
type ring struct {
	shell   Shell
	spacing float64 // between neighbours
	turn    float64 // that the ring moves while a cell stays with one satellite
	overlap float64 // that it moves in Config.Overlap
	first   float64 // where the first plane's first satellite is at time zero
}

// newRing refuses a geometry that could leave a cell of the band without cover.
func newRing(c Config, planes int) (*ring, error) {
	radiusKm := earthRadiusKm + c.AltitudeKm
	footprint := reachAt(radiusKm, *c.MinElevationDeg).angle
	r := &ring{overlap: c.Overlap.Seconds() * (meanMotion(radiusKm) - earthSpin)}

	// A turn is at most the shortest pass less the overlap, and more than half of that.
	// Even then the next satellite must outlast the longest pass by a whole overlap.
	least, most := halfPasses(footprint, *c.InclinationDeg*degree)
	longestTurn := 2*least - r.overlap
	covered := longestTurn/2 >= most-least+r.overlap // false for NaN
	if !covered {
		return nil, fmt.Errorf("a ring of footprints of radius %.1f°, tilted by %v°, cannot keep cells within %d° of the equator covered with an overlap of %v; "+
			"describe the planes under `shells`, or raise altitude_km, or lower inclination_deg, min_elevation_deg or overlap", footprint/degree, *c.InclinationDeg, bandDeg, c.Overlap)
	}
	satellites := int(math.Ceil(circle / longestTurn / float64(planes)))
	r.spacing = circle / float64(planes*satellites)
	r.turn = max(1, math.Floor(longestTurn/r.spacing)) * r.spacing
	r.first = westEndDeg*degree + circle/float64(satellites) - r.spacing/2 - r.overlap/2
	r.shell = Shell{
		Planes: planes, Satellites: satellites, AltitudeKm: c.AltitudeKm, InclinationDeg: c.InclinationDeg,
		Phasing: planes - 1 - satellites%planes, AnomalyDeg: r.first / degree,
	}
	return r, nil
}

// halfPasses bounds how far in mean longitude a satellite is from a place in
// the band when it rises or sets. The least is NaN if it may not rise at all.
//
// The shortest pass has the place at one edge of the band and the satellite at
// its furthest on the other side. A tilted orbit also runs ahead of and behind
// its mean longitude, by at most the wobble.
func halfPasses(footprint, inclination float64) (least, most float64) {
	const lat = bandDeg * degree
	wobble := math.Asin(math.Pow(math.Tan(inclination/2), 2))
	least = math.Acos((math.Cos(footprint) + math.Sin(lat)*math.Sin(inclination)) / (math.Cos(lat) * math.Cos(inclination)))
	most = math.Asin(math.Sin(footprint) / math.Cos(lat))
	return least - wobble, most + wobble
}

// The weights of a cell on a coast, on a plain and in a shipping lane.
const (
	coast = 6
	plain = 3
	lane  = 1
)

// route is a rough line once round the world, eastwards from westEndDeg. Each
// weight holds as far as the next waypoint.
var route = [...]struct {
	Position
	weight int
}{
	{Position{-1, -48}, coast},   // northern Brazil
	{Position{-3.5, -38}, lane},  // the Atlantic
	{Position{3.5, -9}, coast},   // the Gulf of Guinea
	{Position{1, 10}, plain},     // the Congo basin and the Serengeti
	{Position{-3, 38}, coast},    // Kenya and Somalia
	{Position{1.5, 45}, lane},    // the Indian Ocean
	{Position{3.5, 97}, coast},   // Malacca, Borneo and Sulawesi
	{Position{-2.5, 135}, plain}, // northern New Guinea
	{Position{-3.5, 142}, coast}, // the Bismarck Sea
	{Position{-3, 153}, lane},    // the Pacific
	{Position{-1, 277}, coast},   // Ecuador
	{Position{1, 283}, plain},    // the Llanos
	{Position{3.5, 290}, plain},  // the Amazon basin
	{Position{-1, 312}, coast},
}

// ringStations run eastwards from westEndDeg. The gaps over the Atlantic and
// the eastern Pacific are where planes lose their feeder.
var ringStations = []Place{
	station("Fortaleza", -3.7, -38.5), station("Libreville", 0.4, 9.5), station("Malindi", -3.2, 40.1),
	station("Gan", -0.7, 73.2), station("Singapore", 1.3, 103.8), station("Biak", -1.2, 136.1), station("Tarawa", 1.4, 173),
	station("Kiritimati", 1.9, -157.4), station("Galápagos", -0.7, -90.3), station("Manaus", -3.1, -60),
}

// cells spreads each plane's first cells evenly over the ground that it covers
// in one turn, so that moves come at a steady rate from the start.
func (r *ring) cells() (cells []Place, firstPlanes []int) {
	for i := range r.shell.Planes * columnsPerPlane {
		plane, column := i/columnsPerPlane, i%columnsPerPlane
		longitude := r.first - float64(plane)*r.spacing + r.overlap/2 + r.turn*((float64(column)+0.5)/columnsPerPlane-0.5)
		at, weight := onRoute(longitude / degree)
		for _, north := range []float64{-0.5, 0.5} {
			cells = append(cells, Place{LatDeg: new(at.LatDeg + north), LonDeg: &at.LonDeg, Weight: weight})
			firstPlanes = append(firstPlanes, plane)
		}
	}
	return cells, firstPlanes
}

func onRoute(lonDeg float64) (at Position, weight int) {
	lon := westEndDeg + eastOfWestEnd(lonDeg)
	i := 1
	for route[i].LonDeg < lon {
		i++
	}
	from, to := route[i-1], route[i]
	return Position{from.LatDeg + (to.LatDeg-from.LatDeg)*(lon-from.LonDeg)/(to.LonDeg-from.LonDeg), lon}, from.weight
}

// eastOfWestEnd returns from 0 to 360 degrees.
func eastOfWestEnd(lonDeg float64) float64 { return math.Remainder(lonDeg-westEndDeg-180, 360) + 180 }

// stations takes the first of ringStations and every other that lies among the cells.
func (r *ring) stations() []Place {
	n := 1
	for n < len(ringStations) && eastOfWestEnd(*ringStations[n].LonDeg) <= 360/float64(r.shell.Satellites) {
		n++
	}
	return ringStations[:n:n]
}
