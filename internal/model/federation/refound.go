package federation

import (
	"slices"

	"baton/internal/model/session"
)

// Refound suits a file that has grown to a new federation. That has the same homes, and no retired shards of planes.
// It has the same ranges too unless the pools differ, so that fixed addresses can be restored.
func (f *File) Refound() {
	*f = f.Clone()
	for i := range f.Cores {
		c := &f.Cores[i]
		c.Shards = slices.DeleteFunc(c.Shards, func(s Shard) bool { return s.Retire && c.Kind == Plane }) // the layout may name a ground shard's place
	}
	if f.Layout == nil {
		if !slices.ContainsFunc(f.Cores, shiftsLoad) {
			return
		}
		f.layOutAfresh()
	}
	l := Layout{Realms: slices.Clone(f.Layout.Realms), Ranges: f.Layout.rangesAfterMoves(), Rehomings: f.Layout.Rehomings}
	l.OpenRehomings, l.DoneRehomings, l.InheritedRehomings = len(l.Rehomings), len(l.Rehomings), len(l.Rehomings)
	for _, s := range f.Layout.Serving {
		if f.Cores[s.Core-1].retiresShards() {
			l.Serving = append(l.Serving, s)
		}
	}
	if l.checkCovers(f) != nil {
		l.Ranges = nil
		for i := range l.Realms {
			l.Realms[i].Pools = nil
		}
		for _, c := range f.Cores {
			if c.retiresShards() {
				l.Ranges = append(l.Ranges, l.newRanges(&c)...)
			} else {
				l.Ranges = append(l.Ranges, cutEqually(c.ID, len(c.Shards), c.Pools())...)
			}
		}
	}
	for i, anchor := range f.wantedAnchors(l.Ranges) {
		if anchor != l.Ranges[i].Anchor() {
			l.Ranges[i].MovedTo = refTo(anchor)
		}
	}
	l.OpenRanges = len(l.Ranges)
	f.setNextLayout(l)
}

// shiftsLoad reports whether a core is not to hold all the subscribers and addresses that the formulas give it.
func shiftsLoad(c Core) bool {
	return c.Kind == Ground && (c.Retire || c.retiresShards() || len(c.SubscribersAt)+len(c.AddressesAt) > 0)
}

func (c *Core) retiresShards() bool {
	return slices.ContainsFunc(c.Shards, func(s Shard) bool { return s.Retire })
}

// layOutAfresh gives a file the layout of the formulas, with every slot and session moved to where the file wants it.
// The formulas count the places of retired shards too, and those may have no nodes.
func (f *File) layOutAfresh() {
	l := f.LayoutInForce()
	t := &Topology{File: *f, GroundShards: f.stayingGroundShards()}
	for {
		t.directory = l.directory()
		round := t.planRound()
		if len(round) == 0 {
			break
		}
		l.Rehomings = append(l.Rehomings, round...)
	}
	for _, c := range f.Cores {
		if c.retiresShards() && len(c.ShardIDs()) > 0 {
			l.Serving = append(l.Serving, Serving{Core: c.ID, Lasting: len(c.Shards)})
		}
	}
	f.Layout = &l
	f.Open()
}

// MakeRoomFor lets a refounded file hold all that a backup of old has, whatever has been edited.
// Records name their cores, so one that f lacks is kept as a name. In the same pools, a fixed address may now be in another home's block.
func (f *File) MakeRoomFor(old *Topology) {
	var oldPools []Pool
	for _, was := range old.Cores {
		oldPools = append(oldPools, was.Pools()...)
		if !was.Kind.Stateless() && !slices.ContainsFunc(f.Cores, func(c Core) bool { return c.Name == was.Name }) {
			f.Cores = append(f.Cores, Core{ID: session.CoreID(len(f.Cores) + 1), Name: was.Name, Kind: Retired})
		}
	}
	l := f.LayoutInForce()
	keepsAddresses := slices.ContainsFunc(l.Ranges, func(r Range) bool { return slices.ContainsFunc(oldPools, Pool{r.First, r.Size}.Overlaps) })
	if keepsAddresses && len(l.homes()) > 1 {
		l.InheritedLoans = true
		f.setNextLayout(l)
	}
}
