package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton/internal/model/orbit"
)

// detourLingers is how long after a link's return the mesh may still go round it.
const detourLingers = 10 * time.Second

// sky numbers planes and ground cores from 0 in the order of the overview's cores, as package orbit does.
type sky struct {
	Satellites []satellite     `json:"satellites"` // those that serve a cell; the busiest of each plane first
	Planes     []plane         `json:"planes"`
	Stations   []orbit.Station `json:"stations"`
	Cells      []cell          `json:"cells"`
}

type satellite struct {
	orbit.Satellite
	orbit.Position
	FootprintDeg float64   `json:"footprint_deg"`
	Handing      []handing `json:"handing"` // soonest first
	weight       int
}

// handing is the cells that a satellite will pass to one of another plane.
type handing struct {
	To      orbit.Satellite `json:"to"`
	Cells   int             `json:"cells"`
	OpensIn time.Duration   `json:"opens_in_ns"` // of the first to go; below zero once it has begun
}

type plane struct {
	Feeder []orbit.Position `json:"feeder"` // its two ends, or none
	// The orbit calls for a detour to the ground, and to these planes, or did a moment ago.
	Unfed    bool  `json:"unfed"`
	Unlinked []int `json:"unlinked"`
}

type cell struct {
	orbit.Position
	Name   string `json:"name"`
	Served bool   `json:"served"`
	Moving bool   `json:"moving"` // two planes cover it, and its phones are changing over
}

func skyAt(model *orbit.Sky, at time.Duration) *sky {
	s := &sky{Stations: model.Stations()}
	satellites := map[orbit.Satellite]*satellite{}
	for _, c := range model.Cells() {
		serving := model.Passes(c.ID, at, at)
		s.Cells = append(s.Cells, cell{c.Position, c.Name, len(serving) > 0, len(serving) > 1 && serving[0].Plane != serving[1].Plane})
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
		s.Planes = append(s.Planes, planeAt(model, i, at))
	}
	return s
}

func (s *satellite) hand(to orbit.Satellite, opensIn time.Duration) {
	i := slices.IndexFunc(s.Handing, func(h handing) bool { return h.To == to })
	if i < 0 {
		i, s.Handing = len(s.Handing), append(s.Handing, handing{To: to, OpensIn: opensIn})
	}
	s.Handing[i].Cells++
	s.Handing[i].OpensIn = min(s.Handing[i].OpensIn, opensIn)
}

func planeAt(model *orbit.Sky, n int, at time.Duration) plane {
	// The statuses that this is compared with are read a little earlier or later.
	from, to := max(at-detourLingers, 0), at+time.Second
	p := plane{Unfed: len(model.PlaneOutages(n, from, to)) > 0}
	feeder, fed := model.Feeder(n, at)
	if fed {
		p.Feeder = []orbit.Position{model.Under(feeder.Satellite, at), model.Stations()[feeder.Station].Position}
	}
	for other := range n {
		if len(model.CrosslinkOutages(n, other, from, to)) > 0 {
			p.Unlinked = append(p.Unlinked, other)
		}
	}
	return p
}
