package orbit

import (
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// Survey is what a sky does in a span from time zero.
type Survey struct {
	Span    time.Duration `json:"span_ns"`
	Passes  Spread        `json:"passes"`  // from rising to setting, of the satellites that served
	Windows Spread        `json:"windows"` // of the moves between planes
	// InPlane counts the changes of satellite within a plane, and ShortWindows the moves that got less than the overlap.
	InPlane      int    `json:"in_plane"`
	ShortWindows int    `json:"short_windows"`
	Gaps         Spread `json:"gaps"`
	Outages      Spread `json:"feeder_outages"`
	// Isolations are the spans in which a plane serves a cell and has no path to a station.
	Isolations Spread        `json:"isolations"`
	Cells      []CellSurvey  `json:"cells"`
	Planes     []PlaneSurvey `json:"planes"`
	// Serving counts looks, one a sky minute, at planes that serve a cell: by the relays
	// between the plane and a station. Isolated counts those that found no path.
	Serving  []int `json:"serving_by_relays"`
	Isolated int   `json:"serving_isolated"`
}

// CellSurvey is one cell's part of a Survey.
type CellSurvey struct {
	Cell
	Passes  Spread `json:"passes"`
	Windows Spread `json:"windows"`
	Gaps    Spread `json:"gaps"`
}

// PlaneSurvey is one plane's part of a Survey.
type PlaneSurvey struct {
	Moves   int    `json:"moves"` // that leave it
	Outages Spread `json:"feeder_outages"`
}

// Spread sums up some durations.
type Spread struct {
	Count int           `json:"count"`
	Least time.Duration `json:"least_ns"`
	Most  time.Duration `json:"most_ns"`
	Sum   float64       `json:"sum_s"`
}

// Mean returns zero if there are none.
func (s Spread) Mean() time.Duration {
	return time.Duration(s.Sum / float64(max(s.Count, 1)) * float64(time.Second))
}

func note(d time.Duration, spreads ...*Spread) {
	for _, s := range spreads {
		if s.Count == 0 {
			s.Least = d
		}
		s.Count, s.Least, s.Most, s.Sum = s.Count+1, min(s.Least, d), max(s.Most, d), s.Sum+d.Seconds()
	}
}

// Survey follows every cell and plane from time zero for a span.
func (s *Sky) Survey(span time.Duration) Survey {
	wide := *s
	wide.motion = s.motion.keeping(s.skyTime(span))
	return wide.survey(span)
}

// surveyBatch is how many cells' passes are worked out side by side.
const surveyBatch = 512

// everyCellsPasses yields each cell's passes from time zero, in the order of the cells, so that sums do not depend on the number of processors.
// It leaves nothing in the sky's memory, and reuses the lists.
func (s *Sky) everyCellsPasses(span time.Duration) iter.Seq2[Cell, []Pass] {
	return func(yield func(Cell, []Pass) bool) {
		passes := make([][]Pass, surveyBatch)
		for batch := range slices.Chunk(s.cells, surveyBatch) {
			var workers sync.WaitGroup
			var taken atomic.Int64
			for range runtime.GOMAXPROCS(0) {
				workers.Go(func() {
					for i := int(taken.Add(1)) - 1; i < len(batch); i = int(taken.Add(1)) - 1 {
						passes[i] = s.appendPasses(passes[i][:0], new(cellMemory), batch[i].ID, 0, span)
					}
				})
			}
			workers.Wait()
			for i, cell := range batch {
				if !yield(cell, passes[i]) {
					return
				}
			}
		}
	}
}

func (s *Sky) survey(span time.Duration) Survey {
	v := Survey{Span: span, Planes: make([]PlaneSurvey, len(s.planes))}
	minute := s.realTime(60)
	serving := make([][]bool, span/minute+1) // by minute and plane
	for i := range serving {
		serving[i] = make([]bool, len(s.planes))
	}
	duties := make([][]Span, len(s.planes)) // when each serves any cell
	for cell, passes := range s.everyCellsPasses(span) {
		c := CellSurvey{Cell: cell}
		for i, p := range passes {
			note(p.Sets-p.Rises, &c.Passes, &v.Passes)
			duties[p.Plane] = joined(duties[p.Plane], Span{p.From, min(p.Until, span)})
			for m := (p.From + minute - 1) / minute; m*minute < min(p.Until, span); m++ {
				serving[m][p.Plane] = true
			}
			if i > 0 && passes[i-1].Plane == p.Plane {
				v.InPlane++
			}
		}
		for _, m := range movesOf(cell.ID, passes, 0, span) {
			note(m.Closes-m.Opens, &c.Windows, &v.Windows)
			v.Planes[m.From].Moves++
			if m.Closes-m.Opens < s.Overlap()-s.Overlap()/100 {
				v.ShortWindows++
			}
		}
		for _, gap := range gapsOf(passes, 0, span) {
			note(gap.Until-gap.From, &c.Gaps, &v.Gaps)
		}
		v.Cells = append(v.Cells, c)
	}
	for _, o := range s.Outages(0, span) {
		note(o.Until-o.From, &v.Planes[o.Plane].Outages, &v.Outages)
	}
	for plane, spans := range duties {
		for _, duty := range spans {
			for _, i := range s.Isolations(plane, duty.From, duty.Until) {
				note(i.Until-i.From, &v.Isolations)
			}
		}
	}
	for m, planes := range serving {
		v.countRelays(s.Relays(time.Duration(m)*minute), planes)
	}
	return v
}

// joined adds a span to others that are in order and apart, and keeps them so.
func joined(spans []Span, s Span) []Span {
	first := sort.Search(len(spans), func(i int) bool { return spans[i].Until >= s.From })
	after := first
	for ; after < len(spans) && spans[after].From <= s.Until; after++ {
		s = Span{min(s.From, spans[after].From), max(s.Until, spans[after].Until)}
	}
	return slices.Replace(spans, first, after, s)
}

func (v *Survey) countRelays(relays []int, serving []bool) {
	for plane, n := range relays {
		switch {
		case !serving[plane]:
		case n < 0:
			v.Isolated++
		default:
			v.Serving = slices.Concat(v.Serving, make([]int, max(n+1-len(v.Serving), 0)))
			v.Serving[n]++
		}
	}
}
