package federation

import (
	"slices"

	"baton/internal/model/session"
)

// A giver cedes one run of its addresses, taken as a ring. Over all its places that run has its share of the free addresses on
// average, and a step changes that little. So at some place it has its share, wherever they lie.

// PlaceCessions sets Unused in the rehomings that f announces, and that old lacks. freeAt returns an even sample of a giver's free addresses.
func (f *File) PlaceCessions(old *Topology, freeAt func(giver session.ShardID) []session.Address) {
	first := len(old.layout.Rehomings)
	if len(f.Layout.Rehomings) <= first {
		return
	}
	done := *f.Layout
	done.OpenRehomings, done.DoneRehomings = len(done.Rehomings), len(done.Rehomings)
	ranges := make([][]Allotment, old.layout.OpenRanges)
	for _, b := range old.Allotments() {
		ranges[b.Range] = append(ranges[b.Range], b)
	}
	for i, c := range old.cessions(&done)[first:] {
		c.unused = c.fairestPlace(ranges, slices.Sorted(slices.Values(freeAt(c.from))))
		f.Layout.Rehomings[first+i].Unused = uint16(c.unused)
		for r := range ranges { // no taker gives in the same round
			ranges[r], _ = c.cut(ranges[r])
		}
	}
}

// fairestPlace returns the middle of the longest run of places at which the ceded part of a sample is nearest to the share.
func (c cession) fairestPlace(ranges [][]Allotment, free []session.Address) (place uint64) {
	const step = 16
	var has int
	own := make([][]Allotment, len(ranges))
	for r := range ranges {
		own[r] = slices.DeleteFunc(slices.Clone(ranges[r]), func(b Allotment) bool { return b.Home != c.from })
		has += countIn(own[r], free)
	}
	if has < 2 || c.share >= WholeShare {
		return (WholeShare - min(c.share, WholeShare)) / 2
	}
	fair := min(max(int((uint64(has)*c.share+WholeShare/2)/WholeShare), 1), has-1)
	var run, longest uint64
	least := has
	for c.unused = 0; c.unused < WholeShare; c.unused += step {
		off := -fair
		for _, blocks := range own {
			_, ceded := c.cut(slices.Clone(blocks))
			off += countIn(ceded, free)
		}
		switch off := max(off, -off); {
		case off < least:
			least, run, longest = off, 1, 0
		case off == least:
			run++
		default:
			run = 0
		}
		if run > longest {
			longest, place = run, c.unused-run/2*step
		}
	}
	return place
}

func countIn(blocks []Allotment, sorted []session.Address) (count int) {
	for _, b := range blocks {
		from, _ := slices.BinarySearch(sorted, b.First)
		for ; from < len(sorted) && b.Contains(sorted[from]); from++ {
			count++
		}
	}
	return count
}
