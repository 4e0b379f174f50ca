package federation

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Every address has one allocator. The founding homes share each range by their realms' weights. A home that gives away
// a part of its slots cedes the same part of its addresses in every range, those that are added later too.

// Allotment is a block that one home allocates, out of a range that one shard anchors.
type Allotment struct {
	Block
	Home, Anchor session.ShardID
	Range        int // its place in the layout
	RangeSize    uint32
}

// Code implements wire.Coder.
func (a *Allotment) Code(c *wire.Codec) {
	wire.Int(c, &a.First)
	wire.Int(c, &a.Size)
	wire.Int(c, &a.Home)
	wire.Int(c, &a.Anchor)
	wire.Int(c, &a.Range)
	wire.Int(c, &a.RangeSize)
}

// Overlap returns the addresses that are in both blocks.
func (b Block) Overlap(other Block) Block {
	first := max(b.First, other.First)
	end := min(uint64(b.First)+uint64(b.Size), uint64(other.First)+uint64(other.Size))
	return Block{first, uint32(end - min(end, uint64(first)))}
}

// allotments returns every home's blocks of the open ranges, range by range.
func (t *Topology) allotments(l *Layout) (all []Allotment) {
	cessions := t.cessions(l)
	for i, r := range l.Ranges[:l.OpenRanges] {
		blocks := t.foundingAllotments(l.Realms, i, r)
		var unfinished []Allotment
		for _, c := range cessions {
			var ceded []Allotment
			blocks, ceded = c.cut(blocks)
			for _, b := range ceded {
				if c.half {
					unfinished = append(unfinished, b.with(b.part(0, 1, 2), c.from), b.with(b.part(1, 2, 2), c.to))
				} else {
					blocks = append(blocks, b.with(b.Block, c.to))
				}
			}
		}
		all = append(append(all, blocks...), unfinished...)
	}
	return all
}

func (a *Allotment) with(b Block, home session.ShardID) Allotment {
	return Allotment{b, home, a.Anchor, a.Range, a.RangeSize}
}

func (t *Topology) foundingAllotments(realms []Realm, place int, r Range) (blocks []Allotment) {
	var before, whole uint64
	for _, realm := range realms {
		whole += t.Core(realm.Core).weight()
	}
	for _, realm := range realms {
		weight := t.Core(realm.Core).weight()
		share := r.Block().part(before, before+weight, whole)
		for s := range realm.Homes {
			blocks = append(blocks, Allotment{share.part(uint64(s), uint64(s+1), uint64(realm.Homes)), realm.Core.Shard(s), r.Anchor(), place, r.Size})
		}
		before += weight
	}
	return blocks
}

// cession is a home's giving up so many parts in WholeShare of the addresses that it has. In an open round only half of those go.
type cession struct {
	from, to session.ShardID
	share    uint64
	unused   uint64 // see Rehoming.Unused
	half     bool
}

// WholeShare is the denominator of a share of a home's addresses.
const WholeShare = 1 << 16

// cessions weighs each slot as its part of its realm's weight.
func (t *Topology) cessions(l *Layout) (cessions []cession) {
	d, loads := (&Layout{Realms: l.Realms}).directory(), map[session.ShardID]uint64{}
	slotWeight := func(r *RealmSlots) uint64 { return t.Core(r.Realm).weight() * WholeShare / uint64(len(r.Homes)) }
	for i := range d {
		for _, home := range d[i].Homes {
			loads[home] += slotWeight(&d[i])
		}
	}
	for i, r := range l.Rehomings[:l.OpenRehomings] {
		from, to, realm := r.From.ID(), r.To.ID(), d.Of(r.Realm)
		moved := uint64(r.apply(realm.Homes)) * slotWeight(realm)
		cessions = append(cessions, cession{from, to, moved * WholeShare / max(loads[from], 1), uint64(r.Unused), i >= l.DoneRehomings})
		loads[from] -= moved
		loads[to] += moved
	}
	return cessions
}

// cut takes the share as one run of the giver's addresses in one range, taken as a ring. So it splits two blocks at most.
func (c cession) cut(blocks []Allotment) (kept, ceded []Allotment) {
	var has uint64
	for _, b := range blocks {
		if b.Home == c.from {
			has += uint64(b.Size)
		}
	}
	due := uint32((has*c.share + WholeShare/2) / WholeShare)
	after := uint32((has*c.unused + WholeShare/2) / WholeShare)
	for i := len(blocks) - 1; due > 0; i-- {
		if i < 0 {
			i = len(blocks) - 1
		}
		b := blocks[i]
		if b.Home != c.from {
			continue
		}
		tail := min(after, b.Size)
		size := min(due, b.Size-tail)
		head := b.Size - size - tail
		after -= tail
		due -= size
		if size == 0 && tail > 0 {
			continue
		}
		ceded = append(ceded, b.with(Block{b.First + session.Address(head), size}, c.from))
		left := []Allotment{b.with(Block{b.First, head}, c.from), b.with(Block{b.First + session.Address(head+size), tail}, c.from)}
		blocks = slices.Replace(blocks, i, i+1, slices.DeleteFunc(left, func(a Allotment) bool { return a.Size == 0 })...)
	}
	return blocks, ceded
}

// Blocks returns the addresses that only this home shard allocates.
func (t *Topology) Blocks(home session.ShardID) (blocks []Block) {
	for _, a := range t.HomeLayout(home).Blocks {
		blocks = append(blocks, a.Block)
	}
	return blocks
}

// Allotments returns every home's blocks.
func (t *Topology) Allotments() []Allotment { return t.allotments(&t.layout) }
