package home

import (
	"math/bits"
	"net/netip"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Only its allocator knows whether an address is free. A session that changes homes, or whose block is ceded, has its address on loan:
// its home gives it to no other session, unless it is fixed, and returns it when it would have freed it.
// A fixed one may since have had a session with a higher prefix than its allocator's, which can then give it to nobody: see succession.go.
// It rests at that session's issuer, which may fix it again, until the allocator has a later prefix.

// loans is the addresses that a home is giving back to their allocators, or has been given back.
type loans struct {
	// lastUsers has, for each borrowed address that is being retired or has been fixed again, a session no earlier than any that has had it.
	lastUsers map[session.Address]session.ID
	// resting is the addresses that are free and in no pool: their block is on its way here, or their allocator's prefix is too low.
	resting []returnedAddress
}

func (ls *loans) code(c *wire.Codec) {
	wire.Map(c, &ls.lastUsers, func(id *session.ID, c *wire.Codec) { wire.Int(c, id) })
	wire.List(c, &ls.resting, (*returnedAddress).Code)
}

// returnedAddress is one that no session has, and that its anchor and every core have dropped.
type returnedAddress struct {
	address  session.Address
	lastUser session.ID // zero if its allocator has given out every session that it has had
}

func (m *returnedAddress) Code(c *wire.Codec) {
	wire.Int(c, &m.address)
	wire.Int(c, &m.lastUser)
}

// free frees an address that this home has retired.
func (as *addresses) free(a session.Address) {
	as.release(returnedAddress{a, as.loans.takeLastUser(a)})
}

func (ls *loans) takeLastUser(a session.Address) session.ID {
	last := ls.lastUsers[a]
	delete(ls.lastUsers, a)
	return last
}

func (as *addresses) release(m returnedAddress) {
	switch p, keeper := as.poolOf(m.address), as.keeperOf(m); {
	case p != nil && m.lastUser.Home() <= as.prefix:
		as.noteEnd(m.lastUser, m.address)
		p.free(m.address)
	case keeper != as.self:
		as.feeds.send(keeper, &m, false)
	default:
		as.loans.resting = append(as.loans.resting, m)
	}
}

// keeperOf returns the home that is to have a free address.
func (as *addresses) keeperOf(m returnedAddress) session.ShardID {
	allocator := as.self
	if other := as.foreignBlockOf(m.address); other != nil && as.poolOf(m.address) == nil {
		allocator = other.Home
	}
	issuer := as.Issuer(m.lastUser) // no home, until this one has logged the layout with that prefix
	if as.AtLevel(level.V5) && m.lastUser.Home() > as.latestPrefix(allocator) && slices.Contains(as.layout.Homes, issuer) {
		return issuer
	}
	return allocator
}

// latestPrefix returns the highest prefix that a home has, or will have once any pending round opens.
func (en *env) latestPrefix(home session.ShardID) session.ShardID {
	latest := home
	for _, issuer := range en.layout.Issuers {
		if issuer.Home == home {
			latest = max(latest, issuer.Prefix)
		}
	}
	return latest
}

// takeResting holds a borrowed address that rests here, for a subscriber to have fixed. Zero wants any that suits it. It returns zero if there is none.
func (as *addresses) takeResting(sub *subscriber, wanted session.Address) session.Address {
	for i, m := range as.loans.resting {
		suits := m.address == wanted || wanted == 0 && as.mayAnchorAt(sub, as.anchorOf(m.address))
		if suits && as.AtLevel(level.V5) && as.foreignBlockOf(m.address) != nil && m.lastUser.Home() <= as.prefix {
			as.loans.resting = slices.Delete(as.loans.resting, i, i+1)
			as.noteLastUser(m)
			return m.address
		}
	}
	return 0
}

// noteLastUser keeps a fixed address from any session before one that it had under an earlier subscriber.
func (as *addresses) noteLastUser(m returnedAddress) {
	if m.lastUser != 0 {
		as.loans.lastUsers[m.address] = m.lastUser
		as.noteEnd(m.lastUser, m.address)
	}
}

// restingListed bounds a status.
const restingListed = 256

func (ls *loans) listResting() (list []netip.Addr) {
	for _, m := range ls.resting[:min(len(ls.resting), restingListed)] {
		list = append(list, m.address.Addr())
	}
	return list
}

// WakeResting follows a change of the pools, of the prefix or of the level.
func (as *addresses) WakeResting() {
	resting := as.loans.resting
	as.loans.resting = nil
	for _, m := range resting {
		as.release(m)
	}
}

// cededPool is a block that a version of the layout gives the receiver, with the addresses that are in use.
type cededPool struct {
	version uint64
	pool
}

func (m *cededPool) Code(c *wire.Codec) {
	wire.Int(c, &m.version)
	m.Allotment.Code(c)
	m.code(c)
}

// cede sends each block that the layout has given another home to that one.
func (as *addresses) cede() {
	var kept []*pool
	for _, p := range as.logged {
		ceded := p.split(as.layout.Foreign)
		for _, part := range ceded {
			as.feeds.send(part.Home, &cededPool{as.layout.Version, *part}, true)
		}
		if len(ceded) == 0 {
			kept = append(kept, p)
		} else {
			kept = append(kept, p.split(as.layout.Blocks)...)
		}
	}
	as.set(kept)
	as.WakeResting()
}

// unusedShare returns what federation.Rehoming.Unused is to be. Pools that are full or empty divide fairly wherever they are cut.
// The ceded run is to straddle that edge of the used part which has more free addresses beyond it, so each home gets its share of those.
func (as *addresses) unusedShare() uint16 {
	var before, after, size uint64
	for _, p := range as.logged {
		if p.held > 0 && p.held < p.Size {
			head, tail := p.freeEnds()
			before += uint64(head)
			after += uint64(tail)
			size += uint64(p.Size)
		}
	}
	if before > after {
		after = size - before
	}
	return uint16(after * federation.WholeShare / max(size, 1))
}

// freeEnds counts the addresses before the first that is held, and after the last. The pool must hold one.
func (p *pool) freeEnds() (head, tail uint32) {
	first, last := 0, len(p.taken)-1
	for p.taken[first] == 0 {
		first++
	}
	for p.taken[last] == 0 {
		last--
	}
	return uint32(first*64 + bits.TrailingZeros64(p.taken[first])), p.Size - uint32(last*64+bits.Len64(p.taken[last]))
}

// takeCeded adds a pool. If it comes after a later version, some of it may have to go on.
func (as *addresses) takeCeded(m *cededPool) {
	as.setPools(append(as.logged, &m.pool))
	if m.version < as.layout.Version {
		as.cede()
		return
	}
	as.takeNextPrefix()
	as.WakeResting()
}

// split returns the parts of a pool that lie in some blocks.
func (p *pool) split(blocks []federation.Allotment) (parts []*pool) {
	for _, a := range blocks {
		a.Block = a.Overlap(p.Block)
		if a.Size > 0 {
			parts = append(parts, p.part(a))
		}
	}
	return parts
}

func (p *pool) part(a federation.Allotment) *pool {
	start := uint32(a.First - p.First)
	part := &pool{Allotment: a, fresh: min(max(p.fresh, start)-start, a.Size)}
	for _, offset := range p.freed {
		if offset-start < a.Size {
			part.freed = append(part.freed, offset-start)
		}
	}
	for word := start / 64; int(word) < len(p.taken) && word*64 < start+a.Size; word++ {
		for set := p.taken[word]; set != 0; set &= set - 1 {
			if address := p.First + session.Address(int(word)*64+bits.TrailingZeros64(set)); part.Contains(address) {
				part.reserve(address)
			}
		}
	}
	return part
}
