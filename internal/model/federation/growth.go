package federation

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sort"
	"time"

	"go4.org/netipx"

	"baton/internal/model/session"
)

// The layout changes in up to three steps, each a version. A step may be taken only once the one before is in force at every
// shard and gateway, so that nobody is sent an address or a shard that it does not know. spec/layout.pml is the model.
//
//  1. Announce: new ranges are routed and new shards run, but they get no session. Shards that are to be retired get no more grants.
//  2. Open: homes allocate from the new ranges, and sessions go to the new shards. Those that are to be retired close, and drain.
//  3. RemoveClosed: the drained shards lose their nodes.

// Announce gives f the layout in force, with what f adds to it. It replaces any layout that f had. Succeeds says whether the result may be published.
func (f *File) Announce(old *Topology) error {
	f.Layout = old.Layout
	if err := (&Topology{File: *f}).keepsCores(old, true); err != nil {
		return err
	}
	l := old.layout
	l.Ranges, l.Serving = slices.Clone(l.Ranges), nil
	addsShards := false
	for i := range f.Cores {
		c := &f.Cores[i]
		if was := old.Core(c.ID); was != nil && c.Kind.Serves() && len(c.Shards) > len(was.Shards) {
			addsShards = true
		}
		if c.Kind == Ground {
			l.Ranges = append(l.Ranges, l.newRanges(c)...)
		}
		if err := l.announceShards(c, old); err != nil {
			return err
		}
	}
	if addsShards || !reflect.DeepEqual(l, old.layout) {
		f.setNextLayout(l)
	}
	return nil
}

func (l *Layout) lists(core session.CoreID) bool {
	return slices.ContainsFunc(l.Serving, func(s Serving) bool { return s.Core == core })
}

func (f *File) setNextLayout(l Layout) {
	l.Version++
	f.Layout = &l
}

// announceShards lists a core whose shards have changed, with those in service that were so and are to stay.
func (l *Layout) announceShards(c *Core, old *Topology) error {
	retiring := slices.IndexFunc(c.Shards, func(s Shard) bool { return s.Retire })
	was := old.Core(c.ID)
	switch {
	case was == nil && retiring >= 0:
		return fmt.Errorf("%s is new, so none of its shards can be retired", c.Name)
	case was == nil, !c.Kind.Serves(), len(c.ShardIDs()) == 0, !old.layout.lists(c.ID) && retiring < 0 && len(c.Shards) == len(was.Shards):
		return nil
	}
	before := old.serving[c.ID]
	s := Serving{Core: c.ID, Lasting: before.Lasting}
	for i, shard := range c.Shards {
		switch {
		case shard.Retire && slices.Contains(before.Closed, i):
			s.Closed = append(s.Closed, i)
		case !shard.Retire && slices.Contains(before.Shards, i):
			s.Shards = append(s.Shards, i)
		}
	}
	if len(s.Shards) == 0 { // all are being replaced, so they serve until the others can
		s.Shards = before.Shards
	} else if retiring >= 0 {
		s.Lasting = min(s.Lasting, retiring)
	}
	l.Serving = append(l.Serving, s)
	return nil
}

// newRanges shares out the addresses of a core's pools that are in no range yet. Its shards with the fewest are filled first.
func (l *Layout) newRanges(c *Core) (ranges []Range) {
	fresh := c.Addresses()
	has := make([]int, len(c.Shards))
	for _, r := range l.Ranges {
		if r.Core == c.ID && r.Size > 0 {
			fresh.RemoveRange(r.Block().IPRange())
		}
		if anchor := r.Anchor(); anchor.Core() == c.ID {
			has[anchor.Index()] += int(r.Size)
		}
	}
	for s, shard := range c.Shards {
		if shard.Retire {
			has[s] = math.MaxUint32
		}
	}
	blocks, total := blocksOf(fresh)
	for shard, wanted := range fillEvenly(has, total) {
		for wanted > 0 {
			size := min(uint32(wanted), blocks[0].Size)
			ranges = append(ranges, Range{First: blocks[0].First.Addr(), Size: size, Core: c.ID, Shard: shard})
			wanted -= int(size)
			blocks[0] = Block{blocks[0].First + session.Address(size), blocks[0].Size - size}
			if blocks[0].Size == 0 {
				blocks = blocks[1:]
			}
		}
	}
	return ranges
}

// fillEvenly returns what to add to each amount, out of a total, so that the least becomes as great as it can.
func fillEvenly(has []int, total int) []int {
	height := sort.Search(slices.Min(has)+total, func(height int) bool {
		needed := 0
		for _, h := range has {
			needed += max(height-h, 0)
		}
		return needed >= total
	})
	added := make([]int, len(has))
	for i, h := range has {
		added[i] = min(max(height-h, 0), total)
		total -= added[i]
	}
	return added
}

func blocksOf(builder *netipx.IPSetBuilder) (blocks []Block, addresses int) {
	set, _ := builder.IPSet() // fails only for an invalid range, which a checked file does not hold
	for _, r := range set.Ranges() {
		first, last := session.AddressOf(r.From()), session.AddressOf(r.To())
		blocks = append(blocks, Block{first, uint32(last-first) + 1})
		addresses += int(last-first) + 1
	}
	return blocks, addresses
}

// Open takes the second step, and reports whether anything was waiting for it.
func (f *File) Open() bool {
	if f.Layout == nil {
		return false
	}
	l := *f.Layout
	l.OpenRanges, l.Serving = len(l.Ranges), slices.Clone(l.Serving)
	for i := range l.Serving {
		s := &l.Serving[i]
		c := f.Cores[s.Core-1]
		serving := slices.DeleteFunc(slices.Clone(s.Shards), func(shard int) bool { return c.Shards[shard].Retire })
		s.Shards, s.Closed = nil, nil
		for _, shard := range c.ShardIDs() {
			if c.Shards[shard.Index()].Retire {
				s.Closed, s.Lasting = append(s.Closed, shard.Index()), min(s.Lasting, shard.Index())
			} else if c.Kind == Plane || len(serving) == 0 || slices.Contains(serving, shard.Index()) { // a shard that is added to a ground core serves phones only in place of all that did
				s.Shards = append(s.Shards, shard.Index())
			}
		}
	}
	if reflect.DeepEqual(l, *f.Layout) {
		return false
	}
	f.setNextLayout(l)
	return true
}

// PhonesLearn is how long a phone that is served may take to get a revision that is in force at its core.
// It asks every 5 s, and the core has then had that for 3 s.
const PhonesLearn = 3 * time.Second

// ReplacesShards reports whether the second step will close all the shards that serve at some core. Phones must then know the new ones first.
func (t *Topology) ReplacesShards() bool {
	return slices.ContainsFunc(t.layout.Serving, func(s Serving) bool { return t.Core(s.Core).Shards[s.Shards[0]].Retire })
}

// ClosedShards lists the shards that wait for the third step.
func (t *Topology) ClosedShards() (shards []session.ShardID) {
	for _, s := range t.layout.Serving {
		for _, i := range s.Closed {
			shards = append(shards, s.Core.Shard(i))
		}
	}
	return shards
}

// RemoveClosed takes the third step, in a Clone. The shards must be closed, or be all of a ground core that is retired, and hold no session and no usage.
func (f *File) RemoveClosed(shards []session.ShardID) {
	l := *f.Layout
	l.Serving = slices.Clone(l.Serving)
	l.Realms = slices.Clone(l.Realms)
	for i := range l.Realms {
		r := &l.Realms[i]
		if slices.ContainsFunc(shards, func(s session.ShardID) bool { return s.Core() == r.Core && s.Index() < r.Homes }) {
			r.Replicas = r.foundingReplicas(&f.Cores[r.Core-1])
		}
	}
	for i, s := range l.Serving {
		staying := slices.DeleteFunc(slices.Clone(s.Closed), func(shard int) bool { return slices.Contains(shards, s.Core.Shard(shard)) })
		l.Serving[i].Closed = append([]int(nil), staying...)
	}
	for _, shard := range shards {
		f.BuryShard(shard)
	}
	l.Serving = append([]Serving(nil), slices.DeleteFunc(l.Serving, func(s Serving) bool { return len(f.Cores[s.Core-1].ShardIDs()) == 0 })...)
	f.setNextLayout(l)
}

// NoteRemovedHomes follows RemoveClosed. It dates the removal of each home of old that f lacks.
func (f *File) NoteRemovedHomes(old *Topology, unixMs int64) {
	for _, home := range old.Homes {
		if !slices.Contains(f.Cores[home.Core()-1].ShardIDs(), home) {
			f.Layout.RemovedHomes = append(slices.Clip(f.Layout.RemovedHomes), RemovedHome{old.ShardName(home), unixMs})
		}
	}
}

// BuryShard leaves only a shard's place, in a Clone.
func (f *File) BuryShard(shard session.ShardID) {
	c := f.Cores[shard.Core()-1]
	c.Shards[shard.Index()] = Shard{Retire: true}
	f.dropCredentials(fmt.Sprintf("%s.%d.", c.Name, shard.Index()))
}

// BuryCore leaves only a core's id and name, in a Clone.
func (f *File) BuryCore(id session.CoreID) {
	name := f.Cores[id-1].Name
	f.Cores[id-1] = Core{ID: id, Name: name, Kind: Retired}
	f.dropCredentials(name + ".")
	if f.Layout != nil && f.Layout.lists(id) {
		l := *f.Layout
		l.Serving = append([]Serving(nil), slices.DeleteFunc(slices.Clone(l.Serving), func(s Serving) bool { return s.Core == id })...)
		f.setNextLayout(l)
	}
}

// checkCovers fails unless every address of a core's pools is in just one range, of that core, and no other address is.
func (l *Layout) checkCovers(f *File) error {
	for _, c := range f.Cores {
		var ranged netipx.IPSetBuilder
		sum := 0
		for _, r := range l.Ranges {
			if r.Core == c.ID && r.Size > 0 {
				ranged.AddRange(r.Block().IPRange())
				sum += int(r.Size)
			}
		}
		inRanges, _ := blocksOf(&ranged)
		if inPools, total := blocksOf(c.Addresses()); total != sum || !slices.Equal(inRanges, inPools) {
			return fmt.Errorf("the pools of %s cannot change by hand: run `baton apply`", c.Name)
		}
	}
	return nil
}

// keepsLayout fails unless t's layout is that of old, or a later version of it.
func (t *Topology) keepsLayout(old *Topology) error {
	was, is := &old.layout, &t.layout
	sameRange := func(a, b Range) bool { return a.Block() == b.Block() && a.Core == b.Core && a.Shard == b.Shard }
	later := is.Version > was.Version && t.Revision > old.Revision
	extends := is.OpenRanges >= was.OpenRanges && len(is.Ranges) >= len(was.Ranges) && slices.EqualFunc(is.Ranges[:len(was.Ranges)], was.Ranges, sameRange)
	extends = extends && is.OpenRehomings >= was.OpenRehomings && is.DoneRehomings >= was.DoneRehomings &&
		len(is.Rehomings) >= len(was.Rehomings) && slices.Equal(is.Rehomings[:len(was.Rehomings)], was.Rehomings)
	var byHand error
	if !reflect.DeepEqual(is, was) && (!later || !extends) {
		byHand = fmt.Errorf("the layout cannot change from version %d by hand: run `baton apply`", was.Version)
	}
	return cmp.Or(is.checkCovers(&t.File), byHand)
}
