package federation

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// leastSlots is the fewest slots that a realm has. It has a multiple of its founding shards, so that slot s can start at
// shard s mod n, where the hash of earlier releases has put its subscribers.
const leastSlots = 1024

// Slots lists the home shard of each slot of a realm.
type Slots []session.ShardID

func (r Realm) slots() Slots {
	slots := make(Slots, r.Homes*((leastSlots+r.Homes-1)/r.Homes))
	for s := range slots {
		slots[s] = r.Core.Shard(s % r.Homes)
	}
	return slots
}

// Home returns the shard that holds a subscriber's slot.
func (s Slots) Home(imsi session.IMSI) session.ShardID { return s[uint32(imsi.Hash())%uint32(len(s))] }

// Allotment is a block that one home allocates, out of a range that one shard anchors.
type Allotment struct {
	Block
	Anchor    session.ShardID
	RangeSize uint32
}

// HomeLayout is what a version of the layout says to one home shard. That shard logs it, and its state machine reads only the logged copy.
type HomeLayout struct {
	Keeper  session.ShardID  // of the plans
	Grounds []session.CoreID // that a subscriber may be anchored at
	Slots   Slots            // of its realm
	Blocks  []Allotment      // in the order of the open ranges, so each version's list begins with the last one's
}

// Code implements wire.Coder.
func (h *HomeLayout) Code(c *wire.Codec) {
	wire.Int(c, &h.Keeper)
	wire.Ints(c, &h.Grounds)
	wire.Ints(c, (*[]session.ShardID)(&h.Slots))
	wire.List(c, &h.Blocks, func(a *Allotment, c *wire.Codec) {
		wire.Int(c, &a.First)
		wire.Int(c, &a.Size)
		wire.Int(c, &a.Anchor)
		wire.Int(c, &a.RangeSize)
	})
}

// HomeLayout returns a shard's part of the file's layout. A shard that is no home has no blocks.
func (t *Topology) HomeLayout(shard session.ShardID) HomeLayout {
	return HomeLayout{t.PlansKeeper(), t.Grounds, t.slots[shard.Core()], t.allot(shard, t.layout.Ranges[:t.layout.OpenRanges])}
}

// FoundingLayout is HomeLayout for version zero, which a shard goes by until it has logged another. It is the same in every revision.
func (t *Topology) FoundingLayout(shard session.ShardID) HomeLayout {
	return HomeLayout{t.PlansKeeper(), t.Realms, t.slots[shard.Core()], t.allot(shard, foundedWith(t.layout.Realms).Ranges)}
}

// allot returns a home's block of each range. The realms share a range by their weights, and a realm's homes equally.
func (t *Topology) allot(home session.ShardID, ranges []Range) []Allotment {
	if !t.IsHome(home) {
		return nil
	}
	var before, whole, homes uint64
	for _, realm := range t.layout.Realms {
		if realm.Core == home.Core() {
			before, homes = whole, uint64(realm.Homes)
		}
		whole += t.Core(realm.Core).weight()
	}
	blocks := make([]Allotment, len(ranges))
	for i, r := range ranges {
		share := r.Block().part(before, before+t.Core(home.Core()).weight(), whole)
		blocks[i] = Allotment{share.part(uint64(home.Index()), uint64(home.Index()+1), homes), r.Anchor(), r.Size}
	}
	return blocks
}

// Blocks returns the addresses that only this home shard allocates: one block of each open range.
func (t *Topology) Blocks(home session.ShardID) (blocks []Block) {
	for _, a := range t.HomeLayout(home).Blocks {
		blocks = append(blocks, a.Block)
	}
	return blocks
}

func (t *Topology) indexLayout() {
	t.layout = t.LayoutInForce()
	t.slots, t.serving = make([]Slots, len(t.Cores)+1), make([]Serving, len(t.Cores)+1)
	t.homes = map[session.ShardID]bool{}
	for _, realm := range t.layout.Realms {
		t.Realms = append(t.Realms, realm.Core)
		t.slots[realm.Core] = realm.slots()
		for s := range realm.Homes {
			t.Homes = append(t.Homes, realm.Core.Shard(s))
			t.homes[realm.Core.Shard(s)] = true
		}
	}
	for i := range t.Cores {
		if c := &t.Cores[i]; c.Kind.Serves() {
			t.serving[c.ID] = t.layout.serving(c)
		}
	}
}

// LayoutVersion returns the version of the layout, which is zero until the federation first grows.
func (t *Topology) LayoutVersion() uint64 { return t.layout.Version }

// IsRealm reports whether subscribers may have a core as their home.
func (t *Topology) IsRealm(core session.CoreID) bool { return slices.Contains(t.Realms, core) }

// IsHome reports whether a shard is one of Homes.
func (t *Topology) IsHome(shard session.ShardID) bool { return t.homes[shard] }

// PlansKeeper returns the home shard that sets the plans, and feeds them to the others.
func (t *Topology) PlansKeeper() session.ShardID { return t.Homes[0] }

// HomeShard returns the shard that holds the subscriber if that realm is its home.
func (t *Topology) HomeShard(realm session.CoreID, imsi session.IMSI) session.ShardID {
	return t.slots[realm].Home(imsi)
}

// DefaultHome returns the realm of a subscriber who was provisioned without one.
func (t *Topology) DefaultHome(imsi session.IMSI) session.CoreID {
	return t.Realms[(imsi.Hash()>>32)%uint64(len(t.Realms))]
}
