package orbit

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/model/sgp4"
)

// SGP4 is too slow to run for each look that a cell takes, so a fleet's positions are tabulated once a minute, an hour at a time,
// and a cubic through four samples gives those between them to within metres. Each hour also lists, for each tile of the
// ground and each minute, the few satellites that may be in sight from it. See journal/real-sky.md.
const (
	sampleSeconds  = 60
	samplesPerHour = 3600 / sampleSeconds
	// hoursKept spans the blocks that the passes at one time depend on, for cells of every phase.
	hoursKept = 8
	tileDeg   = 10
	tileRow   = 360 / tileDeg
	tiles     = tileRow * 180 / tileDeg
	// tileRadius bounds the angle from a tile's middle to its places, with the 0.2° by which a zenith leans on the ellipsoid.
	tileRadius = (tileDeg/math.Sqrt2 + 0.2) * degree
	// halfSampleAngle bounds how far any satellite moves over the ground in half the time between samples.
	halfSampleAngle = 1.35e-3 * sampleSeconds / 2
	// farSamples is how long a satellite over the far half of the Earth takes at least to come near a tile.
	farSamples = 7
	// A satellite outside these distances from the Earth's centre has fallen, or its elements are too old to mean anything.
	leastRadiusKm, mostRadiusKm = earthRadiusKm + 120, earthRadiusKm + 2200
	polarRadiusKm               = 6356.75
)

func (p Position) tile() int {
	return min(int((p.LatDeg+90)/tileDeg), 180/tileDeg-1)*tileRow + min(int((p.LonDeg+180)/tileDeg), tileRow-1)
}

func middleOf(tile int) vector {
	return Position{(float64(tile/tileRow)+0.5)*tileDeg - 90, (float64(tile%tileRow)+0.5)*tileDeg - 180}.vector()
}

// track is a satellite's samples, in km and in the Earth's own axes. It is nil for one that is not flying.
type track []vector

// at returns the position at x, which counts samples and must have two of them on each side.
func (tr track) at(x float64) vector {
	i := int(x)
	u := x - float64(i)
	s := tr[i-1 : i+3]
	outer, inner := u*(u-1)*(1.0/6), (u+1)*(u-2)*0.5
	a, b, c, d := outer*(2-u), inner*(u-1), -inner*u, outer*(u+1)
	return vector{a*s[0].x + b*s[1].x + c*s[2].x + d*s[3].x, a*s[0].y + b*s[1].y + c*s[2].y + d*s[3].y, a*s[0].z + b*s[1].z + c*s[2].z + d*s[3].z}
}

// hour is the table of one hour of sky time. Its tracks run on for a whole pass before and after it.
type hour struct {
	number int
	origin float64 // the sky time of each track's first sample
	margin int     // how many samples come before the hour
	tracks []track // by the fleet's index
	// nearCos is, for each satellite, the cosine of the angle from a tile's middle beyond which it is out of sight all over the tile.
	nearCos []float64
	nearby  [tiles]atomic.Pointer[nearby]
}

// nearby lists, for each sample of an hour and the next one's first, the satellites that may be in sight of a tile within half a sample of it.
// Those that stay longest come first.
type nearby struct {
	starts [samplesPerHour + 2]int32 // of each sample's part of the list
	list   []candidate
}

// candidate is a satellite near a tile. It is out of sight there from half a sample after the sample `leaves`.
type candidate struct{ index, leaves uint16 }

// x returns a sky time as a count of samples.
func (h *hour) x(t float64) float64 { return (t - h.origin) / sampleSeconds }

// candidates returns every satellite that can be in sight of a tile at x, which is within the hour.
func (h *hour) candidates(tile int, x float64) []candidate {
	lists := h.nearby[tile].Load()
	if lists == nil {
		lists = h.listNearby(middleOf(tile))
		h.nearby[tile].Store(lists)
	}
	k := int(x+0.5) - h.margin
	return lists.list[lists.starts[k]:lists.starts[k+1]]
}

func (h *hour) listNearby(middle vector) *nearby {
	var bySample [samplesPerHour + 1][]candidate
	for i, tr := range h.tracks {
		leaves, nearCos := len(tr)-1, h.nearCos[i]
		for k := leaves; k >= h.margin; k-- {
			along := tr[k].dot(middle)
			switch {
			case along <= 0:
				k -= farSamples
				leaves = k - 1
			case along*along < nearCos*nearCos*tr[k].dot(tr[k]):
				leaves = k - 1
			case k-h.margin < len(bySample):
				bySample[k-h.margin] = append(bySample[k-h.margin], candidate{uint16(i), uint16(leaves)})
			}
		}
	}
	var lists nearby
	for k, list := range bySample {
		slices.SortFunc(list, func(a, b candidate) int { return int(b.leaves) - int(a.leaves) })
		lists.starts[k+1] = lists.starts[k] + int32(len(list))
	}
	lists.list = slices.Concat(bySample[:]...)
	return &lists
}

// ephemeris keeps the hours that were asked about last.
type ephemeris struct {
	start        time.Time
	orbits       []*sgp4.Orbit
	ageMinutes   []float64 // of each orbit's elements at time zero
	longestPass  float64
	elevationDeg float64

	tabulating sync.Mutex
	hours      []atomic.Pointer[hour] // by their number, modulo the length
}

func (e *ephemeris) hourAt(t float64) *hour {
	number := int(math.Floor(t / 3600))
	slot := &e.hours[(number%len(e.hours)+len(e.hours))%len(e.hours)]
	if h := slot.Load(); h != nil && h.number == number {
		return h
	}
	e.tabulating.Lock()
	defer e.tabulating.Unlock()
	h := slot.Load()
	if h == nil || h.number != number {
		h = e.tabulate(number)
		slot.Store(h)
	}
	return h
}

func (e *ephemeris) tabulate(number int) *hour {
	h := &hour{number: number, margin: int(e.longestPass/sampleSeconds) + 4, tracks: make([]track, len(e.orbits)), nearCos: make([]float64, len(e.orbits))}
	first := int64(number*3600 - h.margin*sampleSeconds)
	h.origin = float64(first)
	turns := make([][2]float64, samplesPerHour+1+2*h.margin)
	for k := range turns {
		at := time.Unix(e.start.Unix()+first+int64(k*sampleSeconds), int64(e.start.Nanosecond()))
		turns[k][0], turns[k][1] = math.Sincos(-sgp4.SiderealAngle(at))
	}
	for i, o := range e.orbits {
		tr, highestKm := make(track, len(turns)), 0.0
		for k, turn := range turns {
			km, flying := o.Position(e.ageMinutes[i] + (h.origin+float64(k*sampleSeconds))/60)
			tr[k] = vector{km[0], km[1], km[2]}.turned(turn[0], turn[1])
			radiusKm := tr[k].length()
			if !flying || radiusKm < leastRadiusKm || radiusKm > mostRadiusKm {
				tr = nil
				break
			}
			highestKm = max(highestKm, radiusKm)
		}
		h.tracks[i] = tr
		h.nearCos[i] = math.Cos(widestReach(highestKm, e.elevationDeg) + tileRadius + halfSampleAngle)
	}
	return h
}

// widestReach bounds a satellite's reach anywhere on the ellipsoid, where the ground may be lower than the sphere's and its horizon may lean.
func widestReach(radiusKm, elevationDeg float64) float64 {
	return reachAt(radiusKm*earthRadiusKm/polarRadiusKm, elevationDeg-0.2).angle
}
