package home

import (
	"cmp"
	"slices"
	"sort"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// blocks is the pools that this home allocates from, in the three orders that it needs them in.
type blocks struct {
	logged    []*pool // in the order in which it got them
	byAddress []*pool // those that are not empty
	shares    []anchorShare
}

// anchorShare is a home's blocks at one anchor.
type anchorShare struct {
	anchor   session.ShardID
	pools    []*pool
	size     int // of those
	anchored int // all homes' addresses there
}

func (a *anchorShare) held() (n int) {
	for _, p := range a.pools {
		n += int(p.held)
	}
	return n
}

// withRoom returns the oldest pool that is not full, or nil.
func (a *anchorShare) withRoom() *pool {
	for _, p := range a.pools {
		if p.held < p.Size {
			return p
		}
	}
	return nil
}

// set replaces the pools.
func (b *blocks) set(pools []*pool) {
	*b = blocks{logged: pools}
	counted := map[int]bool{} // ranges
	for _, p := range pools {
		if p.Size > 0 {
			b.byAddress = append(b.byAddress, p)
		}
		i := slices.IndexFunc(b.shares, func(share anchorShare) bool { return share.anchor == p.Anchor })
		if i < 0 {
			i, b.shares = len(b.shares), append(b.shares, anchorShare{anchor: p.Anchor})
		}
		share := &b.shares[i]
		share.pools = append(share.pools, p)
		share.size += int(p.Size)
		if !counted[p.Range] {
			share.anchored += int(p.RangeSize)
		}
		counted[p.Range] = true
	}
	slices.SortFunc(b.byAddress, func(a, b *pool) int { return cmp.Compare(a.First, b.First) })
}

// SetLayout applies a later layout. The home's blocks of new ranges are its own at once. Those that another has had come by cession.go.
// It reports false, and changes nothing, if the layout gives a block of this home's to nobody.
func (s *State) SetLayout(l federation.HomeLayout) bool {
	old, pools := s.layout, s.Addresses.logged
	sameBlock := func(a, b federation.Allotment) bool { return a.Block == b.Block }
	keeps := len(l.Blocks) >= len(old.Blocks) && slices.EqualFunc(l.Blocks[:len(old.Blocks)], old.Blocks, sameBlock)
	if len(l.Homes) == 0 || len(l.Issuers) == 0 && !keeps {
		return false
	}
	if old.Version == 0 && (l.Version == 0 || l.Finished > 0) { // the shard is new, and so is all that it has
		old, pools = federation.HomeLayout{Homes: l.Homes}, nil
	}
	ranges := 0
	for _, a := range slices.Concat(old.Blocks, old.Foreign) {
		ranges = max(ranges, a.Range+1)
	}
	for _, a := range l.Blocks {
		if a.Range >= ranges {
			pools = append(pools, &pool{Allotment: a})
		}
	}
	if l.Finished != old.Finished {
		s.Rehoming.endRound()
	}
	s.layout, s.prefix = l, max(s.prefix, l.Prefix)
	s.Addresses.setPools(pools)
	s.Addresses.cede()
	s.briefNewHomes(old.Homes)
	if l.Reanchoring != old.Reanchoring {
		s.reanchoring.beginStep()
	}
	return true
}

// setPools replaces the pools, and gives them the anchors of this home's layout. One that was ceded may come from another version.
func (as *addresses) setPools(pools []*pool) {
	for _, p := range pools {
		if p.Range >= 0 && p.Range < len(as.layout.Anchorages) {
			p.Anchor = as.layout.Anchorages[p.Range].Anchor
		}
	}
	as.set(pools)
	as.abroad = map[federation.Anchorage]bool{}
	for _, a := range as.layout.Anchorages {
		if a.Anchor.Core() != a.Core {
			as.abroad[federation.Anchorage{Core: a.Core, Anchor: a.Anchor}] = true
		}
	}
}

// codeLayout writes or reads the layout, and the state of its blocks. Below level 4 the layout is the founding one.
func (as *addresses) codeLayout(c *wire.Codec) {
	if c.Since(4) {
		pools := as.logged
		as.layout.Code(c)
		wire.List(c, &pools, func(p **pool, c *wire.Codec) {
			*p = cmp.Or(*p, &pool{})
			(*p).Allotment.Code(c)
		})
		as.setPools(pools)
	}
	for _, p := range as.logged {
		p.code(c)
	}
}

// poolOf returns the pool of an address, or nil if this shard does not allocate it.
func (as *addresses) poolOf(a session.Address) *pool {
	pools := as.byAddress
	after := sort.Search(len(pools), func(i int) bool { return pools[i].First > a })
	if after == 0 || !pools[after-1].Contains(a) {
		return nil
	}
	return pools[after-1]
}

// foreignBlockOf returns the block of an address that the layout gives another home, or nil.
func (en *env) foreignBlockOf(a session.Address) *federation.Allotment {
	blocks := en.layout.Foreign
	after := sort.Search(len(blocks), func(i int) bool { return blocks[i].First > a })
	if after == 0 || !blocks[after-1].Contains(a) {
		return nil
	}
	return &blocks[after-1]
}

// anchorOf returns the anchor of an address, or zero if this shard can have no session on it.
func (as *addresses) anchorOf(a session.Address) session.ShardID {
	if block := as.blockOf(a); block != nil {
		return block.Anchor
	}
	return 0
}

// blockOf returns the block of an address, whichever home's it is, or nil.
func (as *addresses) blockOf(a session.Address) *federation.Allotment {
	if p := as.poolOf(a); p != nil {
		return &p.Allotment
	}
	if block := as.foreignBlockOf(a); block != nil {
		return block
	}
	for i := range as.layout.Blocks { // its pool is on its way here
		if block := &as.layout.Blocks[i]; block.Contains(a) {
			return block
		}
	}
	return nil
}

// briefNewHomes has the first home tell those that the last version of the layout lacked what the operator has told all the others.
func (s *State) briefNewHomes(known []session.ShardID) {
	for _, home := range s.layout.Homes {
		if s.self != s.layout.Homes[0] || slices.Contains(known, home) {
			continue
		}
		for _, p := range s.Plans.List() {
			s.Plans.feedDefinition(home, &p)
		}
		if len(s.Consumers.forgotten) > 0 && s.AtLevel(level.V5) {
			s.Feeds.send(home, &s.Consumers.forgotten, true)
		}
	}
}
