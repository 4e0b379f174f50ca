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

func (r Realm) slotCount() int { return r.Homes * ((leastSlots + r.Homes - 1) / r.Homes) }

func (r Realm) slots() Slots {
	slots := make(Slots, r.slotCount())
	for s := range slots {
		slots[s] = r.Core.Shard(s % r.Homes)
	}
	return slots
}

// Slot names one slot of one realm. Zero is none.
type Slot uint32

// Realm returns the realm that the slot is of.
func (s Slot) Realm() session.CoreID { return session.CoreID(s >> 16) }

func (s Slot) number() int { return int(uint16(s)) }

// Directory says where each realm's subscribers are.
type Directory []RealmSlots

// RealmSlots is one realm's part of a Directory.
type RealmSlots struct {
	Realm  session.CoreID
	Homes  Slots
	Takers Slots // the homes after the pending round, or nil if that leaves this realm alone
}

// Next returns the homes after any pending round.
func (r *RealmSlots) Next() Slots {
	if r.Takers != nil {
		return r.Takers
	}
	return r.Homes
}

// Of returns a realm's slots, or nil if that core is no realm.
func (d Directory) Of(realm session.CoreID) *RealmSlots {
	for i := range d {
		if d[i].Realm == realm {
			return &d[i]
		}
	}
	return nil
}

// SlotOf returns a subscriber's slot in a realm, or zero if that core is no realm.
func (d Directory) SlotOf(realm session.CoreID, imsi session.IMSI) Slot {
	r := d.Of(realm)
	if r == nil {
		return 0
	}
	return Slot(realm)<<16 | Slot(uint32(imsi.Hash())%uint32(len(r.Homes)))
}

// Homes returns the shard that holds a slot, and the one that will after any pending round. Both are zero for no slot.
func (d Directory) Homes(slot Slot) (holder, next session.ShardID) {
	r := d.Of(slot.Realm())
	if r == nil || slot.number() >= len(r.Homes) {
		return 0, 0
	}
	return r.Homes[slot.number()], r.Next()[slot.number()]
}

// Code implements wire.Coder.
func (d *Directory) Code(c *wire.Codec) {
	wire.List(c, (*[]RealmSlots)(d), func(r *RealmSlots, c *wire.Codec) {
		wire.Int(c, &r.Realm)
		wire.Ints(c, (*[]session.ShardID)(&r.Homes))
		wire.Ints(c, (*[]session.ShardID)(&r.Takers))
		if len(r.Homes) == 0 || len(r.Next()) != len(r.Homes) {
			c.Fail()
		}
	})
}

func (l *Layout) directory() Directory {
	d := make(Directory, len(l.Realms))
	for i, realm := range l.Realms {
		d[i] = RealmSlots{Realm: realm.Core, Homes: realm.slots()}
	}
	for i, r := range l.Rehomings {
		realm := d.Of(r.Realm)
		if i >= l.DoneRehomings && realm.Takers == nil {
			realm.Takers = slices.Clone(realm.Homes)
		}
		r.apply(realm.Next())
	}
	return d
}

func (d Directory) hasSlots(home session.ShardID) bool {
	return slices.ContainsFunc(d, func(r RealmSlots) bool { return slices.Contains(r.Homes, home) })
}

// HomeShard returns the shard that holds the subscriber if that realm is its home. During a round it may have given the subscriber on.
func (t *Topology) HomeShard(realm session.CoreID, imsi session.IMSI) session.ShardID {
	holder, _ := t.directory.Homes(t.directory.SlotOf(realm, imsi))
	return holder
}

// HomesOf returns the shards that hold a realm's slots, in order. The caller must not change the list.
func (t *Topology) HomesOf(realm session.CoreID) []session.ShardID { return t.homesOf[realm] }
