package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/session"
)

// A footprint starts as one cell. A step that treats some of a cell's phones
// differently splits it. A share takes whole cells as far as it can, so cells
// grow in number with the steps, and never double.

func lasting(core session.CoreID) Cover {
	return Cover{Core: core, Until: Forever, Storm: -1, ends: Forever}
}

// covers returns the cell's latest coverage.
func (c *Cell) covers() []Cover { return c.Timeline[len(c.Timeline)-1].Covers }

// hear sets the cell's coverage from t on. The first entry is never replaced: it holds before the clock starts.
func (c *Cell) hear(t time.Duration, covers []Cover) {
	covers = slices.DeleteFunc(covers, func(v Cover) bool { return v.ends <= t })
	slices.SortStableFunc(covers, func(a, b Cover) int { return cmp.Compare(b.Until, a.Until) })
	if last := len(c.Timeline) - 1; last > 0 && c.Timeline[last].At == t {
		c.Timeline = c.Timeline[:last]
	}
	c.Timeline = append(c.Timeline, Coverage{t, covers})
}

// expire records the end of every cover that ends by t.
func (c *Cell) expire(t time.Duration) {
	for {
		next := Forever
		for _, v := range c.covers() {
			next = min(next, v.ends)
		}
		if next == Forever || next > t {
			return
		}
		c.hear(next, slices.Clone(c.covers()))
	}
}

// gain returns the cell's coverage with a lasting cover by that core in front.
func (c *Cell) gain(core session.CoreID) []Cover {
	others := slices.DeleteFunc(slices.Clone(c.covers()), func(v Cover) bool { return v.Core == core })
	return append([]Cover{lasting(core)}, others...)
}

// coveredBy reports whether one of the cores covers the cell at t and did so
// just before, so that steps at one instant do not chain; and whether for good.
func (c *Cell) coveredBy(cores []session.CoreID, t time.Duration) (covered, stays bool) {
	before := c.CoversAt(t - 1)
	for _, v := range c.covers() {
		if slices.Contains(cores, v.Core) && slices.ContainsFunc(before, func(b Cover) bool { return b.Core == v.Core }) {
			covered, stays = true, stays || v.ends == Forever
		}
	}
	return covered, stays
}

// take removes n phones from the front of cells, and splits one cell if it must.
func (c *compiler) take(cells []*Cell, n int) (taken, rest []*Cell) {
	for n > 0 {
		cell := cells[0]
		if cell.Count > n {
			front := *cell
			front.Count, front.Timeline = n, slices.Clone(cell.Timeline)
			c.effort += len(cell.Timeline)
			cell.First, cell.Count = cell.First+n, cell.Count-n
			all := c.cells[cell.footprint]
			c.cells[cell.footprint] = slices.Insert(all, slices.Index(all, cell), &front)
			return append(taken, &front), cells
		}
		taken, cells, n = append(taken, cell), cells[1:], n-cell.Count
	}
	return taken, cells
}

func phonesIn(cells []*Cell) (n int) {
	for _, c := range cells {
		n += c.Count
	}
	return n
}

// pick returns, for each footprint, the selected share of the cells that the
// cores cover (nil: of all). Cells that are not leaving already go first.
func (c *compiler) pick(step *Step, sel Selection, cores []session.CoreID) (picked [][]*Cell) {
	var seen int
	for i, f := range c.Footprints {
		if !sel.includes(f.Group) {
			continue
		}
		c.effort += len(c.cells[i])
		var staying, leaving []*Cell
		for _, cell := range c.cells[i] {
			if sel.sites != nil && !slices.Contains(sel.sites, cell.site) {
				continue
			}
			cell.expire(step.At)
			if covered, stays := cell.coveredBy(cores, step.At); stays || cores == nil {
				staying = append(staying, cell)
			} else if covered {
				leaving = append(leaving, cell)
			}
		}
		if len(staying) > 1 {
			random := rand.New(rand.NewPCG(hash(c.Seed, drawCells, uint64(step.Index)), uint64(i)))
			random.Shuffle(len(staying), func(a, b int) { staying[a], staying[b] = staying[b], staying[a] })
		}
		cells := append(staying, leaving...)
		n := phonesIn(cells)
		if cells, _ = c.take(cells, sel.Share.Of(seen+n)-sel.Share.Of(seen)); len(cells) > 0 {
			picked = append(picked, cells)
		}
		seen += n
	}
	return picked
}

// deal splits each footprint's cells among the cores by weight, and returns each core's cells.
func (c *compiler) deal(picked [][]*Cell, weights []Weight) [][]*Cell {
	dealt := make([][]*Cell, len(weights))
	for _, cells := range picked {
		for i, n := range apportion(phonesIn(cells), weights) {
			var taken []*Cell
			taken, cells = c.take(cells, n)
			dealt[i] = append(dealt[i], taken...)
		}
	}
	return dealt
}

func (c *compiler) move(step *Step, m Move) {
	for _, index := range step.Storms {
		from := c.Storms[index].From
		targets := c.Federation.targets(m, from)
		for i, cells := range c.deal(c.pick(step, m.Selection, []session.CoreID{from}), targets) {
			c.send(index, targets[i].Core, cells)
		}
	}
}

// targets returns where a move sends the phones of one core: never back to it.
func (f Federation) targets(m Move, from session.CoreID) []Weight {
	targets := slices.Clone(m.To)
	switch {
	case m.To != nil:
	case f.IsGround(from):
		targets = []Weight{{session.CoreID(int(from)%f.Ground + 1), 1}}
	default:
		targets = []Weight{{f.Plane((int(from)-f.Ground)%f.Planes + 1), 1}}
	}
	return slices.DeleteFunc(targets, func(w Weight) bool { return w.Core == from })
}

// send makes the cells one leg of a storm.
func (c *compiler) send(index int, to session.CoreID, cells []*Cell) {
	if len(cells) == 0 {
		return
	}
	storm, leg := &c.Storms[index], Leg{To: to}
	for _, cell := range cells {
		covers := cell.gain(to)
		for i, v := range covers {
			if v.Core == storm.From && storm.Closes < v.ends {
				covers[i] = Cover{v.Core, storm.Closes, index, storm.Closes}
			}
		}
		cell.hear(storm.Opens, covers)
		leg.ranges = append(leg.ranges, cell.Range)
		storm.Phones, c.effort = storm.Phones+cell.Count, c.effort+2*entryEffort
	}
	storm.Legs = append(storm.Legs, leg)
}

// attachAt puts phones under another core. Their old covers last, with no end announced, until all have attached.
func (c *compiler) attachAt(step *Step, a Attach) {
	dealt := c.deal(c.pick(step, a.Selection, nil), even(a.Cores))
	for i, cells := range dealt {
		for _, cell := range cells {
			covers := cell.gain(a.Cores[i])
			for j := 1; j < len(covers); j++ {
				covers[j].ends = min(covers[j].ends, step.At+a.Over)
			}
			cell.hear(step.At, covers)
		}
	}
	step.reachCells(dealt)
}

func even(cores []session.CoreID) []Weight {
	weights := make([]Weight, len(cores))
	for i, core := range cores {
		weights[i] = Weight{core, 1}
	}
	return weights
}

func (s *Step) reachCells(cells [][]*Cell) {
	for _, cell := range slices.Concat(cells...) {
		s.arcs = append(s.arcs, arc{of: cell.Range, ring: cell.Count, count: cell.Count})
	}
	slices.SortFunc(s.arcs, func(a, b arc) int { return a.of.First - b.of.First })
}

// numberCells fixes the cells, once no step can split one any more.
func (c *compiler) numberCells() {
	for _, cell := range slices.Concat(c.cells...) {
		cell.expire(Forever)
		cell.ID = session.Cell(len(c.Cells) + 1)
		c.Cells = append(c.Cells, *cell)
	}
	for _, storm := range c.Storms {
		for i := range storm.Legs {
			leg := &storm.Legs[i]
			for _, r := range leg.ranges {
				for id := c.CellOf(r.First).ID; id <= c.CellOf(r.First+r.Count-1).ID; id++ {
					leg.Cells = append(leg.Cells, id)
				}
			}
			slices.Sort(leg.Cells)
		}
	}
}
