package coverage

import (
	"slices"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// detourLingers is how long after a link's return the mesh may still go round it.
const detourLingers = 10 * time.Second

// Forecast is a federation's sky, with the cores that fly in it.
type Forecast struct {
	Sky    *orbit.Sky       // nil without an orbit
	Planes []session.CoreID // as the sky numbers them
}

// latest keeps a process from laying out one file's sky again for each question.
var latest struct {
	sync.Mutex
	topology *federation.Topology
	forecast Forecast
}

// Of returns a federation's forecast.
func Of(t *federation.Topology) Forecast {
	latest.Lock()
	defer latest.Unlock()
	if latest.topology != t {
		sky, _ := t.Sky() // a file with a bad orbit is refused when it is read
		latest.topology, latest.forecast = t, Forecast{sky, t.Flying()}
	}
	return latest.forecast
}

// At returns the sky's time.
func (f Forecast) At(now time.Time) time.Duration { return max(now.Sub(f.Sky.Start()), 0) }

// Marked returns a copy of a core's links, with Foreseen set.
func (f Forecast) Marked(core session.CoreID, links []admin.Link) []admin.Link {
	links = slices.Clone(links)
	for i, link := range links {
		links[i].Foreseen = link.Via != 0 && f.Detour(core, link.Core, time.Now())
	}
	return links
}

// Detour reports whether the orbit has parted two cores, or did a moment ago, so that a detour between them is no fault.
func (f Forecast) Detour(a, b session.CoreID, now time.Time) bool {
	first, second := slices.Index(f.Planes, a), slices.Index(f.Planes, b)
	if f.Sky == nil || first < 0 && second < 0 {
		return false
	}
	// The status that shows the detour is read a little earlier or later than now.
	from, to := f.At(now.Add(-detourLingers)), f.At(now)+time.Second
	if first < 0 || second < 0 {
		return len(f.Sky.PlaneOutages(max(first, second), from, to)) > 0
	}
	return len(f.Sky.CrosslinkOutages(first, second, from, to)) > 0
}
