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

// freeSampled is how many free addresses a home's status lists.
const freeSampled = 64

// sampleFree returns free addresses with equally many others between them, for federation.File.PlaceCessions.
func (as *addresses) sampleFree() (sample []netip.Addr) {
	var free, passed uint64
	for _, p := range as.logged {
		free += uint64(p.Size - p.held)
	}
	size := min(free, freeSampled)
	next := func() uint64 { return (2*uint64(len(sample)) + 1) * free / max(2*size, 1) }
	passRun := func(first session.Address, length uint32) {
		for end := passed + uint64(length); next() < end; {
			sample = append(sample, (first + session.Address(next()-passed)).Addr())
		}
		passed += uint64(length)
	}
	for _, p := range as.logged {
		for from := p.seek(0, false); from < p.Size; {
			until := p.seek(from, true)
			passRun(p.First+session.Address(from), until-from)
			from = p.seek(until, false)
		}
	}
	return sample
}

// seek returns the first offset, from one on, that is held or that is not. It returns Size if there is none.
func (p *pool) seek(from uint32, held bool) uint32 {
	if p.taken == nil && !held {
		return from
	}
	for ; int(from/64) < len(p.taken); from += 64 - from%64 {
		word := p.taken[from/64]
		if !held {
			word = ^word
		}
		if rest := word >> (from % 64); rest != 0 {
			return min(from+uint32(bits.TrailingZeros64(rest)), p.Size)
		}
	}
	return p.Size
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
