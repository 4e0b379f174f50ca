package scenario

import (
	"slices"
	"time"

	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

// Orbit lets the orbit model produce moves and feeder cuts.
type Orbit struct {
	orbit.Config
	Notice     time.Duration // how far ahead the cores learn of a move, in real time
	FeederCuts bool
	sky        *orbit.Sky
	line       int
}

// skyNotice is Orbit.Notice by default, before the speed shortens it.
const skyNotice = 3 * time.Minute

// noSite is the site of a cell that is under no orbit.
const noSite = ^session.Cell(0)

func (r *reader) orbit(n *node) {
	o := &Orbit{Config: orbit.Config{Speed: 1}, FeederCuts: true, line: n.line}
	angle := func(n *node) *float64 { return new(r.number(n)) }
	positive := func(n *node) float64 {
		v := r.number(n)
		if v <= 0 {
			r.fail(n, "%s must be above zero", n.name)
		}
		return v
	}
	r.read(n, fields{
		"speed": into(&o.Speed, positive), "altitude_km": into(&o.AltitudeKm, positive),
		"inclination_deg": into(&o.InclinationDeg, angle), "min_elevation_deg": into(&o.MinElevationDeg, angle),
		"feeder_elevation_deg": into(&o.FeederElevationDeg, angle), "overlap": into(&o.Overlap, r.atLeast(time.Second)),
		"notice": into(&o.Notice, r.duration), "feeder_cuts": into(&o.FeederCuts, r.flag),
	})
	var err error
	if o.sky, err = orbit.New(o.Config, r.Federation.Planes, r.Federation.Ground); err != nil {
		r.fail(n, "%v", err)
	} else if turns := r.RunFor / o.sky.Turn(); int(turns)*len(o.sky.Cells()) > maxSteps {
		r.fail(n, "orbit: %d passes over each cell are too many; lower `speed` or `run_for`", turns)
	}
	if n.child("notice") == nil {
		o.Notice = time.Duration(float64(skyNotice) / o.Speed)
	}
	r.Orbit = o
}

// orbitEvents spreads each plane's phones over the places that it first
// covers, and returns the sky's moves of those places and its feeder outages.
func (c *compiler) orbitEvents() (events []Event) {
	o, fed := c.Orbit, c.Federation
	peopled := map[session.Cell]bool{}
	for i, f := range c.Footprints {
		if fed.IsGround(f.Core) {
			continue
		}
		sites := o.sky.FirstCells(int(f.Core - fed.Plane(1)))
		weights := make([]Weight, len(sites))
		for s, site := range sites {
			weights[s].Weight = int(site.Weight)
		}
		for s, cells := range c.deal([][]*Cell{slices.Clone(c.cells[i])}, weights) {
			for _, cell := range cells {
				cell.site, peopled[sites[s].ID] = sites[s].ID, true
			}
		}
	}
	for _, m := range o.sky.Moves(0, c.RunFor) {
		if slices.ContainsFunc(m.Cells, func(site session.Cell) bool { return peopled[site] }) {
			events = append(events, Event{At: m.Opens, Times: 1, line: o.line, Action: Move{
				Selection: Selection{Group: AllGroups, Share: Whole, sites: m.Cells},
				From:      []session.CoreID{fed.Plane(m.From + 1)}, To: []Weight{{fed.Plane(m.To + 1), 1}},
				Window: m.Closes - m.Opens, Notice: o.Notice,
			}})
		}
	}
	if !o.FeederCuts {
		return events
	}
	for _, out := range o.sky.Outages(0, c.RunFor) {
		cut := Cut{Between: BetweenCores([]session.CoreID{fed.Plane(out.Plane + 1)}, coreRange(1, fed.Ground))}
		events = append(events, Event{At: out.From, For: out.Until - out.From, Times: 1, Action: cut, line: o.line})
	}
	return events
}
