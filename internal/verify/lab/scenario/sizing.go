package scenario

import (
	"maps"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// CoreSize is what the lab gives one core.
type CoreSize struct {
	Shards int
	Weight int    // of a ground core: its share, as a home, of every pool
	Pool   uint32 // of a ground core
}

// load is sessions, and the voice frames a second that they send and hear.
type load struct{ sessions, frames int }

// CoreSizes returns the size of each core for its peak load, by id less one.
// Unless a group names an anchor, its calls are counted at its homes. They are then spread over all the shards, which are enough in sum.
func (p *Plan) CoreSizes() []CoreSize {
	fed := p.Federation
	loads, sizes := p.peakServing(), make([]CoreSize, fed.Cores())
	homed := make([]int, fed.Ground)
	for _, f := range p.Footprints {
		g := p.Groups[f.Group]
		for h, home := range g.Homes {
			homed[home.Core-1] += f.homeCounts[h]
			anchor := g.Anchor
			if anchor == 0 {
				anchor = home.Core
			}
			loads[anchor-1].frames += f.calls * framesPerCall * f.homeCounts[h] / f.Count
		}
	}
	for i := range sizes {
		chosen := fed.PlaneShards
		if i < fed.Ground {
			chosen, loads[i].sessions = fed.GroundShards, loads[i].sessions+homed[i]
			sizes[i].Weight, sizes[i].Pool = max(homed[i], 1), uint32(fed.AddressPool)
			if fed.AddressPool == 0 {
				sizes[i].Pool = uint32(min(2*p.Phones+1<<16, maxAddresses/fed.Ground))
			}
		}
		if chosen == 0 {
			chosen = max(ceilDiv(loads[i].frames, p.Sizing.ShardFrames), ceilDiv(loads[i].sessions, p.Sizing.ShardSessions), 1)
		}
		sizes[i].Shards = min(chosen, federation.MaxShards)
	}
	return sizes
}

// peakServing returns the most that each core serves, if every phone follows its best cover at once.
func (p *Plan) peakServing() []load {
	changes := map[time.Duration]map[session.CoreID]load{}
	add := func(t time.Duration, covers []Cover, l load) {
		if changes[t] == nil {
			changes[t] = map[session.CoreID]load{}
		}
		if len(covers) > 0 {
			sum := changes[t][covers[0].Core]
			changes[t][covers[0].Core] = load{sum.sessions + l.sessions, sum.frames + l.frames}
		}
	}
	for _, cell := range p.Cells {
		f := &p.Footprints[cell.footprint]
		l := load{cell.Count, f.frames() * cell.Count / f.Count}
		add(-1, cell.Timeline[0].Covers, l)
		for i, c := range cell.Timeline[1:] {
			add(c.At, cell.Timeline[i].Covers, load{-l.sessions, -l.frames})
			add(c.At, c.Covers, l)
		}
	}
	last := slices.Max(p.Federation.CoreIDs())
	now, peak := make([]load, last), make([]load, last)
	for _, t := range slices.Sorted(maps.Keys(changes)) {
		for core, change := range changes[t] {
			l := &now[core-1]
			*l = load{l.sessions + change.sessions, l.frames + change.frames}
			peak[core-1] = load{max(peak[core-1].sessions, l.sessions), max(peak[core-1].frames, l.frames)}
		}
	}
	return peak
}

// Processors estimates how many a machine needs to play the whole plan in real time, with so many processes.
func (p *Plan) Processors(processes int) int {
	const framesEach, phonesEach, processesEach = 70_000, 25_000, 6
	frames := 0
	for i := range p.Footprints {
		frames += p.Footprints[i].frames()
	}
	return max(int(float64(frames)/framesEach+float64(p.Phones)/phonesEach+float64(processes)/processesEach), 1)
}
