package scenario

import (
	"path/filepath"
	"slices"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/operator/skyfile"
)

// Orbit lets the orbit model produce moves, and cuts of feeders and crosslinks.
type Orbit struct {
	orbit.Config
	Notice                    time.Duration // how far ahead the cores learn of a move, in real time
	FeederCuts, CrosslinkCuts bool
	sky                       *orbit.Sky
	firstCells                [][]orbit.Cell // by plane
	line                      int
}

// skyNotice is Orbit.Notice by default, before the speed shortens it.
const skyNotice = 3 * time.Minute

// longestSky bounds the sky's own time in one run, which planning takes time in proportion to.
const longestSky = 10 * 24 * time.Hour

// noSite is the site of a cell that is under no orbit.
const noSite = ^session.Cell(0)

func (r *reader) orbit(n *node) {
	o := &Orbit{Config: orbit.Config{Speed: 1}, FeederCuts: true, CrosslinkCuts: true, line: n.line}
	r.read(n, fields{
		"sky": into(&o.Sky, oneOf(r, orbit.Names()...)), "speed": into(&o.Speed, r.positive), "altitude_km": into(&o.AltitudeKm, r.positive),
		"inclination_deg": into(&o.InclinationDeg, r.angle), "min_elevation_deg": into(&o.MinElevationDeg, r.angle),
		"feeder_elevation_deg": into(&o.FeederElevationDeg, r.angle), "overlap": into(&o.Overlap, r.atLeast(time.Second)),
		"shells": into(&o.Shells, r.shells), "cells": into(&o.Cells, r.places), "stations": into(&o.Stations, r.places),
		"crosslink_km": into(&o.CrosslinkKm, r.positive), "notice": into(&o.Notice, r.duration),
		"feeder_cuts": into(&o.FeederCuts, r.flag), "crosslink_cuts": into(&o.CrosslinkCuts, r.flag),
	})
	if r.err != nil {
		return
	}
	var err error
	o.sky, err = orbit.New(o.Config, r.Federation.Planes, r.Federation.Ground)
	if err != nil {
		r.fail(n, "%v", err)
		return
	}
	skyHours := r.RunFor.Hours() * o.Speed
	if skyHours > longestSky.Hours() || 10*skyHours*float64(len(o.sky.Cells())) > maxSteps {
		r.fail(n, "orbit: %.0f hours of sky over %d cells are too much to plan; lower `speed` or `run_for`", skyHours, len(o.sky.Cells()))
		return
	}
	if n.child("notice") == nil {
		o.Notice = time.Duration(float64(skyNotice) / o.Speed)
	}
	o.firstCells = o.sky.FirstCells()
	r.Orbit = o
}

func (r *reader) angle(n *node) *float64 { return new(r.decimal(n)) }

func (r *reader) positive(n *node) float64 {
	v := r.number(n)
	if v <= 0 {
		r.fail(n, "%s must be above zero", n.name)
	}
	return v
}

func (r *reader) shells(n *node) (shells []orbit.Shell) {
	count := r.between(0, orbit.MaxPlanes)
	for _, item := range r.list(n) {
		var s orbit.Shell
		item.name = "a shell"
		r.read(item, fields{
			"planes": into(&s.Planes, count), "satellites": into(&s.Satellites, count), "phasing": into(&s.Phasing, count),
			"altitude_km": into(&s.AltitudeKm, r.number), "inclination_deg": into(&s.InclinationDeg, r.angle),
			"spacing_deg": into(&s.SpacingDeg, r.decimal), "node_deg": into(&s.NodeDeg, r.decimal), "anomaly_deg": into(&s.AnomalyDeg, r.decimal),
		}, "planes", "satellites", "altitude_km", "inclination_deg")
		shells = append(shells, s)
	}
	return shells
}

// places reads a list, or the name of a file. The list takes the name's place, so that a run's record needs no other file.
func (r *reader) places(n *node) (places []orbit.Place) {
	if n.kind == scalar {
		r.inlinePlaces(n)
	}
	for _, item := range r.list(n) {
		var p orbit.Place
		item.name = "a place"
		r.read(item, fields{
			"name": into(&p.Name, r.text), "lat": into(&p.LatDeg, r.angle), "lon": into(&p.LonDeg, r.angle),
			"weight": into(&p.Weight, r.between(1, orbit.MaxWeight)), "ground": into(&p.Ground, r.between(1, r.Federation.Ground)),
		}, "lat", "lon")
		places = append(places, p)
	}
	return places
}

func (r *reader) inlinePlaces(n *node) {
	path := n.text
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(r.Path), path)
	}
	places, err := skyfile.ReadPlaces(path)
	var text []byte
	if err == nil {
		text, err = yamlfile.Encode(places)
	}
	if err != nil {
		r.fail(n, "%s: %v", n.name, err)
		return
	}
	read := r.readTree(text)
	read.setLine(n.line)
	n.kind, n.items, r.rewritten = list, read.items, true
}

// underSky returns the planes that serve some cell when the clock starts.
func (r *reader) underSky(n *node) (planes []session.CoreID) {
	if r.Orbit == nil {
		r.fail(n, "%s: `sky` needs an `orbit`", n.name)
		return nil
	}
	for plane, cells := range r.Orbit.firstCells {
		if len(cells) > 0 {
			planes = append(planes, r.Federation.Plane(plane+1))
		}
	}
	return planes
}

// orbitEvents spreads each plane's phones over the places that it first
// covers, and returns the sky's moves of those places and its cuts.
func (c *compiler) orbitEvents() (events []Event, err error) {
	o, fed := c.Orbit, c.Federation
	peopled, err := c.peopleSites()
	if err != nil {
		return nil, err
	}
	for _, site := range o.sky.Cells() {
		if !peopled[site.ID] {
			continue
		}
		gaps := o.sky.Gaps(site.ID, 0, c.RunFor)
		if len(gaps) > 0 {
			return nil, c.errorAt(o.line, "orbit: no satellite serves %.40q from %v to %v; `baton sky report` lists such gaps",
				site.Name, gaps[0].From.Round(time.Millisecond), gaps[0].Until.Round(time.Millisecond))
		}
		for _, m := range o.sky.CellMoves(site.ID, 0, c.RunFor) {
			events = append(events, Event{At: m.Opens, Times: 1, line: o.line, Action: Move{
				Selection: Selection{Group: AllGroups, Share: Whole, sites: []session.Cell{m.Cell}},
				From:      []session.CoreID{fed.Plane(m.From + 1)}, To: []Weight{{fed.Plane(m.To + 1), 1}},
				Window: m.Closes - m.Opens, Notice: o.Notice,
			}})
		}
	}
	return append(events, c.orbitCuts()...), nil
}

func (c *compiler) peopleSites() (map[session.Cell]bool, error) {
	peopled := map[session.Cell]bool{}
	for i, f := range c.Footprints {
		if c.Federation.IsGround(f.Core) {
			continue
		}
		sites := c.Orbit.firstCells[f.Core-c.Federation.Plane(1)]
		if len(sites) == 0 {
			return nil, c.errorAt(c.Groups[f.Group].line, "%s serves no cell when the clock starts; `at: sky` names the planes that do", c.Federation.CoreName(f.Core))
		}
		weights := make([]Weight, len(sites))
		for s, site := range sites {
			weights[s].Weight = site.Weight
		}
		for s, cells := range c.deal([][]*Cell{slices.Clone(c.cells[i])}, weights) {
			for _, cell := range cells {
				cell.site, peopled[sites[s].ID] = sites[s].ID, true
			}
		}
	}
	return peopled, nil
}

// orbitCuts returns the outages of feeders and crosslinks.
func (c *compiler) orbitCuts() (events []Event) {
	o, fed := c.Orbit, c.Federation
	cut := func(plane int, from []session.CoreID, spans []orbit.Span) {
		for _, span := range spans {
			action := Cut{Between: BetweenCores([]session.CoreID{fed.Plane(plane + 1)}, from), Foreseen: true}
			events = append(events, Event{At: span.From, For: span.Until - span.From, Times: 1, Action: action, line: o.line})
		}
	}
	for plane := range fed.Planes {
		if o.FeederCuts {
			cut(plane, coreRange(1, fed.Ground), o.sky.PlaneOutages(plane, 0, c.RunFor))
		}
		for other := plane + 1; o.CrosslinkCuts && other < fed.Planes && len(events) <= maxSteps; other++ {
			cut(plane, []session.CoreID{fed.Plane(other + 1)}, o.sky.CrosslinkOutages(plane, other, 0, c.RunFor))
		}
	}
	return events
}
