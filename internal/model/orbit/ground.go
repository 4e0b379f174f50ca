package orbit

import (
	"math"

	"baton/internal/model/session"
)

// Every cell and gateway is within bandDeg of the equator. The cells start at
// the mouth of the Amazon, and run east as far as the planes can serve.
const (
	bandDeg    = 4
	westEndDeg = -48
)

// CellKind says what lies in a cell.
type CellKind string

// The kinds of cell.
const (
	Coast CellKind = "coast"
	Lane  CellKind = "lane" // a shipping lane
	Plain CellKind = "plain"
)

// weight is how many phones a kind of cell holds, relative to the others.
func (k CellKind) weight() int {
	switch k {
	case Coast:
		return 6
	case Plain:
		return 3
	}
	return 1
}

// Cell is a patch of ground with phones in it.
type Cell struct {
	ID session.Cell `json:"id"`
	Position
	Kind   CellKind `json:"kind"`
	Weight int      `json:"weight"` // its phones, relative to other cells
}

// Gateway is a ground station at the far end of the planes' feeders.
type Gateway struct {
	Name string `json:"name"`
	Position
	Ground int `json:"ground"` // the ground core that it is wired to
}

// route is a rough line once round the world, eastwards from westEndDeg. Each
// kind holds as far as the next waypoint.
var route = [...]struct {
	Position
	kind CellKind
}{
	{Position{-1, -48}, Coast},   // northern Brazil
	{Position{-3.5, -38}, Lane},  // the Atlantic
	{Position{3.5, -9}, Coast},   // the Gulf of Guinea
	{Position{1, 10}, Plain},     // the Congo basin and the Serengeti
	{Position{-3, 38}, Coast},    // Kenya and Somalia
	{Position{1.5, 45}, Lane},    // the Indian Ocean
	{Position{3.5, 97}, Coast},   // Malacca, Borneo and Sulawesi
	{Position{-2.5, 135}, Plain}, // northern New Guinea
	{Position{-3.5, 142}, Coast}, // the Bismarck Sea
	{Position{-3, 153}, Lane},    // the Pacific
	{Position{-1, 277}, Coast},   // Ecuador
	{Position{1, 283}, Plain},    // the Llanos
	{Position{3.5, 290}, Plain},  // the Amazon basin
	{Position{-1, 312}, Coast},
}

// sites are the places that can have a gateway, eastwards from westEndDeg. The
// gaps over the Atlantic and the eastern Pacific are where planes lose their feeder.
var sites = [...]Gateway{
	{Name: "Fortaleza", Position: Position{-3.7, -38.5}},
	{Name: "Libreville", Position: Position{0.4, 9.5}},
	{Name: "Malindi", Position: Position{-3.2, 40.1}},
	{Name: "Gan", Position: Position{-0.7, 73.2}},
	{Name: "Singapore", Position: Position{1.3, 103.8}},
	{Name: "Biak", Position: Position{-1.2, 136.1}},
	{Name: "Tarawa", Position: Position{1.4, 173}},
	{Name: "Kiritimati", Position: Position{1.9, -157.4}},
	{Name: "Galápagos", Position: Position{-0.7, -90.3}},
	{Name: "Manaus", Position: Position{-3.1, -60}},
}

// A column is two cells at one longitude, half a degree either side of the
// route. They change plane together.
const (
	columnsPerPlane = 5
	cellsPerColumn  = 2
	cellsPerPlane   = columnsPerPlane * cellsPerColumn
)

type column struct {
	cells     []session.Cell
	plane     int     // which serves it at time zero
	longitude float64 // in radians, not wrapped
}

// placeCells spreads each plane's columns evenly over the ground that it covers
// in one turn, so that moves come at a steady rate from the start.
func (s *Sky) placeCells(overlap float64) {
	turn := float64(s.stride) * s.spacing
	for i := range s.planes * columnsPerPlane {
		c := column{plane: i / columnsPerPlane}
		c.longitude = s.meanLongitude(c.plane, 0) + overlap/2 + turn*((float64(i%columnsPerPlane)+0.5)/columnsPerPlane-0.5)
		at, kind := onRoute(c.longitude / degree)
		for _, north := range [cellsPerColumn]float64{-0.5, 0.5} {
			id := session.Cell(len(s.cells))
			c.cells = append(c.cells, id)
			s.cells = append(s.cells, Cell{id, Position{at.LatDeg + north, at.LonDeg}, kind, kind.weight()})
		}
		s.columns = append(s.columns, c)
	}
}

func onRoute(lonDeg float64) (Position, CellKind) {
	lon := westEndDeg + eastOfWestEnd(lonDeg)
	i := 1
	for route[i].LonDeg < lon {
		i++
	}
	from, to := route[i-1], route[i]
	lat := from.LatDeg + (to.LatDeg-from.LatDeg)*(lon-from.LonDeg)/(to.LonDeg-from.LonDeg)
	return Position{lat, math.Remainder(lon, 360)}, from.kind
}

// eastOfWestEnd returns from 0 to 360 degrees.
func eastOfWestEnd(lonDeg float64) float64 { return math.Remainder(lonDeg-westEndDeg-180, 360) + 180 }

// placeGateways takes the first site and every other that lies among the cells.
func (s *Sky) placeGateways(grounds int) {
	for i, g := range sites {
		if i == 0 || eastOfWestEnd(g.LonDeg)*degree <= s.stretch() {
			g.Ground = i % grounds
			s.gateways = append(s.gateways, g)
		}
	}
}

// Cells returns every cell, indexed by its ID.
func (s *Sky) Cells() []Cell { return s.cells }

// FirstCells returns the cells that a plane serves at time zero. There are always some.
func (s *Sky) FirstCells(plane int) []Cell {
	return s.cells[plane*cellsPerPlane:][:cellsPerPlane:cellsPerPlane]
}

// Gateways returns the ground stations.
func (s *Sky) Gateways() []Gateway { return s.gateways }
