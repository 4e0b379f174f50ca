package federation

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// Layout says which shard holds each subscriber, anchors each address and serves each session.
//
// A federation that has never grown has no Layout in its file: formulas over its cores give one. The first change writes
// that down, and so moves no data. From then on only `baton apply` changes it, by the steps in growth.go.
type Layout struct {
	// Version counts those steps. Each shard logs every version: see control/shard/layout.go.
	Version uint64  `yaml:"version"`
	Realms  []Realm `yaml:"realms"`
	// Ranges only grows. Homes allocate from the first OpenRanges; the others are routed, and wait until everybody knows of them.
	Ranges     []Range `yaml:"ranges"`
	OpenRanges int     `yaml:"open_ranges"`
	// Reanchoring is the step of the ranges that have a second anchor.
	Reanchoring Reanchoring `yaml:"reanchoring,omitempty"`
	// Serving lists the cores whose shards have changed. Every shard of any other core serves phones.
	Serving []Serving `yaml:"serving,omitempty"`
	// Rehomings only grows. The first DoneRehomings are over. Those up to OpenRehomings are under way, or else any others are announced.
	Rehomings     []Rehoming `yaml:"rehomings,omitempty"`
	OpenRehomings int        `yaml:"open_rehomings,omitempty"`
	DoneRehomings int        `yaml:"done_rehomings,omitempty"`
	// The first InheritedRehomings are those of a federation that this one was made from.
	InheritedRehomings int `yaml:"inherited_rehomings,omitempty"`
	// InheritedLoans says that a restore may have given a home's subscribers fixed addresses of another's blocks. It needs level 5.
	InheritedLoans bool `yaml:"inherited_loans,omitempty"`
	// RemovedLedgers only grows. It needs level 5.
	RemovedLedgers []RemovedLedger `yaml:"removed_ledgers,omitempty"`
	// RemovedHomes lists the homes that have taken their subscribers' histories with them. It needs level 5.
	RemovedHomes []RemovedHome `yaml:"removed_homes,omitempty"`
}

// RemovedHome says when a home shard lost its nodes.
type RemovedHome struct {
	Name   string `yaml:"name"`
	UnixMs int64  `yaml:"unix_ms"`
}

// Realm is a founding ground core, as the name of a set of subscribers. SIMs name it, so it never changes.
type Realm struct {
	Core  session.CoreID `yaml:"core"`
	Homes int            `yaml:"homes"`           // how many shards it was founded with
	Pools []Pool         `yaml:"pools,omitempty"` // that it was founded with
	// Replicas is how many nodes each of those shards had. It is written before the first of them is removed.
	Replicas []int `yaml:"replicas,flow,omitempty"`
}

// Range is a run of addresses of a core's pool. One shard anchors it: that core's Shard, unless it has moved.
type Range struct {
	First netip.Addr     `yaml:"first"`
	Size  uint32         `yaml:"size"`
	Core  session.CoreID `yaml:"core"`
	Shard int            `yaml:"shard"`

	MovedTo ShardRef `yaml:"moved_to,flow,omitempty"`
	Second  ShardRef `yaml:"second,flow,omitempty"` // anchors it too, while it moves
}

// Anchor returns the shard that anchors the range.
func (r Range) Anchor() session.ShardID { return cmp.Or(r.MovedTo.ID(), r.Core.Shard(r.Shard)) }

// Block returns the range's addresses.
func (r Range) Block() Block { return Pool{r.First, r.Size}.Block() }

// Serving says which of a core's shards take sessions, by their places in the core.
type Serving struct {
	Core   session.CoreID `yaml:"core"`
	Shards []int          `yaml:"shards,flow"`           // new sessions and grants go to these
	Closed []int          `yaml:"closed,flow,omitempty"` // these are being retired, and refuse new sessions
	// Lasting is how many of its first shards have served without a break since the core was added. Every phone's file has those. It may be zero.
	Lasting int `yaml:"lasting"`
}

// LayoutInForce returns the file's layout, or else the one that the formulas give. The caller must not change its lists.
func (f *File) LayoutInForce() Layout {
	if f.Layout != nil {
		return *f.Layout
	}
	var realms []Realm
	for _, c := range f.Cores {
		if c.Kind == Ground {
			realms = append(realms, Realm{Core: c.ID, Homes: len(c.Shards), Pools: c.Pools()})
		}
	}
	return foundedWith(realms)
}

// foundedWith returns version zero, in which each realm's shards anchor equal parts of its pools.
func foundedWith(realms []Realm) Layout {
	l := Layout{Realms: realms}
	for _, realm := range realms {
		l.Ranges = append(l.Ranges, cutEqually(realm.Core, realm.Homes, realm.Pools)...)
	}
	l.OpenRanges = len(l.Ranges)
	return l
}

func cutEqually(core session.CoreID, shards int, pools []Pool) (ranges []Range) {
	for _, pool := range pools {
		for s := range shards {
			part := pool.Block().part(uint64(s), uint64(s+1), uint64(shards))
			ranges = append(ranges, Range{First: part.First.Addr(), Size: part.Size, Core: core, Shard: s})
		}
	}
	return ranges
}

// serving returns a core's entry, or the one that it would have. Its lists must not be changed.
func (l *Layout) serving(c *Core) Serving {
	if i := slices.IndexFunc(l.Serving, func(s Serving) bool { return s.Core == c.ID }); i >= 0 {
		return l.Serving[i]
	}
	all := Serving{Core: c.ID, Lasting: len(c.ShardIDs())} // none, if the core has been removed
	for s := range all.Lasting {
		all.Shards = append(all.Shards, s)
	}
	return all
}

var errLayoutEdited = errors.New("the layout is not as `baton apply` wrote it")

// validateLayout runs after each core has passed Core.validate. The layout may lack what an operator has just added to the cores.
func (f *File) validateLayout() error {
	if f.Layout == nil {
		return cmp.Or(f.validateWantedHomes(), f.validateWantedAnchors())
	}
	return cmp.Or(yamlfile.At(f.Layout.validate(&Topology{File: *f}), "layout"), f.validateWantedHomes(), f.validateWantedAnchors())
}

func (l *Layout) validate(t *Topology) error {
	missing := func(list string, i int) error {
		return yamlfile.At(errors.New("the layout names a shard that the cores lack. Leave `layout` as `baton apply` wrote it, and delete no core or shard"), list, i)
	}
	has := func(core session.CoreID, shard int) bool {
		return shard >= 0 && shard < MaxShards && t.Replicas(core.Shard(shard)) > 0
	}
	had := func(core session.CoreID, shard int) bool {
		return t.Is(core, Ground) && shard >= 0 && shard < len(t.Core(core).Shards)
	}
	mayAnchor := func(s ShardRef) bool { return s == ShardRef{} || t.Is(s.Core, Ground) && has(s.Core, s.Shard) }
	if l.Version == 0 || l.Reanchoring > Parting || len(l.Realms) == 0 || l.OpenRanges < 0 || l.OpenRanges > len(l.Ranges) {
		return errLayoutEdited
	}
	for i, r := range l.Realms {
		if !had(r.Core, r.Homes-1) || slices.ContainsFunc(r.Pools, func(p Pool) bool { return !p.valid() }) {
			return missing("realms", i)
		}
	}
	for i, r := range l.Ranges {
		if !had(r.Core, r.Shard) || !mayAnchor(cmp.Or(r.MovedTo, ShardRef{r.Core, r.Shard})) || !mayAnchor(r.Second) || !r.First.Is4() {
			return missing("ranges", i)
		}
	}
	for i, s := range l.Serving {
		lacks := func(shard int) bool { return !has(s.Core, shard) }
		if len(s.Shards) == 0 || slices.ContainsFunc(s.Shards, lacks) || s.Lasting != 0 && lacks(s.Lasting-1) {
			return missing("serving", i)
		}
	}
	return l.validateRehomings(t)
}
