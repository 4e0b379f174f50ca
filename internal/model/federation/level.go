package federation

import (
	"errors"
	"fmt"
	"net/netip"

	"baton/internal/model/level"
	"baton/internal/model/session"
)

// LevelInForce returns the level that the file states, or else the one from before files stated any.
func (f *File) LevelInForce() level.Level { return max(f.Level, level.V3) }

// AtLevel reports whether every node and gateway understands what came with a level, so that it may be sent.
// Phones are not counted. A state machine must go by the level in its log instead.
func (f *File) AtLevel(l level.Level) bool { return f.LevelInForce() >= l }

func (f *File) validateLevel() error {
	switch {
	case f.Level > level.Newest:
		return fmt.Errorf("level %d needs a later release; this build speaks levels %d and %d", f.Level, level.Oldest, level.Newest)
	case f.Level != 0 && f.Level <= level.V3:
		return fmt.Errorf("level %d is not written: a file with no level is at level %d", f.Level, level.V3)
	}
	return nil
}

// keepsLevel fails if t lowers the level of old, or raises it by hand.
func (t *Topology) keepsLevel(old *Topology) error {
	switch {
	case t.Level < old.Level:
		return fmt.Errorf("the level cannot fall from %d to %d", old.LevelInForce(), t.LevelInForce())
	case t.Level > old.Level && t.Revision == old.Revision:
		return errors.New("the level cannot rise by hand: run `baton upgrade finalise`")
	}
	return nil
}

// ForOldPhones returns the file without the keys and kinds that came with level 4, since a phone of level 3 refuses those.
// An edge stays as a retired core, so that the cores after it keep their ids. A sky that such a phone cannot work out is left out whole.
// A core has only its lasting shards, which is where a source sends a phone that names none. With none, it is of no use to that phone.
func (f *File) ForOldPhones() File {
	old := f.Clone()
	old.Level, old.Access, old.AuthorityKey = 0, Access{}, ""
	if old.Orbit != nil && (old.Orbit.Level() > level.V3 || f.namesOrbitalPlanes()) {
		old.Orbit = nil
	}
	old.Layout, old.Destinations, old.Partners = nil, Destinations{}, nil
	layout := f.LayoutInForce()
	for i, c := range f.Cores {
		old.Cores[i].Capacity, old.Cores[i].OrbitalPlane, old.Cores[i].SubscribersAt = Capacity{}, 0, nil
		old.Cores[i].AddressesAt, old.Cores[i].Retire = nil, c.Retire && c.Kind == Plane
		switch {
		case c.Kind.Serves() && layout.serving(&c).Lasting == 0:
			old.Cores[i].Shards, old.Cores[i].MorePools = nowhere(c.ID), nil
		case c.Kind == Edge:
			old.BuryCore(c.ID)
		case c.Kind.Serves():
			old.Cores[i].Shards, old.Cores[i].MorePools = old.Cores[i].Shards[:layout.serving(&c).Lasting], nil
		}
		for _, pool := range c.MorePools {
			old.addPoolAsCore(pool)
		}
	}
	return old
}

// addPoolAsCore tells a phone of level 3 that some addresses are phones', in the only way that it understands. The core covers no phone.
func (f *File) addPoolAsCore(pool Pool) {
	id := session.CoreID(len(f.Cores) + 1)
	f.Cores = append(f.Cores, Core{
		ID: id, Name: fmt.Sprintf("more-pools-%d", id), Kind: Ground, Pool: pool, Shards: nowhere(id),
	})
}

// nowhere returns the shards of a core that a phone of level 3 is never to hear.
func nowhere(id session.CoreID) []Shard {
	return []Shard{{Nodes: []Node{{Address: netip.AddrPortFrom(Nowhere, uint16(id))}}}}
}
