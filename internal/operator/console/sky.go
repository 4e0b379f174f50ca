package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

// mostDrawnCells keeps the page quick. Beyond it the map shows an even sample, though the satellites count all.
const mostDrawnCells = 3000

// sky numbers planes and ground cores from 0 in the order of the overview's cores, as package orbit does.
type sky struct {
	Satellites []satellite         `json:"satellites"` // those that serve a cell; the busiest of each plane first
	Feeders    [][2]orbit.Position `json:"feeders"`    // from those satellites to stations
	Stations   []orbit.Station     `json:"stations"`
	Cells      []cell              `json:"cells"`
}

type satellite struct {
	orbit.Satellite
	orbit.Position
	FootprintDeg float64   `json:"footprint_deg"`
	Handing      []handing `json:"handing"` // soonest first
	weight       int
}

// handing is the cells that a satellite is passing to one of another plane, or else those that it has yet to.
type handing struct {
	To      orbit.Satellite `json:"to"`
	Cells   int             `json:"cells"`
	OpensIn time.Duration   `json:"opens_in_ns"` // of the first to go; below zero once it has begun
}

type cell struct {
	orbit.Position
	Name   string `json:"name"`
	Served bool   `json:"served"`
	Moving bool   `json:"moving"` // two planes cover it, and its phones are changing over
}

func skyAt(model *orbit.Sky, at time.Duration) *sky {
	s := &sky{Satellites: []satellite{}, Stations: model.Stations()}
	satellites := map[orbit.Satellite]*satellite{}
	drawEvery := (len(model.Cells()) + mostDrawnCells - 1) / mostDrawnCells
	for _, c := range model.Cells() {
		serving := model.Passes(c.ID, at, at)
		if int(c.ID)%drawEvery == 0 {
			s.Cells = append(s.Cells, cell{c.Position, c.Name, len(serving) > 0, len(serving) > 1 && serving[0].Plane != serving[1].Plane})
		}
		for _, pass := range serving {
			if satellites[pass.Satellite] == nil {
				satellites[pass.Satellite] = &satellite{Satellite: pass.Satellite, Position: model.Under(pass.Satellite, at), FootprintDeg: model.FootprintDeg(pass.Plane)}
			}
			satellites[pass.Satellite].weight += c.Weight
		}
		if len(serving) == 0 {
			continue
		}
		coming := model.Passes(c.ID, at, serving[0].Until)
		if len(coming) > 1 && coming[1].Plane != coming[0].Plane {
			satellites[coming[0].Satellite].hand(coming[1].Satellite, coming[1].From-at)
		}
	}
	for _, sat := range slices.SortedFunc(maps.Values(satellites), func(a, b *satellite) int {
		return cmp.Or(a.Plane-b.Plane, b.weight-a.weight, a.Slot-b.Slot)
	}) {
		slices.SortStableFunc(sat.Handing, func(a, b handing) int { return cmp.Compare(a.OpensIn, b.OpensIn) })
		s.Satellites = append(s.Satellites, *sat)
	}
	for i := range model.Planes() {
		feeder, fed := model.Feeder(i, at)
		if fed && satellites[feeder.Satellite] != nil {
			s.Feeders = append(s.Feeders, [2]orbit.Position{satellites[feeder.Satellite].Position, s.Stations[feeder.Station].Position})
		}
	}
	return s
}

// renumber counts the planes that have left the sky too, as the overview does.
func (s *sky) renumber(flying []session.CoreID, t *federation.Topology) {
	planes := slices.DeleteFunc(slices.Clone(t.Cores), func(c federation.Core) bool { return c.Kind != federation.Plane })
	renumber := func(sat *orbit.Satellite) {
		sat.Plane = slices.IndexFunc(planes, func(c federation.Core) bool { return c.ID == flying[sat.Plane] })
	}
	for i := range s.Satellites {
		renumber(&s.Satellites[i].Satellite)
		for j := range s.Satellites[i].Handing {
			renumber(&s.Satellites[i].Handing[j].To)
		}
	}
}

func (s *satellite) hand(to orbit.Satellite, opensIn time.Duration) {
	i := slices.IndexFunc(s.Handing, func(h handing) bool { return h.To == to && (h.OpensIn > 0) == (opensIn > 0) })
	if i < 0 {
		i, s.Handing = len(s.Handing), append(s.Handing, handing{To: to, OpensIn: opensIn})
	}
	s.Handing[i].Cells++
	s.Handing[i].OpensIn = min(s.Handing[i].OpensIn, opensIn)
}
