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

// addresses is the blocks that this home allocates, in the three orders that it needs them in.
type addresses struct {
	logged    []*pool // as the layout lists them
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

func (as *addresses) add(blocks []federation.Allotment) {
	for _, block := range blocks {
		p := &pool{Allotment: block}
		as.logged = append(as.logged, p)
		if p.Size > 0 {
			as.byAddress = append(as.byAddress, p)
		}
		i := slices.IndexFunc(as.shares, func(share anchorShare) bool { return share.anchor == p.Anchor })
		if i < 0 {
			i, as.shares = len(as.shares), append(as.shares, anchorShare{anchor: p.Anchor})
		}
		share := &as.shares[i]
		share.pools = append(share.pools, p)
		share.size += int(p.Size)
		share.anchored += int(p.RangeSize)
	}
	slices.SortFunc(as.byAddress, func(a, b *pool) int { return cmp.Compare(a.First, b.First) })
}

// SetLayout applies a later layout. It reports false, and changes nothing, if that lacks a block which this home has.
func (s *State) SetLayout(l federation.HomeLayout) bool {
	had := len(s.layout.Blocks)
	if len(l.Blocks) < had || !slices.Equal(l.Blocks[:had], s.layout.Blocks) {
		return false
	}
	s.layout = l
	s.addresses.add(l.Blocks[had:])
	return true
}

// codeLayout writes or reads the layout, and the state of its blocks. Below level 4 the layout is the founding one.
func (s *State) codeLayout(c *wire.Codec) {
	if c.Since(4) {
		var l federation.HomeLayout
		if !c.Reading() {
			l = s.layout
		}
		l.Code(c)
		if c.Reading() && !s.SetLayout(l) {
			c.Fail()
		}
	}
	for _, p := range s.addresses.logged {
		p.code(c)
	}
}

// poolOf returns the pool of an address, or nil if this shard does not allocate it.
func (s *State) poolOf(a session.Address) *pool {
	pools := s.addresses.byAddress
	after := sort.Search(len(pools), func(i int) bool { return pools[i].First > a })
	if after == 0 || !pools[after-1].Contains(a) {
		return nil
	}
	return pools[after-1]
}

// anchorOf returns the anchor of an address, or zero if this shard does not allocate it.
func (s *State) anchorOf(a session.Address) session.ShardID {
	if p := s.poolOf(a); p != nil {
		return p.Anchor
	}
	return 0
}

// holdsSlotOf reports whether a subscriber may be created here. No attach or request would find one that was at another shard.
func (s *State) holdsSlotOf(imsi session.IMSI) bool {
	return !s.AtLevel(level.V4) || len(s.layout.Slots) > 0 && s.layout.Slots.Home(imsi) == s.self
}
