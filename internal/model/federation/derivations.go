package federation

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"baton/internal/model/level"
	"baton/internal/model/session"
)

// Records name only a session's allocated address. Which IMS and emergency addresses went with it depends on the pools and the
// ranges of that time, so the file keeps the earlier ones.

// IMSRanges says how the pools' addresses are derived. Its zero value is that of a federation with no IMS.
type IMSRanges struct {
	Pool               netip.Addr   `yaml:"pool"` // any address of the pools
	Addresses          netip.Prefix `yaml:"addresses"`
	EmergencyAddresses netip.Prefix `yaml:"emergency_addresses"`
}

// FormerIMSRanges were in force from the end of the ones before them.
type FormerIMSRanges struct {
	Ranges IMSRanges `yaml:"ranges"`
	Until  time.Time `yaml:"until"`
}

// derivation takes an allocated address to one of a further network, and back.
type derivation struct {
	block Block
	flip  session.Address // the bits in which the two differ
}

type derivations [session.NetworkCount]derivation

func derivationOf(pool netip.Addr, in netip.Prefix) derivation {
	if !pool.Is4() || !in.Addr().Is4() || in.Bits() <= 0 {
		return derivation{}
	}
	block := Block{session.AddressOf(in.Addr()), 1 << (32 - in.Bits())}
	return derivation{block, block.First ^ session.AddressOf(netip.PrefixFrom(pool, in.Bits()).Masked().Addr())}
}

func (r IMSRanges) derivations() derivations {
	return derivations{session.IMS: derivationOf(r.Pool, r.Addresses), session.SOS: derivationOf(r.Pool, r.EmergencyAddresses)}
}

// derive returns the addresses that go with a pool. It reports false if the pool is not one of those that d mirrors.
func (d derivation) derive(p Pool) (Pool, bool) {
	first := session.AddressOf(p.First) ^ d.flip
	return Pool{first.Addr(), p.Size}, d.block.Contains(first)
}

func (f *File) pools() (pools []Pool) {
	for i := range f.Cores {
		pools = append(pools, f.Cores[i].Pools()...)
	}
	return slices.DeleteFunc(pools, func(p Pool) bool { return !p.valid() })
}

func (f *File) imsRanges() IMSRanges {
	pools, s := f.pools(), &f.Access.IMS
	if !f.HasIMS() || len(pools) == 0 {
		return IMSRanges{}
	}
	return IMSRanges{pools[0].First, *cmp.Or(s.Addresses, &defaultIMSAddresses), *cmp.Or(s.EmergencyAddresses, &defaultSOSAddresses)}
}

// derivedPools returns the IMS and emergency addresses that go with the pools.
func (f *File) derivedPools(derivations ...derivation) (derived []Pool) {
	for _, d := range derivations {
		for _, pool := range f.pools() {
			if p, ok := d.derive(pool); ok {
				derived = append(derived, p)
			}
		}
	}
	return derived
}

// DerivedPools returns every IMS and emergency address that a phone can be given.
func (f *File) DerivedPools() []Pool {
	d := f.imsRanges().derivations()
	return f.derivedPools(d[:]...)
}

// heldUntil is when no phone can still have an address that was last given out at some time.
// A plane serves for a lease after its homes have gone, and a phone keeps its address for longer still.
func (f *File) heldUntil(given time.Time) time.Time {
	return given.Add(f.Lease + session.AddressLifetime + time.Second - 1).Truncate(time.Second).UTC()
}

// HeldAfter returns all the addresses that phones may hold once the federation has stopped, with those that it inherited.
func (f *File) HeldAfter(stopped time.Time) []FormerPool {
	held := slices.Clone(f.FormerPools)
	hold := func(pools []Pool, given time.Time) {
		for _, pool := range pools {
			held = append(held, FormerPool{pool, f.heldUntil(given)})
		}
	}
	hold(f.pools(), stopped)
	hold(f.DerivedPools(), stopped)
	for _, former := range f.FormerIMSRanges {
		d := former.Ranges.derivations()
		hold(f.derivedPools(d[:]...), former.Until)
	}
	return held
}

// ChangesIMSRanges reports whether an address of old's pools would have other IMS or emergency addresses under f, or none.
func (f *File) ChangesIMSRanges(old *File) bool {
	return f.imsRanges().derivations() != old.imsRanges().derivations()
}

// InheritIMSRanges gives f the former ranges of old, and old's own if those end at that time. The last release cannot read them.
func (f *File) InheritIMSRanges(old *File, at time.Time) {
	f.FormerIMSRanges = slices.Clip(old.FormerIMSRanges)
	if f.ChangesIMSRanges(old) && f.AtLevel(level.V7) {
		f.FormerIMSRanges = append(f.FormerIMSRanges, FormerIMSRanges{old.imsRanges(), at.UTC().Truncate(time.Millisecond)})
	}
}

// keepsIMSRanges fails if t has forgotten ranges that records may need.
func (t *Topology) keepsIMSRanges(old *Topology) error {
	needed := len(old.FormerIMSRanges)
	if old.HasIMS() && old.AtLevel(level.V7) && t.ChangesIMSRanges(&old.File) {
		needed++
	}
	if len(t.FormerIMSRanges) < needed {
		return errors.New("the addresses of the IMS cannot change by hand: run `baton apply`")
	}
	return nil
}

// CheckNewAddresses fails if f, as it follows old, could give a phone an address that another may still hold. It follows InheritIMSRanges.
func (f *File) CheckNewAddresses(old *File, now time.Time) error {
	if old.HasIMS() && f.ChangesIMSRanges(old) && !old.AtLevel(level.V7) {
		return fmt.Errorf("a change of the IMS's addresses needs level %d: run `baton upgrade finalise` first", level.V7)
	}
	for n, d := range f.imsRanges().derivations() {
		given, had := f.derivedPools(d), old.derivedPools(old.imsRanges().derivations()[n])
		if session.Network(n) == session.Internet {
			given, had = f.pools(), old.pools()
		}
		given = slices.DeleteFunc(given, func(p Pool) bool { return slices.Contains(had, p) })
		held := slices.Clone(old.FormerPools)
		for _, former := range f.FormerIMSRanges {
			for m, was := range former.Ranges.derivations() {
				if m == n && was.flip == d.flip { // each address goes back to the session that had it
					continue
				}
				for _, pool := range old.derivedPools(was) {
					held = append(held, FormerPool{pool, old.heldUntil(former.Until)})
				}
			}
		}
		if h, found := FirstHeld(held, given, now); found {
			return fmt.Errorf("phones may hold some of the %s until %s, from before the restore or a change of the IMS's addresses; use them after that",
				h.Pool.describe(), h.Until.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

// FirstHeld returns the first of the former pools that is still held, and has an address of the others.
func FirstHeld(former []FormerPool, pools []Pool, now time.Time) (FormerPool, bool) {
	for _, h := range former {
		if now.Before(h.Until) && slices.ContainsFunc(pools, h.Pool.Overlaps) {
			return h, true
		}
	}
	return FormerPool{}, false
}

// privateAddresses are where ChooseIMSRanges looks (RFC 1918 and RFC 6598).
var privateAddresses = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("100.64.0.0/10")}

// ChooseIMSRanges sets two private ranges that have no address of the former pools, or of anything in the file. It reports false if there are none.
func (f *File) ChooseIMSRanges() bool {
	var private, pools netipx.IPSetBuilder
	for _, p := range privateAddresses {
		private.AddPrefix(p)
	}
	for _, pool := range f.pools() {
		private.RemoveRange(pool.Block().IPRange())
		pools.AddRange(pool.Block().IPRange())
	}
	for _, former := range f.FormerPools {
		private.RemoveRange(former.Pool.Block().IPRange())
	}
	for _, p := range f.machines() {
		private.RemovePrefix(p)
	}
	for _, a := range f.accessAddresses() {
		private.Remove(a)
	}
	free, _ := private.IPSet() // every range is valid
	inPools, _ := pools.IPSet()
	ranges, bits := inPools.Ranges(), 32
	for !netip.PrefixFrom(ranges[0].From(), bits).Contains(ranges[len(ranges)-1].To()) {
		bits--
	}
	ims, free, _ := free.RemoveFreePrefix(uint8(bits))
	sos, _, ok := free.RemoveFreePrefix(uint8(bits))
	if ok {
		f.Access.IMS.Addresses, f.Access.IMS.EmergencyAddresses = &ims, &sos
	}
	return ok
}

// accessAddresses returns those of the edges, the gNBs and the Diameter links.
func (f *File) accessAddresses() (all []netip.Addr) {
	for _, c := range f.Cores {
		if e := c.Edge; e != nil {
			all = append(all, e.N2.Addr(), e.N3.Addr())
			if e.Address != nil {
				all = append(all, e.Address.Addr())
			}
			for _, g := range e.GNBs {
				all = append(all, g.Address, g.Tunnel().Addr())
			}
		}
	}
	for _, l := range f.Access.IMS.Diameter.Listen {
		all = append(all, l.At.Addr())
	}
	for _, p := range f.Access.IMS.Diameter.Peers {
		all = append(all, p.Address)
	}
	return slices.DeleteFunc(all, func(a netip.Addr) bool { return !a.Is4() })
}

// Source is an allocated address from which another was derived for some time.
type Source struct {
	Allocated   session.Address
	From, Until time.Time // each is zero if there is no such bound
}

// SourcesOf returns every allocated address that an IMS or emergency address has stood for, the latest first.
// A former one lasts for as long as a phone may have held it.
func (f *File) SourcesOf(a session.Address) (sources []Source) {
	var from time.Time
	for _, r := range append(slices.Clip(f.FormerIMSRanges), FormerIMSRanges{Ranges: f.imsRanges()}) {
		for _, d := range r.Ranges.derivations() {
			if !d.block.Contains(a) {
				continue
			}
			source := Source{Allocated: a ^ d.flip, From: from}
			if !r.Until.IsZero() {
				source.Until = f.heldUntil(r.Until)
			}
			sources = append(sources, source)
		}
		from = r.Until
	}
	slices.Reverse(sources)
	return sources
}

// AddressAt returns the IMS or emergency address that went with an allocated one at some time. It reports false if none is known to have.
func (f *File) AddressAt(n session.Network, allocated session.Address, at time.Time) (session.Address, bool) {
	ranges := f.imsRanges()
	if i := slices.IndexFunc(f.FormerIMSRanges, func(r FormerIMSRanges) bool { return at.Before(r.Until) }); i >= 0 {
		ranges = f.FormerIMSRanges[i].Ranges
	}
	d := ranges.derivations()[n]
	return allocated ^ d.flip, d.block.Contains(allocated ^ d.flip)
}
