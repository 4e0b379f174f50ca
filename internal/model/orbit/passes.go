package orbit

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/model/session"
)

// One overlap before its satellite sets, a cell goes to whichever satellite in
// sight will set last. Each choice thus depends on the one before, back to time zero.
// So that any time costs the same, the choosing starts afresh in each block of an
// hour, which may cost one short pass. Each cell's blocks begin at a time of their own.
const (
	blockSeconds = 3600
	// searchSeconds is how often a cell looks for a satellite while none in sight will do.
	searchSeconds = 5
	// outlastSeconds is how much later than the present satellite another must set to be worth having.
	outlastSeconds = 1
	// usualChoices is room for the choices of most blocks, so that their lists need not grow.
	usualChoices = 32
)

// Pass is a satellite's turn at serving a cell.
type Pass struct {
	Satellite
	// The cell is above the least elevation from Rises to Sets, and is served from From to Until.
	// A pass shares the cell with the one before and the one after, but never with both at once.
	Rises, From, Until, Sets time.Duration
}

// recent remembers something of a cell's last few blocks.
type recent[T any] [3]atomic.Pointer[remembered[T]]

// cellMemory is what has lately been worked out for a cell.
type cellMemory struct {
	choices recent[choice]
	passes  recent[Pass]
}

type remembered[T any] struct {
	block int
	items []T
}

func (r *recent[T]) of(block int, workOut func() []T) []T {
	slot := &r[block%len(r)]
	known := slot.Load()
	if known == nil || known.block != block {
		known = &remembered[T]{block, workOut()}
		slot.Store(known)
	}
	return known.items
}

// Passes returns, in order, the passes that serve a cell at any time from one time to another, both included.
func (s *Sky) Passes(cell session.Cell, from, to time.Duration) []Pass {
	return s.appendPasses(nil, &s.memories[cell], cell, from, to)
}

func (s *Sky) appendPasses(passes []Pass, memory *cellMemory, cell session.Cell, from, to time.Duration) []Pass {
	// A pass may be chosen in one block, and be served in the next or the one before.
	for n := s.blockAt(cell, s.skyTime(from)-s.longestPass); n <= s.blockAt(cell, s.skyTime(to)+s.longestPass); n++ {
		for _, p := range memory.passes.of(n, func() []Pass { return s.block(memory, cell, n) }) {
			if p.From <= to && p.Until > from {
				passes = append(passes, p)
			}
		}
	}
	return passes
}

// phase is how far into each hour a cell's blocks begin. The golden ratio spreads any run of cells evenly.
func phase(cell session.Cell) float64 {
	_, fraction := math.Modf(float64(cell) * math.Phi)
	return fraction * blockSeconds
}

func (s *Sky) blockAt(cell session.Cell, t float64) int {
	return max(int(math.Floor((t-phase(cell))/blockSeconds)), 0)
}

// blockStart returns when a block begins. The first begins well before time zero, so that
// the cells are out of step by then, unless the ring says which plane has the cell at zero.
func (s *Sky) blockStart(cell session.Cell, n int) float64 {
	switch {
	case n > 0:
		return phase(cell) + float64(n)*blockSeconds
	case s.firstPlanes != nil:
		return 0
	}
	return phase(cell) - 1.5*blockSeconds
}

// block returns the passes that are chosen in one block. Their ends depend on those of its neighbours.
func (s *Sky) block(memory *cellMemory, cell session.Cell, n int) []Pass {
	chosen := make([]choice, 0, 3*usualChoices)
	for m := max(n-1, 0); m <= n+1; m++ {
		for _, c := range memory.choices.of(m, func() []choice { return s.choose(cell, m) }) {
			if len(chosen) == 0 || c.sets > chosen[len(chosen)-1].sets+outlastSeconds { // a block may begin with the last choice of the one before
				chosen = append(chosen, c)
			}
		}
	}
	chosen = s.share(s.withoutNeedless(chosen))
	passes := make([]Pass, 0, usualChoices)
	for _, c := range chosen {
		if c.block == n {
			passes = append(passes, Pass{c.Satellite, s.realTime(c.rises), s.realTime(c.from), s.realTime(c.until), s.realTime(c.sets)})
		}
	}
	return slices.Clone(passes)
}

// choice is a Pass in sky seconds, with the block that chose it.
type choice struct {
	Satellite
	block                    int
	rises, from, until, sets float64
}

// choose returns one block's choices. Each sets later than the one before.
func (s *Sky) choose(cell session.Cell, n int) []choice {
	chosen := make([]choice, 0, usualChoices)
	place := s.cells[cell].site()
	for t, end := s.blockStart(cell, n), s.blockStart(cell, n+1); t < end; {
		last := choice{sets: math.Inf(-1)}
		if len(chosen) > 0 {
			last = chosen[len(chosen)-1]
		}
		first, after := 0, len(s.planes)
		if t == 0 && s.firstPlanes != nil {
			first, after = s.firstPlanes[cell], s.firstPlanes[cell]+1
		}
		next, found := s.motion.lastToSet(&place, t, last.sets+outlastSeconds, first, after)
		t += searchSeconds
		if found {
			next.block = n
			chosen = append(chosen, next)
			t = max(t, next.sets-s.config.Overlap.Seconds())
		}
	}
	return slices.Clone(chosen)
}

// withoutNeedless drops each choice whose neighbours overlap well enough without it, as happens where a block begins. It works in place.
func (s *Sky) withoutNeedless(chosen []choice) []choice {
	kept := chosen[:0]
	for i, c := range chosen {
		needless := len(kept) > 0 && i+1 < len(chosen) && chosen[i+1].rises <= kept[len(kept)-1].sets-s.config.Overlap.Seconds()
		if !needless {
			kept = append(kept, c)
		}
	}
	return kept
}

// share sets when each choice serves. One gives the cell up early if the next would
// otherwise be left less than an overlap to pass it on. Nothing is served before time
// zero, and no handover is all but over by then.
func (s *Sky) share(chosen []choice) []choice {
	overlap := s.config.Overlap.Seconds()
	for i := len(chosen) - 1; i >= 0; i-- {
		c := &chosen[i]
		c.until = c.sets
		if i+1 < len(chosen) {
			next := chosen[i+1]
			c.until = min(c.sets, max(next.until-overlap, (next.rises+next.until)/2))
		}
	}
	for len(chosen) > 0 && (chosen[0].until <= 0 || chosen[0].until < overlap && len(chosen) > 1 && chosen[1].rises <= 0) {
		chosen = chosen[1:]
	}
	for i := range chosen {
		chosen[i].from = max(chosen[i].rises, 0)
		if i >= 2 {
			chosen[i].from = max(chosen[i].from, chosen[i-2].until)
		}
	}
	return chosen
}
