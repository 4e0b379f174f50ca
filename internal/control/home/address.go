package home

import (
	"cmp"
	"slices"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
)

// pool allocates one block in constant time, however full it is: first the
// addresses never used, then those that have been free the longest.
type pool struct {
	federation.Allotment
	held  uint32
	fresh uint32   // offsets from here on have never been handed out
	freed []uint32 // may list offsets that were since reserved
	taken []uint64 // a bit for each offset; allocated on first use
}

// reserve takes one particular address, and reports whether it was free.
func (p *pool) reserve(a session.Address) bool {
	if p.taken == nil {
		p.taken = make([]uint64, (p.Size+63)/64)
	}
	offset := a - p.First
	word, bit := &p.taken[offset/64], uint64(1)<<(offset%64)
	if *word&bit != 0 {
		return false
	}
	*word |= bit
	p.held++
	return true
}

// allocate takes any address. The pool must not be full.
func (p *pool) allocate() session.Address {
	for {
		offset := p.fresh
		if p.fresh < p.Size {
			p.fresh++
		} else {
			offset, p.freed = p.freed[0], p.freed[1:]
		}
		if a := p.First + session.Address(offset); p.reserve(a) {
			return a
		}
	}
}

func (p *pool) free(a session.Address) {
	offset := uint32(a - p.First)
	p.taken[offset/64] &^= 1 << (offset % 64)
	p.held--
	p.freed = append(p.freed, offset)
}

func (p *pool) code(c *wire.Codec) {
	wire.Int(c, &p.held)
	wire.Int(c, &p.fresh)
	wire.Ints(c, &p.freed)
	wire.Ints(c, &p.taken)
}

// poolFor returns a pool with room, or nil. It is a silent anchor's only if no other has room.
func (s *State) poolFor(sub *subscriber, at session.ShardID) *pool {
	return cmp.Or(s.poolAmong(sub, at, false), s.poolAmong(sub, at, true))
}

// mayAnchorAt has a subscriber that is bound to a core follow that core's addresses, wherever they move.
func (s *State) mayAnchorAt(sub *subscriber, anchor session.ShardID) bool {
	return sub.anchor == 0 || sub.anchor == anchor.Core() || s.abroad[federation.Anchorage{Core: sub.anchor, Anchor: anchor}]
}

// poolAmong chooses among the anchors that are silent, or those that are not. It starts at the
// leader's choice. For a log entry that has none, the serving shard says where to start.
func (s *State) poolAmong(sub *subscriber, at session.ShardID, silent bool) *pool {
	shares, wanted := s.addresses.shares, cmp.Or(s.chosenAnchor, at)
	first := slices.IndexFunc(shares, func(share anchorShare) bool { return share.anchor == wanted })
	if first < 0 {
		first = int(at.Core()) + at.Index()
	}
	for i := range shares {
		share := &shares[(first+i)%len(shares)]
		if p := share.withRoom(); p != nil && s.mayAnchorAt(sub, share.anchor) && s.silent[share.anchor] == silent {
			return p
		}
	}
	return nil
}

// WarnOfFullAnchors names each ground core at which this home has no address left. The totals hide that, and a subscriber may be bound to one core.
func (s *State) WarnOfFullAnchors(st *admin.NodeStatus, t *federation.Topology) {
	free := map[session.CoreID]int{}
	for _, share := range s.addresses.shares {
		free[share.anchor.Core()] += share.size - share.held()
	}
	for _, core := range t.Grounds {
		if left, anchors := free[core]; anchors && left == 0 {
			text := "it has no address left at " + t.Core(core).Name + ", and refuses the attaches of subscribers that can have no other anchor"
			st.Warnings = append(st.Warnings, admin.Warning{Code: admin.AnchorFull, Text: text})
		}
	}
}

// retire frees an address once each of its anchors has applied everything fed to it so far. Serving cores may be awaited too.
// No later session than lastUser has had it.
func (s *State) retire(a session.Address, lastUser session.ID) {
	if s.poolOf(a) == nil {
		s.rehoming.loans.lastUsers[a] = lastUser
	}
	if second := s.secondAnchorOf(a); second != 0 {
		s.reanchoring.closingTwice[a] = struct{}{}
		s.awaitClose(second, a)
	}
	s.awaitClose(s.anchorOf(a), a)
}

func (s *State) awaitClose(anchor session.ShardID, a session.Address) {
	h := s.holder(anchor)
	h.closing = append(h.closing, closing{s.streams.To(feedKey(h.shard)).End(), a})
	left := s.quota()
	if s.AtLevel(level.V4) { // one command may retire many
		left = quota.OneRow()
	}
	s.freeAddresses(h, &left)
}

// FeedTrimmed frees the addresses that an anchor or a serving core has now dropped.
func (s *State) FeedTrimmed(to session.ShardID) {
	left := s.quota()
	s.freeAddresses(s.holder(to), &left)
}

// dropped returns how much of its feed a shard has applied at every replica.
func (s *State) dropped(h *holder) stream.Position {
	return s.streams.End(feedKey(h.shard)) - stream.Position(s.streams.Kept(feedKey(h.shard)))
}

// stopped returns up to where in its feed a core serves nothing that it was told to drop. One whose lease has ended applies it all before it serves again.
func (s *State) stopped(h *holder) stream.Position {
	if h.servesNothing() {
		return s.streams.End(feedKey(h.shard))
	}
	return s.dropped(h)
}

func (s *State) hasAddressesToFree(h *holder) bool {
	return len(h.dropping) > 0 && h.dropping[0].after <= s.stopped(h) || len(h.closing) > 0 && h.closing[0].after <= s.dropped(h)
}

func (s *State) freeAddresses(h *holder, left *quota.Left) {
	s.stopAwaiting(h, s.stopped(h), left)
	for left.Any() && len(h.closing) > 0 && h.closing[0].after <= s.dropped(h) {
		left.Change()
		a := h.closing[0].address
		if _, twice := s.reanchoring.closingTwice[a]; twice {
			delete(s.reanchoring.closingTwice, a)
		} else {
			s.freeUnlessAwaited(a)
		}
		h.closing = h.closing[1:]
	}
}
