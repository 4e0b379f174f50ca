package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/model/session"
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

// gain notes that the cell is moved at t, and returns its coverage with a lasting cover by that core in front.
func (c *Cell) gain(core session.CoreID, t time.Duration) []Cover {
	c.moved, c.movedAt = true, t
	others := slices.DeleteFunc(slices.Clone(c.covers()), func(v Cover) bool { return v.Core == core })
	return append([]Cover{lasting(core)}, others...)
}

// bestOf returns the cell's best cover by one of the cores. It looks at the coverage
// that lasts into t from before, so that steps at one instant do not chain.
func (c *Cell) bestOf(cores []session.CoreID, t time.Duration) (Cover, bool) {
	for _, v := range c.CoversAt(t - 1) {
		if v.ends > t && slices.Contains(cores, v.Core) {
			return v, true
		}
	}
	return Cover{}, false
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

// standing is how a cell stands to a step. A share is of all that are not outside it, and takes them in this order.
type standing uint8

const (
	staying standing = iota
	leaving
	spokenFor // another step has moved it at this instant, so it counts but is not taken
	outside
)

// pick returns the selected share of each footprint's cells.
func (c *compiler) pick(step *Step, sel Selection, judge func(*Cell) standing) (picked [][]*Cell) {
	var seen int
	for i, f := range c.Footprints {
		if !sel.includes(f.Group) {
			continue
		}
		c.effort += len(c.cells[i])
		var by [outside + 1][]*Cell
		for _, cell := range c.cells[i] {
			if sel.sites == nil || slices.Contains(sel.sites, cell.site) {
				cell.expire(step.At)
				s := judge(cell)
				by[s] = append(by[s], cell)
			}
		}
		if first := by[staying]; len(first) > 1 {
			random := rand.New(rand.NewPCG(hash(c.Seed, drawCells, uint64(step.Index)), uint64(i)))
			random.Shuffle(len(first), func(a, b int) { first[a], first[b] = first[b], first[a] })
		}
		cells := slices.Concat(by[staying], by[leaving])
		free := phonesIn(cells)
		n := free + phonesIn(by[spokenFor])
		cells, _ = c.take(cells, min(sel.Share.Of(seen+n)-sel.Share.Of(seen), free))
		if len(cells) > 0 {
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

// move sends a cell that several of the sources cover from the best of them only.
func (c *compiler) move(step *Step, m Move) {
	for _, index := range step.Storms {
		from := c.Storms[index].From
		targets := c.Federation.targets(m, from)
		picked := c.pick(step, m.Selection, func(cell *Cell) standing {
			switch cover, ok := cell.bestOf(m.From, step.At); {
			case !ok || cover.Core != from:
				return outside
			case cell.moved && cell.movedAt == step.At:
				return spokenFor
			case cover.ends != Forever:
				return leaving
			}
			return staying
		})
		for i, cells := range c.deal(picked, targets) {
			c.send(index, targets[i].Core, cells)
		}
	}
}

// targets returns where a move sends the phones of one core: never back to it.
func (f Federation) targets(m Move, from session.CoreID) []Weight {
	targets := slices.Clone(m.To)
	if m.To == nil {
		ring := slices.Clone(m.ring)
		if ring == nil {
			ring = coreRange(1, f.Cores())
		}
		ring = slices.DeleteFunc(ring, func(c session.CoreID) bool { return f.IsGround(c) != f.IsGround(from) })
		own := slices.Index(ring, from)
		other := (own + 1) % len(ring)
		if m.Swaps {
			other = min(max(own, 0)^1, len(ring)-1) // the last of an odd number has none
		}
		targets = []Weight{{ring[other], 1}}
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
		covers := cell.gain(to, storm.Opens)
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
	dealt := c.deal(c.pick(step, a.Selection, func(*Cell) standing { return staying }), even(a.Cores))
	for i, cells := range dealt {
		for _, cell := range cells {
			covers := cell.gain(a.Cores[i], step.At)
			for j := 1; j < len(covers); j++ {
				covers[j].ends = min(covers[j].ends, step.At+a.Over)
			}
			cell.hear(step.At, covers)
		}
	}
	step.reachCells(dealt)
}

// detachFrom reaches the phones that some cores cover.
func (c *compiler) detachFrom(step *Step, d Detach) {
	step.reachCells(c.pick(step, d.Selection, func(cell *Cell) standing {
		if _, ok := cell.bestOf(d.Cores, step.At); ok {
			return staying
		}
		return outside
	}))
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
		cell.ID = c.cellID(len(c.Cells), c.Footprints[cell.footprint].part)
		c.Cells = append(c.Cells, *cell)
	}
	for _, storm := range c.Storms {
		for i := range storm.Legs {
			leg := &storm.Legs[i]
			for _, r := range leg.ranges {
				for phone := r.First; r.Contains(phone); {
					cell := c.CellOf(phone)
					leg.Cells, phone = append(leg.Cells, cell.ID), cell.First+cell.Count
				}
			}
			slices.Sort(leg.Cells)
		}
	}
}
