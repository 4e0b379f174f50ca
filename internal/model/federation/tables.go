package federation

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// HomeLayout is what a version of the layout says to one home shard. That shard logs it, and its state machine reads only the logged copy.
type HomeLayout struct {
	Version   uint64
	Homes     []session.ShardID // the first keeps the plans
	Grounds   []session.CoreID  // that a subscriber may be anchored at
	Directory Directory
	Issuers   Issuers
	Blocks    []Allotment // its own
	Foreign   []Allotment // the other homes', by address; listed only if Topology.LendsAddresses

	Anchorages  []Anchorage // by range
	Reanchoring Reanchoring

	// NextPrefix is that of its sessions' ids from the opening of any pending round on, and Prefix that in this version.
	Prefix, NextPrefix session.ShardID
	Finished           int               // rehomings, in the rounds so far
	Open               bool              // a round is
	Takers             []session.ShardID // of its slots, in the pending round
	Heir               session.ShardID   // zero unless that round leaves it with no slot
}

// Code implements wire.Coder.
func (h *HomeLayout) Code(c *wire.Codec) {
	wire.Int(c, &h.Version)
	wire.Ints(c, &h.Homes)
	wire.Ints(c, &h.Grounds)
	h.Directory.Code(c)
	h.Issuers.Code(c)
	wire.List(c, &h.Blocks, (*Allotment).Code)
	wire.List(c, &h.Foreign, (*Allotment).Code)
	wire.List(c, &h.Anchorages, (*Anchorage).Code)
	wire.Int(c, &h.Reanchoring)
	wire.Int(c, &h.Prefix)
	wire.Int(c, &h.NextPrefix)
	wire.Int(c, &h.Finished)
	c.Bool(&h.Open)
	wire.Ints(c, &h.Takers)
	wire.Int(c, &h.Heir)
}

// Pending reports whether a round has been announced, and not finished.
func (h *HomeLayout) Pending() bool {
	return slices.ContainsFunc(h.Directory, func(r RealmSlots) bool { return r.Takers != nil })
}

// HomeLayout returns a shard's part of the file's layout. A shard that is no home has no blocks.
func (t *Topology) HomeLayout(shard session.ShardID) HomeLayout {
	l := &t.layout
	h := t.homeLayout(shard, l)
	h.Homes, h.Grounds, h.Reanchoring = t.Homes, t.Grounds, l.Reanchoring
	h.Finished, h.Open = l.DoneRehomings, l.OpenRehomings > l.DoneRehomings
	for _, r := range l.Rehomings[l.DoneRehomings:] {
		if r.From.ID() == shard {
			h.Takers, h.Heir = append(h.Takers, r.To.ID()), r.To.ID()
		}
	}
	h.Takers = Slots(h.Takers).holders()
	if slices.ContainsFunc(h.Directory, func(r RealmSlots) bool { return slices.Contains(r.Next(), shard) }) {
		h.Heir = 0
	}
	return h
}

// FoundingLayout is HomeLayout for version zero, which a shard goes by until it has logged another. It is the same in every revision.
func (t *Topology) FoundingLayout(shard session.ShardID) HomeLayout {
	l := foundedWith(t.layout.Realms)
	h := t.homeLayout(shard, &l)
	h.Homes, h.Grounds = l.homes(), t.Realms
	return h
}

func (t *Topology) homeLayout(shard session.ShardID, l *Layout) HomeLayout {
	h := HomeLayout{
		Version: l.Version, Directory: l.directory(), Issuers: l.issuers(),
		Prefix: l.prefixOf(shard, l.OpenRehomings), NextPrefix: l.prefixOf(shard, len(l.Rehomings)),
	}
	for _, r := range l.Ranges {
		h.Anchorages = append(h.Anchorages, Anchorage{r.Core, r.Anchor(), r.Second.ID()})
	}
	for _, a := range t.allotments(l) {
		switch {
		case a.Home == shard:
			h.Blocks = append(h.Blocks, a)
		case a.Size > 0 && l.lends():
			h.Foreign = append(h.Foreign, a)
		}
	}
	slices.SortFunc(h.Foreign, func(a, b Allotment) int { return cmp.Compare(a.First, b.First) })
	return h
}

// homes lists every shard that has been a home, or is about to be: the founding ones first.
func (l *Layout) homes() (homes []session.ShardID) {
	for _, realm := range l.Realms {
		for s := range realm.Homes {
			homes = append(homes, realm.Core.Shard(s))
		}
	}
	for _, r := range l.Rehomings {
		if !slices.Contains(homes, r.To.ID()) {
			homes = append(homes, r.To.ID())
		}
	}
	return homes
}

func (t *Topology) indexLayout() {
	t.layout = t.LayoutInForce()
	t.directory, t.issuers = t.layout.directory(), t.layout.issuers()
	t.serving, t.homes = make([]Serving, len(t.Cores)+1), map[session.ShardID]bool{}
	t.homesOf = map[session.CoreID][]session.ShardID{}
	for _, realm := range t.directory {
		t.Realms, t.homesOf[realm.Realm] = append(t.Realms, realm.Realm), realm.Homes.holders()
	}
	t.Homes = slices.DeleteFunc(t.layout.homes(), t.Gone)
	for _, home := range t.Homes {
		t.homes[home] = true
	}
	for i := range t.Cores {
		if c := &t.Cores[i]; c.Kind.Serves() {
			t.serving[c.ID] = t.layout.serving(c)
		}
	}
}

// LendsAddresses reports whether a subscriber may have an address that another home allocates.
func (t *Topology) LendsAddresses() bool { return t.layout.lends() }

func (l *Layout) lends() bool { return len(l.Rehomings) > 0 || l.InheritedLoans }

// LayoutVersion returns the version of the layout, which is zero until the federation first grows.
func (t *Topology) LayoutVersion() uint64 { return t.layout.Version }

// IsRealm reports whether subscribers may have a core as their home.
func (t *Topology) IsRealm(core session.CoreID) bool { return slices.Contains(t.Realms, core) }

// IsHome reports whether a shard is one of Homes.
func (t *Topology) IsHome(shard session.ShardID) bool { return t.homes[shard] }

// StartsClosed reports whether a shard's log begins with its waiting for a restore. It is the same in every revision.
func (t *Topology) StartsClosed(shard session.ShardID) bool {
	restored := Layout{Realms: t.layout.Realms, Rehomings: t.layout.Rehomings[:t.layout.InheritedRehomings]}
	return t.Restore.StartsClosed && slices.Contains(restored.homes(), shard)
}

// PlansKeeper returns the home shard that sets the plans, and feeds them to the others.
func (t *Topology) PlansKeeper() session.ShardID { return t.Homes[0] }

// DefaultHome returns the realm of a subscriber who was provisioned without one.
func (t *Topology) DefaultHome(imsi session.IMSI) session.CoreID { return DefaultHome(t.Realms, imsi) }

// DefaultHome is Topology.DefaultHome for a federation with those realms.
func DefaultHome(realms []session.CoreID, imsi session.IMSI) session.CoreID {
	return realms[(imsi.Hash()>>32)%uint64(len(realms))]
}
