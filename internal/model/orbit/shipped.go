package orbit

import (
	"fmt"
	"slices"
	"time"
)

// shipped holds the skies that Config.Sky can name. A federation may refer to
// their cells by number, so a new cell goes last.
var shipped = map[string]Config{
	"ring": {},
	"tidewater": {
		Shells: []Shell{{Planes: 40, Satellites: 9, AltitudeKm: 780, InclinationDeg: new(53.0), Phasing: 14}},
		Cells:  tidewaterCells, Stations: tidewaterStations, CrosslinkKm: 2250,
	},
	"polar": {
		Shells:          []Shell{{Planes: 6, Satellites: 11, AltitudeKm: 780, InclinationDeg: new(86.4), Phasing: 3, SpacingDeg: 31.6}},
		MinElevationDeg: new(8.2), FeederElevationDeg: new(5.0), CrosslinkKm: 4500, Overlap: 20 * time.Second,
		Cells:    slices.Concat(tidewaterCells, line("Arctic lane", lane, 8, Position{70, -60}, Position{78, 10})),
		Stations: slices.Concat(tidewaterStations, []Place{station("Fairbanks", 64.8, -147.7), station("Svalbard", 78.2, 15.4)}),
	},
	"low": {
		Shells:          []Shell{{Planes: 48, Satellites: 110, AltitudeKm: 340, InclinationDeg: new(53.0), Phasing: 17}},
		MinElevationDeg: new(25.0), CrosslinkKm: 3000,
		Cells: tidewaterCells, Stations: tidewaterStations,
	},
}

var tidewaterCells = slices.Concat(
	[]Place{
		cell("Brownsville", 25.9, -97.5), cell("Corpus Christi", 27.8, -97.4), cell("Victoria", 28.8, -97), cell("Galveston", 29.3, -94.8),
		cell("Lake Charles", 30.2, -93.2), cell("Morgan City", 29.7, -91.2), cell("New Orleans", 30, -90.1), cell("Biloxi", 30.4, -88.9),
		cell("Mobile", 30.7, -88), cell("Pensacola", 30.4, -87.2), cell("Panama City", 30.2, -85.7), cell("Cedar Key", 29.1, -83),
		cell("Tampa", 27.9, -82.5), cell("Fort Myers", 26.6, -81.9), cell("Key West", 24.6, -81.8),
	},
	line("Western plains", plain, 8, Position{33, -102.5}, Position{48, -105}),
	line("Eastern plains", plain, 8, Position{34, -97.5}, Position{48, -98.5}),
	line("Northern lane", lane, 12, Position{40.5, -69}, Position{49.5, -8}),
	line("Southern lane", lane, 12, Position{32, -77}, Position{36, -10}),
)

var tidewaterStations = []Place{
	station("Houston", 29.8, -95.4), station("Cheyenne", 41.1, -104.8), station("Jacksonville", 30.3, -81.7),
	station("St John's", 47.6, -52.7), station("Ponta Delgada", 37.7, -25.7), station("Goonhilly", 50, -5.2),
}

func station(name string, latDeg, lonDeg float64) Place {
	return Place{Name: name, LatDeg: &latDeg, LonDeg: &lonDeg}
}

func cell(name string, latDeg, lonDeg float64) Place {
	return Place{Name: name, LatDeg: &latDeg, LonDeg: &lonDeg, Weight: coast}
}

// line returns n cells, evenly spaced from one position to another.
func line(name string, weight, n int, from, to Position) []Place {
	cells := make([]Place, n)
	for i := range cells {
		share := float64(i) / float64(n-1)
		cells[i] = cell(fmt.Sprint(name, " ", i+1), from.LatDeg+share*(to.LatDeg-from.LatDeg), from.LonDeg+share*(to.LonDeg-from.LonDeg))
		cells[i].Weight = weight
	}
	return cells
}
