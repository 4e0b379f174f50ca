package scenario

import (
	"iter"
	"net/netip"
	"sort"
	"time"

	"baton/internal/model/session"
)

// Plan is a compiled scenario. Its size grows with footprints and events, not
// with phones: a phone is computed from its number when asked for. It is immutable.
type Plan struct {
	*Scenario
	Phones     int // numbered from 0
	Footprints []Footprint
	Crowds     []Crowd
	Edges      []Edge
	PodCount   int
	Cells      []Cell // by ID
	Steps      []Step // by At; triggered steps come last
	Storms     []Storm

	imsis permutation // subscriber number to MSIN
}

// Range is a run of phone numbers.
type Range struct{ First, Count int }

// Contains reports whether the phone is in the range.
func (r Range) Contains(phone int) bool { return phone >= r.First && phone < r.First+r.Count }

// Cell is a run of phones that share all their coverage.
type Cell struct {
	Range
	ID       session.Cell
	Timeline []Coverage // by At; the first is at 0 and also holds before the clock starts

	footprint int
	moved     bool
	movedAt   time.Duration // the last time
	site      session.Cell  // its place in the orbit model, or noSite
}

// Coverage is what a cell hears from At on.
type Coverage struct {
	At     time.Duration
	Covers []Cover // best first
}

// Cover is one core's cover of a cell.
type Cover struct {
	Core  session.CoreID
	Until time.Duration // as its beacon announces it, or Forever
	Storm int           // the index in Plan.Storms of the move that ends it, or -1

	ends time.Duration
}

// CoversAt returns what the cell hears at time t, best first.
func (c *Cell) CoversAt(t time.Duration) []Cover {
	after := sort.Search(len(c.Timeline), func(i int) bool { return c.Timeline[i].At > t })
	return c.Timeline[max(after-1, 0)].Covers
}

// Cell returns the cell with that id.
func (p *Plan) Cell(id session.Cell) *Cell { return &p.Cells[int(id)/p.parts()-1] }

// CellOf returns a phone's cell.
func (p *Plan) CellOf(phone int) *Cell {
	return &p.Cells[sort.Search(len(p.Cells), func(i int) bool { return p.Cells[i].First > phone })-1]
}

// Storm is one move of the phones of one core.
type Storm struct {
	Step          int // its index in Plan.Steps
	From          session.CoreID
	Opens, Closes time.Duration
	Notice        time.Duration // how long before Opens the core learns of it, or Forever
	Legs          []Leg
	Phones        int // silent and detached ones included
}

// Leg is the part of a storm that goes to one core.
type Leg struct {
	To    session.CoreID
	Cells []session.Cell

	ranges []Range
}

// Moves returns the lines that the storm adds to the coverage plan of its
// source, given the wall clock's reading when the run's clock starts.
func (s *Storm) Moves(start time.Time) []session.Move {
	moves := make([]session.Move, len(s.Legs))
	for i, leg := range s.Legs {
		moves[i] = session.Move{
			Cells: leg.Cells, To: leg.To,
			OpensUnixMs: start.Add(s.Opens).UnixMilli(), ClosesUnixMs: start.Add(s.Closes).UnixMilli(),
		}
	}
	return moves
}

// Crowd is one process of phones. It is also the gateway that their far ends are behind.
type Crowd struct {
	Gateway   session.CoreID
	FarEnds   netip.Prefix // routed to Gateway
	Phones    int
	Access    Access // of all its phones
	Unbatched bool   // likewise
	Pod       int    // or NoPod

	footprints []int
}

// Step is one occurrence of an event, listed, drawn at random or from the orbit model.
type Step struct {
	Index   int           // in Plan.Steps
	At      time.Duration // with a Trigger: after it has fired
	Trigger *Trigger
	For     time.Duration // of a fault; Forever: until the lab heals it
	Action  Action
	Storms  []int // of a Move: indexes in Plan.Storms

	arcs []arc
	line int
}

// Trigger fires when a share of the phones of some storms have left their old core.
type Trigger struct {
	Storms []int
	Moved  Share
}

// Reached lists the phones that a Revoke, Replan, Credit, Attach or Detach reaches.
func (s *Step) Reached() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, a := range s.arcs {
			for i := range a.count {
				if !yield(a.phone(i)) {
					return
				}
			}
		}
	}
}

// Reaches reports whether the phone is among Reached.
func (s *Step) Reaches(phone int) bool {
	i := sort.Search(len(s.arcs), func(i int) bool { return s.arcs[i].of.First > phone }) - 1
	return i >= 0 && s.arcs[i].contains(phone)
}

// When returns the time at which an Attach or Detach reaches the phone.
func (s *Step) When(phone int) time.Duration {
	var over time.Duration
	switch a := s.Action.(type) {
	case Attach:
		over = a.Over
	case Detach:
		over = a.Over
	}
	if over == 0 {
		return s.At
	}
	return s.At + time.Duration(hash(uint64(s.Index), uint64(phone))%uint64(over))
}

// arc is a stretch of a ring: the first `ring` phones of a range, in some order.
type arc struct {
	of                 Range
	order              permutation
	ring, start, count int
}

func (a arc) phone(i int) int { return a.of.First + a.order.invert((a.start+i)%a.ring) }

func (a arc) contains(phone int) bool {
	if !a.of.Contains(phone) {
		return false
	}
	rank := a.order.apply(phone - a.of.First)
	return rank < a.ring && (rank-a.start+a.ring)%a.ring < a.count
}
