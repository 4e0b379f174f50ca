package federation

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A session's id begins with a prefix, which says whom to ask about it. A founding home's prefix is its own name. The ids of a subscriber, and
// those on an address, must rise. So a shard that takes slots gets a fresh prefix, above all before it. A home that is left with no slot
// passes its prefixes to an heir. The issuer of a session, which is whoever has its prefix now, holds it or knows where it went.

// freshPrefix returns the prefix that comes with a place in Layout.Rehomings. It is no shard's name.
func freshPrefix(place int) session.ShardID {
	return session.CoreID(MaxCores+1).Shard(0) + session.ShardID(place)
}

// Issuers lists, in order, the prefixes that are not their issuers' names.
type Issuers []Issuer

// Issuer is the shard that answers for one prefix.
type Issuer struct{ Prefix, Home session.ShardID }

// Of returns the issuer of a session. For an id that no home can have given out, it returns a shard that is no home.
func (is Issuers) Of(id session.ID) session.ShardID { return is.OfPrefix(id.Home()) }

// OfPrefix is Of for every session with a prefix.
func (is Issuers) OfPrefix(prefix session.ShardID) session.ShardID {
	i, found := slices.BinarySearchFunc(is, prefix, func(a Issuer, p session.ShardID) int { return cmp.Compare(a.Prefix, p) })
	if !found {
		return prefix
	}
	return is[i].Home
}

// Emptied reports whether a shard that has been a home answers for no prefix any more.
func (is Issuers) Emptied(home session.ShardID) bool {
	return is.OfPrefix(home) != home && !slices.ContainsFunc(is, func(i Issuer) bool { return i.Home == home })
}

// Code implements wire.Coder.
func (is *Issuers) Code(c *wire.Codec) {
	wire.List(c, (*[]Issuer)(is), func(i *Issuer, c *wire.Codec) {
		wire.Int(c, &i.Prefix)
		wire.Int(c, &i.Home)
	})
}

// issuers makes the shard that took a home's last slots its heir.
func (l *Layout) issuers() (is Issuers) {
	d := (&Layout{Realms: l.Realms}).directory()
	for i, r := range l.Rehomings {
		is = append(is, Issuer{freshPrefix(i), r.To.ID()})
		r.apply(d.Of(r.Realm).Homes)
		giver := r.From.ID()
		if i >= l.DoneRehomings || d.hasSlots(giver) {
			continue
		}
		if !slices.ContainsFunc(is, func(i Issuer) bool { return i.Prefix == giver }) {
			is = append(is, Issuer{giver, giver})
		}
		for j := range is {
			if is[j].Home == giver {
				is[j].Home = r.To.ID()
			}
		}
	}
	slices.SortFunc(is, func(a, b Issuer) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return is
}

// prefixOf returns a home's prefix once the first so many rehomings have been opened.
func (l *Layout) prefixOf(home session.ShardID, opened int) session.ShardID {
	for i, r := range slices.Backward(l.Rehomings[:opened]) {
		if r.To.ID() == home {
			return freshPrefix(i)
		}
	}
	return home
}

// Issuers returns who answers for each prefix. The caller must not change it.
func (t *Topology) Issuers() Issuers { return t.issuers }

// Issuer returns the home that holds a session, or knows where it went.
func (t *Topology) Issuer(id session.ID) session.ShardID { return t.issuers.Of(id) }

// Rehomed reports whether the home that gave a subscriber one session has been sent all that the home of an earlier one knew of it.
// Otherwise the subscriber was deleted in one realm, and created in another. A prefix that is newer than the file comes of a rehoming.
func (t *Topology) Rehomed(imsi session.IMSI, earlier, later session.ShardID) bool {
	l := &t.layout
	if later < freshPrefix(0) || max(earlier, later) >= freshPrefix(len(l.Rehomings)) {
		return later >= freshPrefix(0)
	}
	return slices.ContainsFunc(l.Realms, func(realm Realm) bool {
		homes := l.pastHomes(realm, t.directory.SlotOf(realm.Core, imsi).number())
		return slices.Contains(homes, t.FirstIssuer(earlier)) && slices.Contains(homes, t.FirstIssuer(later))
	})
}

// FirstIssuer returns the home that began the sessions with a prefix, or zero for a prefix that is newer than the file.
func (t *Topology) FirstIssuer(prefix session.ShardID) session.ShardID {
	switch {
	case prefix < freshPrefix(0):
		return prefix
	case prefix >= freshPrefix(len(t.layout.Rehomings)):
		return 0
	}
	return t.layout.Rehomings[prefix-freshPrefix(0)].To.ID()
}

// pastHomes lists every shard that has held a slot, or is about to.
func (l *Layout) pastHomes(realm Realm, slot int) []session.ShardID {
	homes := []session.ShardID{realm.Core.Shard(slot % realm.Homes)}
	for _, r := range l.Rehomings {
		if r.Realm == realm.Core && r.From.ID() == homes[len(homes)-1] && r.First <= slot && slot <= r.Last {
			homes = append(homes, r.To.ID())
		}
	}
	return homes
}

// FormerHomes lists the shards that have given slots away, or are about to. Some may have been retired since.
func (t *Topology) FormerHomes() []session.ShardID {
	var givers Slots
	for _, r := range t.layout.Rehomings {
		givers = append(givers, r.From.ID())
	}
	return givers.holders()
}

// MayHold reports whether a shard may be a session's home.
func (t *Topology) MayHold(shard session.ShardID, id session.ID) bool {
	return shard == id.Home() || len(t.issuers) > 0 && t.IsHome(shard)
}

// HomesEver lists the homes that may have had a subscriber at any time, and so may have records of it.
func (t *Topology) HomesEver(imsi session.IMSI) []session.ShardID {
	var homes Slots
	for _, realm := range t.layout.Realms {
		homes = append(homes, t.layout.pastHomes(realm, t.directory.SlotOf(realm.Core, imsi).number())...)
	}
	return slices.DeleteFunc(homes.holders(), t.Gone)
}

// HeirOf returns the shard that answers for a home's latest prefix.
func (t *Topology) HeirOf(home session.ShardID) session.ShardID {
	return t.issuers.OfPrefix(t.layout.prefixOf(home, t.layout.DoneRehomings))
}
