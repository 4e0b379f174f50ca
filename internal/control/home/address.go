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

// addresses is IP address management. An address is free, then held by a session or fixed for a subscriber, then retired, then free again.
//
// Invariants:
//   - A retired address is freed only once its anchors, and each core that may still serve it, have dropped it: see await.go.
//   - An address goes only to a session with a higher number than all that have had it: see succession.go.
//   - Only the home whose pool it is in frees it: see cession.go.
type addresses struct {
	*env
	feeds *feeds

	blocks
	abroad  map[federation.Anchorage]bool // an index of the layout: the anchors that have ranges of another core's pools
	silent  map[session.ShardID]bool      // by anchor
	awaited map[session.Address]awaited
	// closingTwice has the retired addresses of a moving range that neither of their two anchors has dropped yet.
	closingTwice map[session.Address]struct{}
	ended        succession
	loans        loans
	quarantine   []quarantined   // oldest first
	chosenAnchor session.ShardID // see prefer
}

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

// prefer has allocations start at an anchor, until it is called with zero.
func (as *addresses) prefer(anchor session.ShardID) { as.chosenAnchor = anchor }

// poolFor returns a pool with room, or nil. It is a silent anchor's only if no other has room.
func (as *addresses) poolFor(sub *subscriber, at session.ShardID) *pool {
	return cmp.Or(as.poolAmong(sub, at, false), as.poolAmong(sub, at, true))
}

// mayAnchorAt has a subscriber that is bound to a core follow that core's addresses, wherever they move.
func (as *addresses) mayAnchorAt(sub *subscriber, anchor session.ShardID) bool {
	return sub.anchor == 0 || sub.anchor == anchor.Core() || as.abroad[federation.Anchorage{Core: sub.anchor, Anchor: anchor}]
}

// poolAmong chooses among the anchors that are silent, or those that are not. It starts at the
// leader's choice. For a log entry that has none, the serving shard says where to start.
func (as *addresses) poolAmong(sub *subscriber, at session.ShardID, silent bool) *pool {
	shares, wanted := as.shares, cmp.Or(as.chosenAnchor, at)
	first := slices.IndexFunc(shares, func(share anchorShare) bool { return share.anchor == wanted })
	if first < 0 {
		first = int(at.Core()) + at.Index()
	}
	for i := range shares {
		share := &shares[(first+i)%len(shares)]
		if p := share.withRoom(); p != nil && as.mayAnchorAt(sub, share.anchor) && as.silent[share.anchor] == silent {
			return p
		}
	}
	return nil
}

// WarnOfFullAnchors names each ground core at which this home has no address left. The totals hide that, and a subscriber may be bound to one core.
func (as *addresses) WarnOfFullAnchors(st *admin.NodeStatus, t *federation.Topology) {
	free := map[session.CoreID]int{}
	for _, share := range as.shares {
		free[share.anchor.Core()] += share.size - share.held()
	}
	for _, core := range t.Grounds {
		if left, anchors := free[core]; anchors && left == 0 {
			text := "it has no address left at " + t.Core(core).Name + ", and refuses the attaches of subscribers that can have no other anchor"
			st.Warnings = append(st.Warnings, admin.Warning{Code: admin.AnchorFull, Text: text})
		}
	}
}

// closing is an address that waits for a shard to apply its feed up to a position.
type closing struct {
	after   stream.Position
	address session.Address
}

// retire frees an address once each of its anchors has applied everything fed to it so far. Serving cores may be awaited too.
// No later session than lastUser has had it.
func (as *addresses) retire(a session.Address, lastUser session.ID) {
	if earlier := as.loans.lastUsers[a]; earlier != 0 || as.poolOf(a) == nil {
		as.loans.lastUsers[a] = max(lastUser, earlier)
	}
	if second := as.secondAnchorOf(a); second != 0 {
		as.closingTwice[a] = struct{}{}
		as.awaitClose(second, a)
	}
	as.awaitClose(as.anchorOf(a), a)
}

func (as *addresses) awaitClose(anchor session.ShardID, a session.Address) {
	h := as.feeds.holder(anchor)
	h.closing = append(h.closing, closing{as.feeds.streams.To(feedKey(h.shard)).End(), a})
	left := as.quota()
	if as.AtLevel(level.V4) { // one command may retire many
		left = quota.OneRow()
	}
	as.freeAddresses(h, &left)
}

// FeedTrimmed frees the addresses that an anchor or a serving core has now dropped.
func (as *addresses) FeedTrimmed(to session.ShardID) {
	left := as.quota()
	as.freeAddresses(as.feeds.holder(to), &left)
}

func (as *addresses) hasAddressesToFree(h *holder) bool {
	return len(h.dropping) > 0 && h.dropping[0].after <= as.feeds.stopped(h) || len(h.closing) > 0 && h.closing[0].after <= as.feeds.dropped(h)
}

func (as *addresses) freeAddresses(h *holder, left *quota.Left) {
	as.stopAwaiting(h, as.feeds.stopped(h), left)
	for left.Any() && len(h.closing) > 0 && h.closing[0].after <= as.feeds.dropped(h) {
		left.Change()
		a := h.closing[0].address
		if _, twice := as.closingTwice[a]; twice {
			delete(as.closingTwice, a)
		} else {
			as.freeUnlessAwaited(a)
		}
		h.closing = h.closing[1:]
	}
}
