package orbit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// finestSeconds is the shortest outage of a link, or return of one, that is sure to be seen.
const finestSeconds = 0.1

// airKm is the height of the air that a crosslink must pass above.
const airKm = 80

// Feeder is a link between a satellite and a station.
type Feeder struct {
	Satellite
	Station int `json:"station"` // its index in Stations
}

// A margin is the angle by which a link is within its reach at sky time t. It is below zero in an outage.
type margin func(t float64) float64

// Feeder returns the plane's shortest feeder at that time, or false in an outage.
func (s *Sky) Feeder(plane int, at time.Duration) (Feeder, bool) {
	feeder, margin := s.feeder(plane, s.skyTime(at))
	return feeder, margin >= 0
}

func (s *Sky) feeder(plane int, t float64) (best Feeder, margin float64) {
	return s.motion.feeder(plane, s.stationSites, t)
}

// Outage is a span in which no satellite of a plane sees a station.
type Outage struct {
	Plane int
	Span
}

// Outages returns the feeder outages between two times, cut to fit, in order of their start.
func (s *Sky) Outages(from, to time.Duration) []Outage {
	var outages []Outage
	for plane := range s.planes {
		for _, span := range s.PlaneOutages(plane, from, to) {
			outages = append(outages, Outage{plane, span})
		}
	}
	slices.SortStableFunc(outages, func(a, b Outage) int { return cmp.Compare(a.From, b.From) })
	return outages
}

// PlaneOutages returns the spans of Outages that are of one plane.
func (s *Sky) PlaneOutages(plane int, from, to time.Duration) []Span {
	return s.outages(from, to, s.planes[plane].rate+earthSpin, func(t float64) float64 {
		_, margin := s.feeder(plane, t)
		return margin
	})
}

// Crosslinked reports whether some satellite of one plane is in range and in sight of one of another.
func (s *Sky) Crosslinked(a, b int, at time.Duration) bool {
	return s.config.CrosslinkKm == 0 || s.crosslink(a, b)(s.skyTime(at)) >= 0
}

func (s *Sky) crosslink(a, b int) margin {
	p, q := &s.planes[min(a, b)], &s.planes[max(a, b)]
	inSight := math.Acos((earthRadiusKm+airKm)/p.radiusKm) + math.Acos((earthRadiusKm+airKm)/q.radiusKm)
	cosInRange := (p.radiusKm*p.radiusKm + q.radiusKm*q.radiusKm - s.config.CrosslinkKm*s.config.CrosslinkKm) / (2 * p.radiusKm * q.radiusKm)
	reach := min(inSight, math.Acos(min(max(cosInRange, -1), 1)))
	ample := math.Cos(reach / 2) // there is no need to find a pair nearer than this
	return func(t float64) float64 { return reach - math.Acos(s.motion.closest(min(a, b), max(a, b), t, ample)) }
}

// CrosslinkOutages returns the spans between two times in which two planes have no crosslink.
func (s *Sky) CrosslinkOutages(a, b int, from, to time.Duration) []Span {
	if s.config.CrosslinkKm == 0 {
		return nil
	}
	return s.outages(from, to, s.planes[a].rate+s.planes[b].rate, s.crosslink(a, b))
}

// Relays returns, for each plane, the fewest other planes on a path to a station at that time, or -1 if there is none.
func (s *Sky) Relays(at time.Duration) []int {
	relays := make([]int, len(s.planes))
	var reached []int
	for plane := range relays {
		_, fed := s.Feeder(plane, at)
		if fed {
			reached = append(reached, plane)
		} else {
			relays[plane] = -1
		}
	}
	for i := 0; i < len(reached); i++ {
		for plane := range relays {
			if relays[plane] < 0 && s.Crosslinked(plane, reached[i], at) {
				relays[plane], reached = relays[reached[i]]+1, append(reached, plane)
			}
		}
	}
	return relays
}

// Isolations returns the spans between two times in which a plane has no path to a station.
func (s *Sky) Isolations(plane int, from, to time.Duration) []Span {
	fastest := earthSpin
	for i := range s.planes {
		fastest = max(fastest, s.planes[i].rate)
	}
	return s.outages(from, to, 2*fastest, func(t float64) float64 { return s.wayDown(plane, t) })
}

// wayDown is the margin of a plane's best path to a station, and a path's is the least of its links'.
// It stops looking once it has a path that works, so a margin above zero may be less than the best.
func (s *Sky) wayDown(plane int, t float64) float64 {
	ample := s.planes[plane].feeder.angle / 4
	_, best := s.feeder(plane, t)
	widths := slices.Repeat([]float64{math.Inf(-1)}, len(s.planes)) // of the best path to each plane
	searched := make([]bool, len(s.planes))
	widths[plane] = math.Inf(1)
	for from := plane; best < ample && from >= 0 && widths[from] > best; {
		searched[from] = true
		next := -1
		for to := range s.planes {
			if searched[to] || best >= ample {
				continue
			}
			width := widths[from]
			if s.config.CrosslinkKm > 0 {
				width = min(width, s.crosslink(from, to)(t))
			}
			if width > max(widths[to], best) {
				_, fed := s.feeder(to, t)
				widths[to], best = width, max(best, min(width, fed))
			}
			if next < 0 || widths[to] > widths[next] {
				next = to
			}
		}
		from = next
		if best > 0 {
			break
		}
	}
	return best
}

// outages returns when a link is out between two times. Its margin changes no
// faster than rate, so the link needs no look until it could have reached zero.
func (s *Sky) outages(from, to time.Duration, rate float64, marginAt margin) []Span {
	var spans []Span
	t, end := s.skyTime(from), s.skyTime(to)
	last := marginAt(t)
	if last < 0 {
		spans = append(spans, Span{from, to})
	}
	out := func(t float64) bool { return marginAt(t) < 0 }
	for t < end {
		next := min(t+max(math.Abs(last)/rate, finestSeconds), end)
		now := marginAt(next)
		switch {
		case now < 0 && last >= 0:
			spans = append(spans, Span{s.realTime(lastTrue(next, t, out)), to})
		case now >= 0 && last < 0:
			spans[len(spans)-1].Until = s.realTime(lastTrue(t, next, out))
		}
		t, last = next, now
	}
	return slices.DeleteFunc(spans, func(span Span) bool { return span.Until <= span.From })
}
